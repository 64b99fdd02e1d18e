package obligo.monitor.explain;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import obligo.language.BasicForms;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Field;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;

/** A join as a person knows it: which trigger asks whom about what, and for which rules. */
public final class JoinSummary {
  private final String trigger;
  private final String place;
  private final String key;
  private final Set<String> subjects = new TreeSet<>();
  private final Set<String> rules = new LinkedHashSet<>();

  private JoinSummary(Trigger of, Join join) {
    trigger = of instanceof Trigger.OnEvent event ? event.type().name() : "a hub";
    place =
        switch (join.place()) {
          case Place.Here() -> "its own node";
          case Place.Addressed(var field) -> "its " + field.name();
          case Place.Named named -> named.name();
          default -> throw BasicForms.unexpected(join.place());
        };
    key = join.boundFields().stream().map(Field::name).collect(joining(", "));
  }

  /**
   * The joins of a rule set by their {@link Join#id}. Those that differ only in the constants of
   * their keys share a summary, and so do a subformula and the first of its atoms.
   */
  public static Map<Integer, JoinSummary> of(RuleSet ruleSet) {
    Plan plan = new Plans(Rulebook.of(ruleSet)).version(1);
    Map<List<String>, JoinSummary> byName = new HashMap<>();
    Map<Integer, JoinSummary> byId = new HashMap<>();
    for (int number = 0; number < plan.rules().size(); number++) {
      Rule rule = plan.written(number);
      RulePlan compiled = plan.rules().get(number);
      for (RulePlan.Request request : compiled.requests()) {
        var fresh = new JoinSummary(rule.trigger(), request.join());
        JoinSummary summary =
            byName.computeIfAbsent(List.of(fresh.trigger, fresh.place, fresh.key), _ -> fresh);
        summary.rules.add(rule.name());
        PlanSummary.selectorsOf(request.template())
            .forEach(selector -> summary.subjects.add(selector.index().name()));
        byId.put(request.join().id(), summary);
      }
      for (Subformula part : compiled.subformulas()) {
        byId.put(part.join().id(), requireNonNull(byId.get(part.body().requests()[0].join().id())));
      }
    }
    return byId;
  }

  /** Such as "hold asks its settle about capture, release by id". */
  public String description() {
    return "%s asks %s about %s%s"
        .formatted(trigger, place, String.join(", ", subjects), key.isEmpty() ? "" : " by " + key);
  }

  /** The names of the rules that read it, in their order. */
  public List<String> rules() {
    return List.copyOf(rules);
  }
}

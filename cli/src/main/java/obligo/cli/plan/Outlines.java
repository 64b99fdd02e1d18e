package obligo.cli.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingInt;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import obligo.engine.explain.Phrases;
import obligo.engine.explain.PlannedRule;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.language.Value.Summary;
import obligo.language.Window;
import obligo.model.Field;
import obligo.model.Layout;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Report;
import obligo.planner.RulePlan;

/** Outlines each rule of a plan. */
public final class Outlines {
  private final RuleSet rules;
  private final Layout layout;
  private final Map<RuleJoin.Target, Integer> sharers;

  private Outlines(Plan plan, Layout layout) {
    this.layout = layout;
    rules = plan.ruleSet();
    sharers =
        plan.rules().stream()
            .flatMap(rule -> RuleJoin.of(rule).stream())
            .collect(groupingBy(RuleJoin::target, summingInt(_ -> 1)));
  }

  /** In the order of the rules. */
  public static List<RuleOutline> of(RuleSet rules, Layout layout) {
    Plan plan = PlanCache.compile(rules);
    return plan.rules().stream().map(new Outlines(plan, layout)::outline).toList();
  }

  /** The epochs that an instance reads, counted from its own. */
  static Window reachOf(RulePlan rule) {
    return new Window(
        Plans.allLookups(rule).mapToLong(Lookup::first).min().orElse(0),
        Plans.allLookups(rule).mapToLong(Lookup::last).max().orElse(0));
  }

  static String namesOf(List<Field> fields) {
    return fields.stream().map(Field::name).distinct().collect(joining(", "));
  }

  private RuleOutline outline(RulePlan rule) {
    var phrases = new Phrases(rules.topology(), rule.source().trigger());
    return new RuleOutline(
        rule.source().name(),
        () ->
            "on "
                + phrases.trigger()
                + " expect "
                + new PlannedRule(rules, rule.source()).formulaText(),
        judged(rule.source()),
        reachOf(rule),
        RuleJoin.of(rule).stream()
            .map(
                join ->
                    new RuleOutline.Ask(
                        what(join, phrases),
                        travels(join, phrases),
                        sharers.getOrDefault(join.target(), 1)))
            .toList(),
        DiskNeeds.describe(rule, rules.epochMillis()),
        Warnings.about(rule));
  }

  private String judged(Rule rule) {
    if (rule.trigger() instanceof Trigger.OnEvent event) {
      return "at the node of each " + event.type().name() + ", in " + event.place().name();
    }
    return "at the hub of partition "
        + layout.partitionOf(layout.ownerOfGlobalRule(rule.name()))
        + (rule.trigger() instanceof Trigger.OnEpoch ? ", for each epoch" : ", once");
  }

  private static String what(RuleJoin join, Phrases phrases) {
    String whom =
        switch (join.target().place()) {
          case Place.Here() -> "its own node";
          case Place.Named named when join.nodes() > 1 ->
              "the " + join.nodes() + " nodes of " + named.name();
          case Place.OfBound(_, var field) -> "its " + field.name();
          case Place other -> phrases.place(other);
        };
    return (join.isLaterStep() ? "for each event found, " : "")
        + whom
        + " about "
        + join.subjects().collect(joining(", "));
  }

  private static String travels(RuleJoin join, Phrases phrases) {
    if (join.isLocal()) {
      return "nothing";
    }
    String answers =
        join.reports().findAny().isPresent()
            ? join.reports().map(Outlines::describe).distinct().collect(joining(", and "))
            : join.readsEvents() ? "matches" : "changes of the state";
    return question(join, phrases) + "; back come " + answers;
  }

  private static String question(RuleJoin join, Phrases phrases) {
    if (!join.isLaterStep() && !(join.rule().source().trigger() instanceof Trigger.OnEvent)) {
      return "one obligation for all epochs";
    }
    String key =
        join.isLaterStep()
            ? namesOf(join.keyFields())
            : join.keyFields().stream().map(phrases::field).collect(joining(", "));
    String arguments = join.arguments().stream().map(phrases::field).collect(joining(", "));
    if (key.isEmpty()) {
      return arguments.isEmpty() ? "one obligation for many triggers" : arguments;
    }
    return "a digest of the key "
        + key
        + (arguments.isEmpty() ? "" : ", with " + arguments)
        + (join.nodes() > 1 ? ", to a hub that the members feed if that is cheaper" : "");
  }

  private static String describe(Report report) {
    String fields = namesOf(report.projection().fields());
    Summary summary = report.summary();
    if (summary == null) {
      return "matches one by one" + (fields.isEmpty() ? "" : ", each with its " + fields);
    }
    return "the %s %s at each node in each epoch"
        .formatted(
            summary == Summary.DISTINCT
                ? "values of"
                : summary.name().toLowerCase(Locale.ROOT) + " of",
            fields);
  }
}

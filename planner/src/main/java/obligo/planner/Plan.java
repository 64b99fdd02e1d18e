package obligo.planner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.logic.Facts;
import obligo.logic.Formula;
import obligo.logic.Occurrence;
import obligo.logic.Reasons;
import obligo.model.BadInput;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/** A rule set, compiled. Any number of monitors and threads may share one. */
public final class Plan {

  private final RuleSet ruleSet;
  private final List<RulePlan> rules;
  private final List<Query> queries;
  private final Map<QueryName, Query> queriesByName;
  private final List<Index> indexes;
  private final List<List<Index>> indexesByType;
  private final List<TriggerTree> triggersByType;

  private Plan(RuleSet ruleSet, List<RulePlan> rules, Catalogue catalogue) {
    this.ruleSet = ruleSet;
    this.rules = List.copyOf(rules);
    queries = catalogue.queries();
    queriesByName = queries.stream().collect(toUnmodifiableMap(Query::name, query -> query));
    indexes = catalogue.indexes();
    var byType = indexes.stream().collect(groupingBy(index -> index.type().id()));
    indexesByType =
        ruleSet.schema().types().stream()
            .map(type -> List.copyOf(byType.getOrDefault(type.id(), List.of())))
            .toList();
    triggersByType = TriggerTree.forEachType(ruleSet);
  }

  /** Throws {@link BadInput} if a rule cannot be monitored. */
  public static Plan of(RuleSet ruleSet) {
    Catalogue catalogue = new Catalogue(new KeySets(ruleSet.rules()));
    Map<obligo.language.Formula, RulePlan> compiled = new HashMap<>();
    List<RulePlan> rules = new ArrayList<>();
    for (Rule rule : ruleSet.rules()) {
      try {
        RulePlan alike =
            compiled.computeIfAbsent(
                rule.formula(),
                _ ->
                    new RuleCompiler(catalogue, ruleSet.topology().nodes(), rule)
                        .compile(rules.size()));

        rules.add(alike.of(rules.size(), rule));
      } catch (BadInput refusal) {
        throw new BadInput(
            "the rule '" + rule.name() + "' cannot be monitored: " + refusal.getMessage(), refusal);
      }
    }
    return new Plan(ruleSet, rules, catalogue);
  }

  public RuleSet ruleSet() {
    return ruleSet;
  }

  public List<RulePlan> rules() {
    return rules;
  }

  public RulePlan rule(int number) {
    return rules.get(number);
  }

  public List<Query> queries() {
    return queries;
  }

  /** Null if no rule of this plan has such a query. */
  public @Nullable Query query(QueryName name) {
    return queriesByName.get(name);
  }

  public List<Index> indexes() {
    return indexes;
  }

  /** The indexes of an event's type. One that these rules do not declare has none. */
  public List<Index> indexesOf(int type) {
    return type >= 0 && type < indexesByType.size() ? indexesByType.get(type) : List.of();
  }

  /** It is made anew at each call. */
  public Triggers triggersAt(int node) {
    return new Triggers(triggersByType, node);
  }

  /**
   * The reason in the evidence of a verdict.
   *
   * @param formula the rule's own, or the residual that the facts were kept for
   */
  public String reason(RulePlan rule, Formula formula, long epoch, Facts facts, Verdict verdict) {
    Reasons reasons = new Reasons(ruleSet.topology().nodes(), epoch, verdict);
    Map<Integer, Reasons.Subject> subjects = new HashMap<>();
    // The plan of a remainder has narrower windows than those that a reader knows from the rule.
    rule(rule.number()).lookups().forEach(each -> subjects.put(each.slot(), each.subject("")));
    rule.steps()
        .causesFor(rule, formula, epoch, facts)
        .forEach(
            (slot, match) ->
                subjects.put(slot, rule.lookups().get(slot).subject(cause(match, reasons))));
    return reasons.describe(formula, subjects, facts);
  }

  private String cause(Occurrence match, Reasons reasons) {
    String type = ruleSet.schema().type(Objects.requireNonNull(match.event()).type()).name();
    return " (for the " + type + " at " + reasons.offset(match.epoch()) + ")";
  }
}

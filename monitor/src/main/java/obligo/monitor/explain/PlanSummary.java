package obligo.monitor.explain;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Field;
import obligo.model.Layout;
import obligo.monitor.logic.Reach;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;

/**
 * How a rule will be monitored.
 *
 * @param judged where its instances are judged
 * @param asks one for each obligation of an instance
 */
public record PlanSummary(
    SingleRulePlan rule, String judged, Reach reach, List<Ask> asks, List<Warning> warnings) {
  /**
   * One obligation.
   *
   * @param what whom it asks about what
   * @param travels what is sent for it, in either direction
   * @param sharers how many rules, this one included, can be served by one such obligation
   */
  public record Ask(String what, String travels, int sharers) {}

  /** The outline of each rule, in their order. */
  public static List<PlanSummary> of(RuleSet rules, Layout layout) {
    Plan plan = new Plans(Rulebook.of(rules)).version(1);
    Map<Join, Integer> sharers = new HashMap<>();
    for (RulePlan rule : plan.rules()) {
      Arrays.stream(rule.requests()).forEach(each -> sharers.merge(each.join(), 1, Integer::sum));
    }
    List<PlanSummary> outlines = new ArrayList<>();
    for (int number = 0; number < plan.rules().size(); number++) {
      RulePlan rule = plan.rules().get(number);
      SingleRulePlan alone = new SingleRulePlan(rules, plan.written(number));
      List<Ask> asks =
          Arrays.stream(rule.requests())
              .map(
                  each ->
                      new Ask(
                          what(each, alone.printer),
                          travels(each, alone),
                          sharers.getOrDefault(each.join(), 1)))
              .toList();
      outlines.add(
          new PlanSummary(
              alone, judged(alone.rule(), layout), rule.reach(), asks, Warning.about(alone, rule)));
    }
    return outlines;
  }

  static Stream<Selector> selectorsOf(Template template) {
    return IntStream.range(0, template.selectors()).mapToObj(template::selector);
  }

  /** The fields that come back with each match, for the owner's tests. */
  static List<Field> fieldsOf(Template template) {
    return selectorsOf(template)
        .flatMap(
            each ->
                IntStream.range(0, each.index().values().size())
                    .filter(position -> (each.fields() & Index.bit(position)) != 0)
                    .mapToObj(each.index().values()::get))
        .toList();
  }

  private static String judged(Rule rule, Layout layout) {
    if (rule.trigger() instanceof Trigger.OnEvent event) {
      return "at the node of each " + event.type().name() + ", in " + event.place().name();
    }
    return "at the hub of partition "
        + layout.partitionOf(layout.ownerOfGlobalRule(rule.name()))
        + (rule.trigger() instanceof Trigger.OnEpoch ? ", for each epoch" : ", once");
  }

  private static String what(RulePlan.Request request, FormulaPrinter printer) {
    Place place = request.join().place();
    String whom =
        switch (place) {
          case Place.Here() -> "its own node";
          case Place.Named named when named.members().size() > 1 ->
              "the " + named.members().size() + " nodes of " + named.name();
          default -> printer.place(place);
        };
    return whom
        + " about "
        + selectorsOf(request.template())
            .map(each -> each.index().name())
            .distinct()
            .sorted()
            .collect(joining(", "));
  }

  private static String travels(RulePlan.Request request, SingleRulePlan rule) {
    Join join = request.join();
    if (join.place() instanceof Place.Here) {
      return "nothing";
    }
    String fields =
        fieldsOf(request.template()).stream().map(Field::name).distinct().collect(joining(", "));
    String answers =
        (selectorsOf(request.template()).allMatch(each -> each.index().ofState())
                ? "changes of the state"
                : "matches")
            + (fields.isEmpty() ? "" : ", each with its " + fields);
    if (!(rule.rule().trigger() instanceof Trigger.OnEvent)) {
      return "one obligation for hundreds of epochs; back come " + answers + ", and watermarks";
    }
    String key = join.boundFields().stream().map(rule.printer::field).collect(joining(", "));
    return (key.isEmpty() ? "one obligation for many triggers" : "a digest of the key " + key)
        + (request.template().filterable()
            ? ", to a rendezvous that the members feed if that is cheaper"
            : "")
        + "; back come "
        + answers;
  }
}

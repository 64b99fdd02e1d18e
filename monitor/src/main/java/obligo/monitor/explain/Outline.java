package obligo.monitor.explain;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Layout;
import obligo.monitor.logic.Reach;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Strand;
import obligo.monitor.pool.Subjects;

/**
 * How a rule will be monitored.
 *
 * @param judged where its instances are judged
 * @param asks one for each obligation of an instance
 */
public record Outline(
    LoneRule rule, String judged, Reach reach, List<Ask> asks, List<Warning> warnings) {

  /**
   * One obligation.
   *
   * @param what whom it asks about what
   * @param travels what is sent for it, in either direction
   * @param sharers how many rules, this one included, can be served by one such obligation
   */
  public record Ask(String what, String travels, int sharers) {}

  /** The outline of each rule, in their order. */
  public static List<Outline> of(RuleSet rules, Layout layout) {
    Plans plans = new Plans(Rulebook.of(rules));
    Plan plan = plans.version(1);
    Subjects pools = new Subjects(plans);
    Map<Strand, Integer> sharers = new HashMap<>();
    for (RulePlan rule : plan.rules()) {
      questions(plan, rule).forEach(each -> sharers.merge(each.strand(), 1, Integer::sum));
    }
    List<Outline> outlines = new ArrayList<>();
    for (int number = 0; number < plan.rules().size(); number++) {
      RulePlan rule = plan.rules().get(number);
      LoneRule alone = new LoneRule(rules, plan.written(number));
      List<Question> questions = questions(plan, rule);
      List<Ask> asks =
          questions.stream()
              .map(
                  each ->
                      new Ask(
                          what(each, alone.wording),
                          travels(each, alone.wording) + ifPooled(each, pools),
                          sharers.getOrDefault(each.strand(), 1)))
              .toList();
      outlines.add(
          new Outline(
              alone,
              judged(alone.rule(), layout),
              rule.reach(),
              asks,
              Warning.about(alone, questions, pools)));
    }
    return outlines;
  }

  private static List<Question> questions(Plan plan, RulePlan rule) {
    return Arrays.stream(rule.probes())
        .sorted()
        .mapToObj(plan.probes()::get)
        .collect(groupingBy(Probe::strand, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(probes -> new Question(plan.version().number(), probes))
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

  private static String what(Question question, Wording wording) {
    Place place = question.strand().place();
    String whom =
        switch (place) {
          case Place.Here() -> "its own node";
          case Place.Named named when named.members().size() > 1 ->
              "all " + named.members().size() + " nodes of " + named.name();
          default -> wording.place(place);
        };
    return whom
        + " about "
        + question.probes().stream().map(Probe::name).distinct().sorted().collect(joining(", "));
  }

  /** At a group, it is a {@link Warning} that says so. */
  private static String ifPooled(Question question, Subjects pools) {
    return question.strand().place() instanceof Place.Addressed
            && pools.canBePooled(question.version(), question.strand())
        ? ". A node that very many each ask a little sends its hub the whole keys instead"
        : "";
  }

  private static String travels(Question question, Wording wording) {
    Strand strand = question.strand();
    String answers = question.ofState() ? "changes of the state" : "sightings";
    if (strand.place() instanceof Place.Here) {
      return "nothing";
    }
    if (strand.trigger() == null) {
      return "one standing obligation; back come " + answers + ", and a mark in every epoch";
    }
    String key = strand.key().stream().map(wording::field).collect(joining(", "));
    String whole = question.parameters().stream().map(wording::field).collect(joining(", "));
    String out =
        Stream.of(
                key.isEmpty() ? "" : "the key " + key + " (as a fingerprint where that is shorter)",
                whole.isEmpty() ? "" : whole + " whole")
            .filter(part -> !part.isEmpty())
            .collect(joining(" and "));
    return (out.isEmpty() ? "one obligation for all the triggers of an epoch" : out)
        + "; back come "
        + answers;
  }
}

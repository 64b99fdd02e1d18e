package obligo.monitor.explain;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.logic.Reach;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Template;

/**
 * A cost that comes with the way in which a rule is written.
 *
 * @param costly whether such a rule cannot stay cheap; if not, it just costs somewhat more
 */
public record Warning(boolean costly, String reason, String remedy) {
  /** Five minutes of the usual epochs. */
  private static final long LONG_EPOCHS = 3000;

  static List<Warning> about(SingleRulePlan rule, RulePlan plan) {
    List<Warning> warnings = new ArrayList<>();
    if (rule.rule().trigger() instanceof Trigger.OnEvent) {
      for (RulePlan.Request request : plan.requests()) {
        addForPlace(request.join().place(), warnings);
        addForValues(request, warnings);
      }
      if (EarliestDecision.met(rule.compiled.formula()) > LONG_EPOCHS) {
        warnings.add(
            new Warning(
                true,
                "it cannot be met within "
                    + LONG_EPOCHS
                    + " epochs, so every trigger takes about 700 bytes of memory until its deadline",
                "shorten the window, or end it with 'until' at an event that closes the matter"));
      }
    }
    addForReach(rule.rule().trigger(), rule.compiled.reach(), warnings);
    return warnings.stream().distinct().toList();
  }

  private static void addForPlace(Place place, List<Warning> warnings) {
    if (place instanceof Place.Named(var name, var members) && members.size() > 1) {
      warnings.add(
          new Warning(
              true,
              "a rendezvous must find the key among all "
                  + members.size()
                  + " nodes of "
                  + name
                  + ", so either it asks each, or each sends it a fingerprint of every such event",
              "give the triggering event a field that names the one node to ask, and look there"));
    }
  }

  private static void addForValues(RulePlan.Request request, List<Warning> warnings) {
    Template template = request.template();
    List<Field> fields = PlanSummary.fieldsOf(template);
    String names = fields.stream().map(Field::name).distinct().collect(joining(", "));
    boolean remote = !(request.join().place() instanceof Place.Here);
    boolean ofEvents = PlanSummary.selectorsOf(template).anyMatch(each -> !each.index().ofState());
    List<Field> key = request.join().boundFields();
    if (ofEvents && key.isEmpty() && !fields.isEmpty()) {
      warnings.add(
          new Warning(
              true,
              "there is no key, so the "
                  + names
                  + " of each event is tested for every open instance",
              "also test a field for equality with one of the trigger's, such as an id"));
    } else if (remote && !fields.isEmpty()) {
      boolean bulky =
          fields.stream()
              .anyMatch(each -> each.type() == FieldType.TEXT || each.type() == FieldType.UUID);
      warnings.add(
          new Warning(
              bulky,
              names
                  + " must travel with every match"
                  + (bulky ? ", in 16 bytes unless it has lately done so" : ""),
              "only == with a field of the trigger makes a value part of the key: use that, or narrow the trigger"));
    }
    // Whether keys do repeat is a matter of the events, so this can only be a note.
    boolean mayRepeat =
        !key.isEmpty() && key.stream().noneMatch(field -> field.type() == FieldType.UUID);
    if (ofEvents
        && mayRepeat
        && PlanSummary.selectorsOf(template).anyMatch(each -> each.limit() == 0)) {
      warnings.add(
          new Warning(
              false,
              "if one key has hundreds of events a second, each is weighed for all the open instances with that key, and the work grows as the square of its rate",
              "for such keys, use a shorter window or a narrower trigger"));
    }
  }

  private static void addForReach(Trigger trigger, Reach reach, List<Warning> warnings) {
    if (!reach.bounded() && trigger instanceof Trigger.OnEpoch) {
      warnings.add(
          new Warning(
              true,
              "there is no deadline, so instances can stay open for ever, and the oldest keeps every"
                  + " journal from being trimmed",
              "give each eventually, always and until a window, or write it as a rule of 'on"
                  + " start'"));
    } else if (!reach.bounded() && trigger instanceof Trigger.OnEvent) {
      warnings.add(
          new Warning(
              false,
              "there is no deadline, so an instance that is never settled takes memory for ever",
              "give each eventually, always and until a window"));
    }
    if (reach.first() < -LONG_EPOCHS) {
      warnings.add(
          new Warning(
              true,
              "it looks back more than "
                  + LONG_EPOCHS
                  + " epochs, so nodes must keep that much of their past, on disk and often in memory",
              "shorten the window, or declare a state that the earlier event turns on"));
    }
  }
}

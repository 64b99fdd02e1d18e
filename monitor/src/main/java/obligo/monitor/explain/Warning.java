package obligo.monitor.explain;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.logic.Reach;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.Strand;
import obligo.monitor.pool.Subjects;

/**
 * A cost that comes with the way in which a rule is written.
 *
 * @param costly whether such a rule cannot stay cheap; if not, it just costs somewhat more
 */
public record Warning(boolean costly, String reason, String remedy) {
  /** Five minutes of the usual epochs. */
  private static final long LONG_EPOCHS = 3000;

  static List<Warning> about(LoneRule rule, List<Question> questions, Subjects pools) {
    List<Warning> warnings = new ArrayList<>();
    if (rule.rule().trigger() instanceof Trigger.OnEvent) {
      for (Question question : questions) {
        addForPlace(
            question.strand().place(),
            pools.canBePooled(question.version(), question.strand()),
            warnings);
        addForValues(question, rule.wording, warnings);
        addForHotKeys(question, warnings);
      }
      if (Soonest.met(rule.compiled.term()) > LONG_EPOCHS) {
        warnings.add(
            new Warning(
                true,
                "it cannot be met within "
                    + LONG_EPOCHS
                    + " epochs, so every trigger takes about 700 bytes of memory until its deadline",
                "shorten the window, or end it with 'until' at an event that closes the matter"));
      }
      if (rule.probes().stream().anyMatch(probe -> probe.need().everyMark())) {
        warnings.add(
            new Warning(
                true,
                "what one node sees can make silence at another decisive, so while an instance is"
                    + " open they send a progress mark in every epoch",
                "keep the parts of a nested formula at one node, or split it into rules that each"
                    + " have a deadline"));
      }
    }
    addForReach(rule.rule().trigger(), rule.compiled.reach(), warnings);
    return warnings.stream().distinct().toList();
  }

  private static void addForPlace(Place place, boolean pooled, List<Warning> warnings) {
    if (place instanceof Place.Named(var name, var members) && members.size() > 1) {
      warnings.add(
          new Warning(
              true,
              "every trigger asks all "
                  + members.size()
                  + " nodes of "
                  + name
                  + (pooled
                      ? "; where that is cheaper a hub is asked instead, but then they all send it the key of each such event"
                      : ""),
              "give the triggering event a field that names the one node to ask, and look there"));
    }
  }

  private static void addForValues(Question question, Wording wording, List<Warning> warnings) {
    Strand strand = question.strand();
    List<Field> parameters = question.parameters();
    String names = parameters.stream().map(wording::field).collect(joining(", "));
    boolean remote = !(strand.place() instanceof Place.Here);
    if (!question.ofState() && strand.key().isEmpty() && !parameters.isEmpty()) {
      warnings.add(
          new Warning(
              true,
              "there is no key, so each event is compared with the "
                  + names
                  + " of every open instance"
                  + (remote ? ", which travels whole" : ""),
              "also test a field for equality with one of the trigger's, such as an id"));
    } else if (remote && !parameters.isEmpty()) {
      boolean bulky =
          parameters.stream()
              .anyMatch(each -> each.type() == FieldType.TEXT || each.type() == FieldType.UUID);
      warnings.add(
          new Warning(
              bulky,
              names
                  + " must travel whole with every obligation"
                  + (bulky ? ", unless it has lately done so" : ""),
              question.ofState()
                  ? "key the state by a small int, or ask about its events instead"
                  : "only == lets a value go as a fingerprint: use that or a literal, or narrow the"
                      + " trigger"));
    } else if (remote && !question.ofState() && strand.key().isEmpty()) {
      warnings.add(
          new Warning(
              false,
              "there is no key, so the same events are reported anew to each epoch of each"
                  + " triggering node",
              "if the trigger does not matter, write it as a rule of 'on epoch'"));
    }
  }

  /** Whether keys do repeat is a matter of the events, so this can only be a note. */
  private static void addForHotKeys(Question question, List<Warning> warnings) {
    boolean keyed = !question.ofState() && !question.strand().key().isEmpty();
    if (keyed
        && question.keysRepeat()
        && (question.takesManySightings() || !question.parameters().isEmpty())) {
      warnings.add(
          new Warning(
              false,
              "if one key has hundreds of events a second, each is weighed for all the open instances"
                  + " with that key, and the work grows as the square of its rate",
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

package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.SharedValues;
import obligo.language.Value;
import obligo.logic.Mentions;
import obligo.planner.Lookup;
import obligo.planner.Projection;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.planner.Steps;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import obligo.protocol.Matches;

/**
 * Estimates the heap that one stored instance takes while it is judged, with all its matches and
 * steps. The figures are measured: see journal/an-instance-that-outgrows-the-heap.md.
 */
final class JudgementRoom {
  private static final int MATCH_BYTES = 160;

  /** A match takes so many more if it reports fields, without those. */
  private static final int REPORT_BYTES = 72;

  private static final int TEXT_BYTES = 40;
  private static final int STEP_BYTES = 900;

  /** One part in so many is kept for the matches of steps, which may need them to end. */
  private static final int PART_FOR_STEPS = 32;

  /** An instance is small while it takes under one part in so many. */
  private static final int SMALL_PART = 64;

  private final long bytes;

  /** What the large ones took when they were last judged, and what any has been given since. */
  private final Map<InstanceId, Long> taken = new HashMap<>();

  JudgementRoom(long bytes) {
    this.bytes = bytes;
  }

  long bytes() {
    return bytes;
  }

  /** How much more a row's instance may take for that row's matches. */
  long freeFor(StoredInstance row) {
    Long known = taken.isEmpty() ? null : taken.get(row.instance());
    long used = known != null ? known : bytesOf(row);
    return freeOf(used, row.step != null);
  }

  long freeOf(long used, boolean isForAStep) {
    return bytes - used - (isForAStep ? 0 : bytes / PART_FOR_STEPS);
  }

  /** Notes what a row is about to be given. */
  void take(StoredInstance row, long more) {
    // An instance is judged as soon as its own row has its news.
    if (row.step != null || more > bytes / SMALL_PART) {
      Long known = taken.get(row.instance());
      taken.put(row.instance(), (known != null ? known : bytesOf(row)) + more);
    }
  }

  /** Counts an instance afresh, with these as its steps, and returns what it takes. */
  long count(StoredInstance instance, Collection<StoredInstance> steps) {
    long used = bytesOf(instance.matches);
    for (StoredInstance step : steps) {
      used += STEP_BYTES + bytesOf(step.matches);
    }
    if (used > bytes / SMALL_PART) {
      taken.put(instance.id, used);
    } else {
      forget(instance.id);
    }
    return used;
  }

  void forget(InstanceId instance) {
    if (!taken.isEmpty()) {
      taken.remove(instance);
    }
  }

  /** The most that a row could take for these, which is if each called for all of its steps. */
  static long mostBytesOf(StoredInstance row, Matches news) {
    return bytesOf(news) + (long) STEP_BYTES * row.rule.steps().templates().size() * news.size();
  }

  /** The most that a row could take for one match that calls for steps. */
  static long bytesOfACause(StoredInstance row) {
    return MATCH_BYTES + REPORT_BYTES + (long) STEP_BYTES * row.rule.steps().templates().size();
  }

  /** The same for matches of one lookup. Those that give a step the same key share it. */
  static long bytesOf(StoredInstance row, Lookup lookup, Matches news) {
    long steps = 0;
    for (Lookup template : row.rule.steps().templates()) {
      List<String> key = fieldsThatLead(row.rule, template, lookup);
      if (!key.isEmpty() && lookup.query() instanceof Query.Events query) {
        Projection all = requireNonNull(query.reported()).projection();
        var ofKey =
            Projection.of(all.type(), all.fields().stream().filter(it -> key.contains(it.name())));
        steps +=
            IntStream.range(0, news.size())
                .mapToObj(at -> ofKey.pack(all.unpack(news.report(at))))
                .distinct()
                .count();
      }
    }
    return bytesOf(news) + STEP_BYTES * steps;
  }

  /** The names of those fields of a lookup's matches that give a step its key or place. */
  private static List<String> fieldsThatLead(RulePlan rule, Lookup template, Lookup binder) {
    List<Value> follows = requireNonNull(rule.glossary()).atoms().get(template.slot()).follows();
    return Mentions.fields(follows.stream().flatMap(Value::leaves))
        .filter(
            each ->
                rule.steps()
                    .binders()
                    .getOrDefault(
                        new Steps.Reference(template.slot(), each.event().depth()), Set.of())
                    .contains(binder.slot()))
        .map(each -> each.field().name())
        .toList();
  }

  private static long bytesOf(StoredInstance row) {
    return bytesOf(row.matches) + (long) STEP_BYTES * row.steps.size();
  }

  private static long bytesOf(Matches matches) {
    long sum = (long) MATCH_BYTES * matches.size();
    for (int at = 0; at < matches.size(); at++) {
      Values report = matches.report(at);
      sum += report.isEmpty() ? 0 : REPORT_BYTES + (long) Long.BYTES * report.words().length;
      for (String text : report.texts()) {
        // Longer ones are kept apart, as LargeReports.
        sum += TEXT_BYTES + (text.length() < SharedValues.LEAST_CHARS ? text.length() * 3L / 2 : 0);
      }
    }
    return sum;
  }
}

package obligo.testbed.days;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Checks every verdict, and times those that a live step proves. Safe for many threads. */
final class DaysCheck implements VerdictSink {
  private static final int MOST_EXAMPLES = 10;

  /** Milliseconds from the end of a step to its verdicts, for the prompt rule and the others. */
  record Delays(Histogram prompt, Histogram lasting) {
    Delays() {
      this(new Histogram(2), new Histogram(2));
    }
  }

  private final MeridianDays days;
  private final List<BitSet> seen;
  private final List<String> examples = new ArrayList<>();
  private final long[] endedNanos;
  private final List<Delays> bySecond;
  private long expected;
  private long right;
  private long wrong;

  DaysCheck(MeridianDays days) {
    this.days = days;
    seen = Stream.generate(BitSet::new).limit((long) days.regions() * days.rules().size()).toList();
    endedNanos = new long[days.size().liveSteps()];
    bySecond = Stream.generate(Delays::new).limit(Math.ceilDiv(endedNanos.length, 10)).toList();
  }

  /** Comes before a step is sent. It ended, or should have, at that time. */
  void expect(int step, long nanos) {
    long instances = 0;
    for (int region = 0; region < days.regions(); region++) {
      for (int index = 0; index < days.holdsAt(region, step); index++) {
        MeridianDays.Hold hold = days.hold(region, step, index);
        for (DaysRule rule : days.rules()) {
          instances += hold.triggers(rule) ? 1 : 0;
        }
      }
    }
    synchronized (this) {
      expected += instances;
      if (step >= days.size().oldSteps()) {
        endedNanos[step - days.size().oldSteps()] = nanos;
      }
    }
  }

  @Override
  public synchronized void accept(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    String flaw = flawOf(rule, node, epoch, index, verdict);
    if (flaw == null) {
      right++;
    } else if (wrong++ < MOST_EXAMPLES) {
      examples.add(
          "%s: rule %d, node %d, epoch %d, index %d".formatted(flaw, rule, node, epoch, index));
    }
  }

  private @Nullable String flawOf(int number, int node, long epoch, int index, Verdict verdict) {
    int step = days.stepFrom(epoch);
    DaysRule rule = days.rules().get(number);
    if (node >= days.regions()
        || step >= days.steps()
        || days.epochOf(step) != epoch
        || index >= days.holdsAt(node, step)
        || !days.hold(node, step, index).triggers(rule)) {
      return "extra";
    }
    BitSet its = seen.get(node * days.rules().size() + number);
    int ordinal = Math.toIntExact(days.ordinal(node, step, index));
    if (its.get(ordinal)) {
      return "repeated";
    }
    its.set(ordinal);
    MeridianDays.Outcome outcome = days.hold(node, step, index).outcome(rule);
    if (verdict != (outcome.isMet() ? Verdict.MET : Verdict.BROKEN)) {
      return "wrongly " + verdict;
    }
    long live = outcome.decidable() - days.epochOf(days.size().oldSteps());
    if (live < 0 || live >= endedNanos.length) {
      return null;
    } else if (endedNanos[(int) live] == 0) {
      return "early";
    }
    Delays delays = bySecond.get((int) live / 10);
    (rule.days() == 0 ? delays.prompt() : delays.lasting())
        .recordValue(Math.max(0, System.nanoTime() - endedNanos[(int) live]) / 1_000_000);
    return null;
  }

  synchronized long owed() {
    return expected - right - wrong;
  }

  synchronized long right() {
    return right;
  }

  synchronized long wrong() {
    return wrong;
  }

  synchronized List<String> examples() {
    return List.copyOf(examples);
  }

  /** Of what these live seconds proved. */
  synchronized Delays delays(int from, int end) {
    var all = new Delays();
    for (Delays second : bySecond.subList(from, end)) {
      all.prompt().add(second.prompt());
      all.lasting().add(second.lasting());
    }
    return all;
  }
}

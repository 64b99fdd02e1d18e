package obligo.testbed.bench.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import obligo.model.Verdict;
import obligo.testbed.bench.plan.Phases;

/**
 * Checks every verdict of one node, or of the rules that no event triggers, and times the right
 * ones. It keeps an epoch only until all its verdicts have come. Safe for many threads.
 */
public final class Checker {
  private final String name;
  private final Phases phases;
  private final LongUnaryOperator millisSinceEnd;
  private final Delays delays;
  private final IntUnaryOperator stepsOfRule;
  private final Long2ObjectMap<Expectation> openEpochs = new Long2ObjectLinkedOpenHashMap<>();
  private final List<String> examples = new ArrayList<>();
  private final Map<Integer, Late> lateInStep = new HashMap<>();
  private final long[] right = new long[Verdict.values().length];
  private long nextEpoch;
  private long expected;
  private long steadyExpected;
  private long mistaken;
  private long extra;
  private long repeated;
  private long early;

  public Checker(
      String name,
      Phases phases,
      LongUnaryOperator millisSinceEnd,
      Delays delays,
      IntUnaryOperator stepsOfRule) {
    this.stepsOfRule = stepsOfRule;
    this.name = name;
    this.phases = phases;
    this.millisSinceEnd = millisSinceEnd;
    this.delays = delays;
  }

  public synchronized long nextEpoch() {
    return nextEpoch;
  }

  /** Takes the next epoch's right verdicts. They must be here before any of them can come. */
  public synchronized void expect(Expectation expectation) {
    expected += expectation.open();
    steadyExpected += phases.periodOf(nextEpoch) == Phases.Period.STEADY ? expectation.open() : 0;
    if (expectation.open() > 0) {
      openEpochs.put(nextEpoch, expectation);
    }
    nextEpoch++;
  }

  public synchronized void check(int rule, long epoch, int index, Verdict verdict) {
    Expectation expectation = openEpochs.get(epoch);
    int place = expectation == null ? Expectation.ABSENT : expectation.find(rule, index);
    if (expectation == null ? epoch >= nextEpoch : place == Expectation.ABSENT) {
      extra++;
      note(examples, "extra", rule, epoch, index);
    } else if (expectation == null || !expectation.tick(place)) {
      repeated++;
      note(examples, "repeated", rule, epoch, index);
    } else {
      if (verdict == expectation.verdict(place)) {
        long decidable = expectation.decidable(place);
        long millis = accept(verdict, decidable, expectation.need(place));
        int steps = stepsOfRule.applyAsInt(rule);
        if (steps > 1 && verdict != Verdict.UNDECIDED) {
          delays.sagaVerdict(decidable, steps, Math.max(0, millis));
        }
        if (millis > Late.PROMISED_MS) {
          Late late = new Late(name, 1, millis, decidable, rule, epoch, index);
          lateInStep.merge(phases.stepOf(decidable), late, Late::plus);
        }
      } else {
        mistaken++;
        note(examples, verdict + " for " + expectation.verdict(place), rule, epoch, index);
      }
      if (expectation.open() == 0) {
        openEpochs.remove(epoch);
      }
    }
  }

  /** Whatever has not come yet counts as missing. */
  public synchronized Findings findings() {
    List<String> amiss = new ArrayList<>(examples);
    openEpochs.keySet().longStream().limit(2).forEach(epoch -> noteMissing(amiss, epoch));
    return new Findings(
        expected,
        steadyExpected,
        right[Verdict.MET.ordinal()],
        right[Verdict.BROKEN.ordinal()],
        right[Verdict.UNDECIDED.ordinal()],
        mistaken,
        openEpochs.values().stream().mapToLong(Expectation::open).sum(),
        extra,
        repeated,
        early,
        amiss);
  }

  public synchronized List<Late> late() {
    return List.copyOf(lateInStep.values());
  }

  /** Counts a right verdict, and gives its delay. */
  private long accept(Verdict verdict, long decidable, Delays.Need need) {
    right[verdict.ordinal()]++;
    if (verdict == Verdict.UNDECIDED) {
      return 0;
    }
    long millis = millisSinceEnd.applyAsLong(decidable);
    early += millis < 0 ? 1 : 0;
    delays.verdict(decidable, verdict, need, Math.max(0, millis));
    delays.atNode(Delays.Measure.DELAY_AT_NODE, name, decidable, millis);
    return millis;
  }

  private void noteMissing(List<String> amiss, long epoch) {
    openEpochs.get(epoch).forFirstOpen((rule, index) -> note(amiss, "missing", rule, epoch, index));
  }

  private void note(List<String> amiss, String what, int rule, long epoch, int index) {
    if (amiss.size() < Findings.MOST_EXAMPLES) {
      amiss.add("%s: rule %d, %s, epoch %d, index %d".formatted(what, rule, name, epoch, index));
    }
  }
}

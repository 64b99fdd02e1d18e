package obligo.testbed.bench.check;

import static obligo.model.VerdictSink.NONE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import obligo.language.Rule;
import obligo.model.Verdict;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.workload.GlobalOracle;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.NodeOracle;
import obligo.testbed.workload.Sheet;
import org.HdrHistogram.Histogram;

/**
 * Checks and times every verdict of a workload that runs in this process. Taking a verdict only
 * notes it down, so that the checking can be kept out of a timing and spread over cores.
 */
public final class Scorecard {
  private static final Verdict[] VERDICTS = Verdict.values();

  private final List<Rule> rules;
  private final Plan plan;
  private final GlobalOracle globalOracle;
  private final List<NodeOracle> oracles;
  private final LongUnaryOperator endOfEpochMs;

  /** The rules that no event triggers, and then the nodes. */
  private final List<Owner> owners;

  /** One owner's checker, and its verdicts that wait for it: three words each. */
  private final class Owner {
    final LongArrayList unchecked = new LongArrayList();
    final Delays delays = new Delays(plan);
    final Checker checker;
    final String name;
    long arrivedAtMs;
    long delayMs;
    long late;
    long longestMs;
    String slowest = "";

    Owner(String name) {
      this.name = name;
      this.checker = new Checker(name, plan, this::delaySince, delays);
    }

    private long delaySince(long decidable) {
      delayMs = arrivedAtMs - endOfEpochMs.applyAsLong(decidable);
      return delayMs;
    }

    void check() {
      for (int i = 0; i < unchecked.size(); i += 3) {
        int rule = (int) unchecked.getLong(i);
        int index = (int) (unchecked.getLong(i) >> 32);
        long epoch = unchecked.getLong(i + 1) >> 2;
        Verdict verdict = VERDICTS[(int) unchecked.getLong(i + 1) & 3];
        arrivedAtMs = unchecked.getLong(i + 2);
        delayMs = 0;
        checker.check(rule, epoch, index, verdict);
        late += delayMs > Late.PROMISED_MS ? 1 : 0;
        if (delayMs > longestMs) {
          longestMs = delayMs;
          slowest =
              "%s at %s, epoch %d, index %d, %s"
                  .formatted(rules.get(rule).name(), name, epoch, index, verdict);
        }
      }
      unchecked.clear();
    }
  }

  public Scorecard(Meridian workload, int warmupEpochs, LongUnaryOperator endOfEpochMs) {
    List<String> nodes = workload.topology().nodes();
    this.rules = workload.rules().rules();
    this.plan = new Plan(workload.sizing(), warmupEpochs);
    this.globalOracle = workload.globalOracle();
    this.oracles = nodes.stream().map(_ -> workload.oracle()).toList();
    this.endOfEpochMs = endOfEpochMs;
    this.owners =
        IntStream.range(NONE, nodes.size())
            .mapToObj(node -> new Owner(node == NONE ? "no node" : nodes.get(node)))
            .toList();
  }

  /** Takes each node's sheets in order. Different nodes may come on different threads. */
  public void expect(int node, Sheet sheet) {
    var expectation = new Expectation(sheet.epoch(), _ -> false);
    oracles.get(node).judge(sheet, expectation);
    owners.get(node + 1).checker.expect(expectation);
  }

  /** Takes each epoch in order, for the rules that no event triggers. */
  public void expectEpoch(long epoch) {
    var expectation = new Expectation(epoch, _ -> false);
    globalOracle.judge(epoch, expectation);
    owners.getFirst().checker.expect(expectation);
  }

  /** Notes a verdict, with the time at which a subscriber holds it. */
  public void note(int rule, int node, long epoch, int index, Verdict verdict, long atMs) {
    LongArrayList unchecked = owners.get(node + 1).unchecked;
    unchecked.add((long) index << 32 | rule);
    unchecked.add(epoch << 2 | verdict.ordinal());
    unchecked.add(atMs);
  }

  /** Checks the verdicts that were noted since the last call. */
  public void check() {
    owners.parallelStream().forEach(Owner::check);
  }

  public long instances() {
    return findings().expected();
  }

  /** Verdicts wrong, missing, extra, repeated or impossibly early. */
  public long wrong() {
    Findings findings = findings();
    return findings.wrong() + findings.early();
  }

  public String verdicts() {
    Findings findings = findings();
    return "verdicts: %,d met, %,d broken, %,d undecided; wrong: %,d %s"
        .formatted(
            findings.met(),
            findings.broken(),
            findings.undecided(),
            wrong(),
            findings.examples().stream().limit(5).toList());
  }

  public String summary() {
    var histograms = new Histograms();
    owners.forEach(owner -> owner.delays.addTo(histograms));
    return String.join(
        "\n",
        verdicts(),
        "delay:    " + percentiles(histograms.sum(Delays.Measure.DELAY)),
        "  broken: " + percentiles(histograms.sum(Delays.Measure.DELAY, Verdict.BROKEN)),
        "  over %d ms: %,d; the slowest is %s"
            .formatted(
                Late.PROMISED_MS,
                owners.stream().mapToLong(owner -> owner.late).sum(),
                Collections.max(owners, Comparator.comparingLong(owner -> owner.longestMs))
                    .slowest));
  }

  private Findings findings() {
    return owners.stream()
        .map(owner -> owner.checker.findings())
        .reduce(Findings.NONE, Findings::plus);
  }

  private static String percentiles(Histogram delays) {
    return String.format(
        Locale.ROOT,
        "p50 %d ms, p99 %d, p99.9 %d, max %d",
        delays.getValueAtPercentile(50),
        delays.getValueAtPercentile(99),
        delays.getValueAtPercentile(99.9),
        delays.getMaxValue());
  }
}

package obligo.testbed.bench.check;

import static obligo.model.VerdictSink.NONE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import obligo.model.Verdict;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.workload.GlobalOracle;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.NodeOracle;
import obligo.testbed.workload.Sheet;

/**
 * Checks and times every verdict of a workload that runs in this process. Taking a verdict only
 * notes it down, so that the checking can be kept out of a timing and spread over cores.
 */
public final class Scorecard {
  private static final Verdict[] VERDICTS = Verdict.values();

  private final Phases phases;
  private final GlobalOracle globalOracle;
  private final List<NodeOracle> oracles;
  private final LongUnaryOperator endOfEpochMs;

  /** The rules that no event triggers, and then the nodes. */
  private final List<Owner> owners;

  /** One owner's checker, and its verdicts that wait for it: three words each. */
  private final class Owner {
    final LongArrayList unchecked = new LongArrayList();
    final Delays delays = new Delays(phases);
    final Checker checker;
    long arrivedAtMs;

    Owner(String name, Meridian workload) {
      this.checker =
          new Checker(
              name,
              phases,
              epoch -> arrivedAtMs - endOfEpochMs.applyAsLong(epoch),
              delays,
              workload::stepsOf);
    }

    void check() {
      for (int i = 0; i < unchecked.size(); i += 3) {
        int rule = (int) unchecked.getLong(i);
        int index = (int) (unchecked.getLong(i) >> 32);
        long epoch = unchecked.getLong(i + 1) >> 2;
        Verdict verdict = VERDICTS[(int) unchecked.getLong(i + 1) & 3];
        arrivedAtMs = unchecked.getLong(i + 2);
        checker.check(rule, epoch, index, verdict);
      }
      unchecked.clear();
    }
  }

  public Scorecard(Meridian workload, int warmupEpochs, LongUnaryOperator endOfEpochMs) {
    List<String> nodes = workload.topology().nodes();
    this.phases = new Phases(workload.sizing().epochs(), warmupEpochs);
    this.globalOracle = workload.globalOracle();
    this.oracles = nodes.stream().map(_ -> workload.oracle()).toList();
    this.endOfEpochMs = endOfEpochMs;
    this.owners =
        IntStream.range(NONE, nodes.size())
            .mapToObj(node -> new Owner(node == NONE ? "no node" : nodes.get(node), workload))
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

  public Assessment assessment() {
    var histograms = new Histograms();
    owners.forEach(owner -> owner.delays.addTo(histograms));
    List<Late> late = owners.stream().flatMap(owner -> owner.checker.late().stream()).toList();
    return new Assessment(findings(), histograms, late, Optional.empty());
  }

  private Findings findings() {
    return owners.stream()
        .map(owner -> owner.checker.findings())
        .reduce(Findings.NONE, Findings::plus);
  }
}

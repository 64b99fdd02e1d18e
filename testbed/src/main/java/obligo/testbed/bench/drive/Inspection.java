package obligo.testbed.bench.drive;

import static obligo.model.VerdictSink.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.testbed.bench.check.Checker;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Expectation;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.check.Late;
import obligo.testbed.workload.GlobalOracle;
import obligo.testbed.workload.Judgements;
import obligo.testbed.workload.Meridian;
import org.jspecify.annotations.Nullable;

/** Hands each verdict to the checker of its node, and ignores those that other drivers check. */
final class Inspection implements VerdictSink {
  private final Meridian workload;
  private final GlobalOracle globalOracle;
  private final BitSet named = new BitSet();
  private final boolean namesARegion;
  private final boolean namesASettler;
  private final Int2ObjectMap<Checker> checkers = new Int2ObjectOpenHashMap<>();
  private final List<Delays> delays = new ArrayList<>();

  /** It expects nothing, so all that it gets is extra. */
  private final Checker ofUnknownNodes;

  /** {@code owners} are nodes, and {@link #NONE} for the rules that no event triggers. */
  Inspection(Meridian workload, Part.Run run, List<Integer> owners, LongUnaryOperator sinceEnd) {
    this.workload = workload;
    globalOracle = workload.globalOracle();
    run.named().forEach(name -> named.set(workload.topology().number(name).orElseThrow()));
    namesARegion = namesAnyOf("regions");
    namesASettler = namesAnyOf("settlement");
    for (int owner : owners) {
      // One set of histograms for every few checkers: fewer would be fought over, more be large.
      if (checkers.size() % 8 == 0) {
        delays.add(new Delays(run.plan()));
      }
      String name = owner == NONE ? "no node" : workload.topology().nodes().get(owner);
      checkers.put(owner, new Checker(name, run.plan(), sinceEnd, delays.getLast()));
    }
    ofUnknownNodes = new Checker("an unknown node", run.plan(), sinceEnd, new Delays(run.plan()));
  }

  Checker checker(int owner) {
    return Objects.requireNonNull(checkers.get(owner));
  }

  /** Whether an instance of this owner, which reads a remote node, depends on a named one. */
  IntPredicate dependence(int owner) {
    boolean ownerIsNamed = owner != NONE && named.get(owner);
    return remote ->
        ownerIsNamed
            || switch (remote) {
              case Judgements.NOBODY -> false;
              case Judgements.REGIONS -> namesARegion;
              case Judgements.SETTLEMENT -> namesASettler;
              default -> named.get(remote);
            };
  }

  @Override
  public void accept(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    if (node == NONE) {
      expectGlobalThrough(epoch);
    }
    Checker checker = node < workload.sizing().nodes() ? checkers.get(node) : ofUnknownNodes;
    if (checker != null) {
      checker.check(rule, epoch, index, verdict);
    }
  }

  /** On demand, since other drivers' batches start these instances, however late this one is. */
  synchronized void expectGlobalThrough(long last) {
    Checker checker = checkers.get(NONE);
    while (checker != null
        && checker.nextEpoch() <= Math.min(last, workload.sizing().epochs() - 1)) {
      Expectation expectation = new Expectation(checker.nextEpoch(), dependence(NONE));
      globalOracle.judge(checker.nextEpoch(), expectation);
      checker.expect(expectation);
    }
  }

  Findings findings() {
    return checkers.values().stream()
        .map(Checker::findings)
        .reduce(ofUnknownNodes.findings(), Findings::plus);
  }

  List<Late> late() {
    return checkers.values().stream().flatMap(checker -> checker.late().stream()).toList();
  }

  void addDelaysTo(Histograms total) {
    delays.forEach(some -> some.addTo(total));
  }

  /** The longest delay since this was last asked. */
  long takeWorstDelay() {
    return delays.stream().mapToLong(Delays::takeWorst).max().orElse(0);
  }

  private boolean namesAnyOf(String group) {
    return workload.topology().members(group).orElseThrow().stream().anyMatch(named::get);
  }
}

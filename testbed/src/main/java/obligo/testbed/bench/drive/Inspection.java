package obligo.testbed.bench.drive;

import static obligo.model.VerdictSink.NONE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import obligo.client.Ledger;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Checker;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Expectation;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.GlobalOracle;
import obligo.testbed.workload.Judgements;
import obligo.testbed.workload.Meridian;
import org.jspecify.annotations.Nullable;

/**
 * A playback of the synthetic workload. It hands each verdict to the checker of its node, and
 * ignores those that other drivers check.
 */
final class Inspection implements Workload.Playback {
  private final Meridian workload;
  private final Phases phases;
  private final Schedule schedule;
  private final Weigher weigher;
  private final GlobalOracle globalOracle;
  private final BitSet named = new BitSet();
  private final boolean namesARegion;
  private final boolean namesASettler;
  private final Int2ObjectMap<Checker> checkers = new Int2ObjectOpenHashMap<>();
  private final List<Delays> delays = new ArrayList<>();

  /** It expects nothing, so all that it gets is extra. */
  private final Checker ofUnknownNodes;

  /**
   * {@code owners} are nodes, and {@link VerdictSink#NONE} for the rules that no event triggers.
   */
  Inspection(
      Meridian workload,
      Phases phases,
      List<String> names,
      List<Integer> owners,
      Schedule schedule) {
    LongUnaryOperator sinceEnd = schedule::millisSinceEnd;
    this.phases = phases;
    this.schedule = schedule;
    weigher = new Weigher(workload.rules());
    this.workload = workload;
    globalOracle = workload.globalOracle();
    names.forEach(name -> named.set(workload.topology().number(name).orElseThrow()));
    namesARegion = namesAnyOf("regions");
    namesASettler = namesAnyOf("settlement");
    for (int owner : owners) {
      // One set of histograms for every few checkers: fewer would be fought over, more be large.
      if (checkers.size() % 8 == 0) {
        delays.add(new Delays(phases));
      }
      String name = owner == NONE ? "no node" : workload.topology().nodes().get(owner);
      checkers.put(owner, new Checker(name, phases, sinceEnd, delays.getLast(), workload::stepsOf));
    }
    ofUnknownNodes =
        new Checker("an unknown node", phases, sinceEnd, new Delays(phases), workload::stepsOf);
  }

  @Override
  public Feeder.Source sourceOf(int node, Ledger ledger, Crew crew) {
    String name = workload.topology().nodes().get(node);
    var epochs = new GeneratedEpochs(node, ledger, phases, schedule, weigher);
    Checker checker = Objects.requireNonNull(checkers.get(node));
    crew.start("generating " + name, () -> epochs.generate(workload));
    crew.start("judging " + name, () -> epochs.judge(workload, checker, dependence(node)));
    crew.start("encoding " + name, epochs::encode);
    return epochs;
  }

  /** Whether an instance of this owner, which reads a remote node, depends on a named one. */
  private IntPredicate dependence(int owner) {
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
  public VerdictSink sink() {
    return (rule, node, epoch, index, verdict, _) -> check(rule, node, epoch, index, verdict);
  }

  private void check(int rule, int node, long epoch, int index, Verdict verdict) {
    if (node == NONE) {
      expectGlobalThrough(epoch);
    }
    Checker checker = node < workload.sizing().nodes() ? checkers.get(node) : ofUnknownNodes;
    if (checker != null) {
      checker.check(rule, epoch, index, verdict);
    }
  }

  /** On demand, since other drivers' batches start these instances, however late this one is. */
  private synchronized void expectGlobalThrough(long last) {
    Checker checker = checkers.get(NONE);
    while (checker != null
        && checker.nextEpoch() <= Math.min(last, workload.sizing().epochs() - 1)) {
      Expectation expectation = new Expectation(checker.nextEpoch(), dependence(NONE));
      globalOracle.judge(checker.nextEpoch(), expectation);
      checker.expect(expectation);
    }
  }

  @Override
  public Findings findingsAt(long epoch) {
    expectGlobalThrough(epoch);
    return findings();
  }

  @Override
  public boolean isComplete() {
    return findings().missing() == 0;
  }

  private Findings findings() {
    return checkers.values().stream()
        .map(Checker::findings)
        .reduce(ofUnknownNodes.findings(), Findings::plus);
  }

  @Override
  public Assessment assessment() {
    var histograms = new Histograms();
    delays.forEach(some -> some.addTo(histograms));
    List<Late> late = checkers.values().stream().flatMap(it -> it.late().stream()).toList();
    return new Assessment(findings(), histograms, late, Optional.empty());
  }

  @Override
  public byte @Nullable [] unchecked() {
    return null;
  }

  @Override
  public OptionalLong takeWorstDelay() {
    return OptionalLong.of(delays.stream().mapToLong(Delays::takeWorst).max().orElse(0));
  }

  private boolean namesAnyOf(String group) {
    return workload.topology().members(group).orElseThrow().stream().anyMatch(named::get);
  }
}

package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.rules.Plans;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case fails without some guard: see journal/guards-of-the-new-core.md. */
class GuardsTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int HUB_OF_THE_RULE = new Layout(List.of(0, 0), 2).ownerOfGlobalRule("r");

  /** The nodes are in the other partition, so one hub's log can be slow alone. */
  private static final Layout LAYOUT =
      new Layout(Collections.nCopies(2, HUB_OF_THE_RULE == 2 ? 1 : 0), 2);

  private static final int PAY = 0;
  private static final int FREEZE = 1;
  private static final long NEVER_MS = 3_600_000;
  private static final Topology TOPOLOGY = new Topology(List.of("a", "b"), Map.of());
  private static final String RULE =
      """
      event pay(k: int) event freeze(k: int) event thaw(k: int)
      state frozen(k) from freeze to thaw
      rule r
      """;

  private final List<Verdict> verdicts = new ArrayList<>();
  private boolean hasLocalJournals;
  private int slowHub = -1;
  private long checkpointMs;
  private long durableAgeEpochs = Conditions.IDEAL.durableAgeEpochs();

  /** {@code tools/remove-guards} found these seeds. */
  @ParameterizedTest
  @CsvSource({
    "GROUPS, 2005",
    "GROUPS, 2008",
    "HARSH, 1001",
    "HARSH, 1002",
    "HARSH, 1005",
    "HARSH, 1006",
    "HARSH, 2001",
    "HARSH, 2003",
    "HARSH, 2004",
    "HARSH, 2094",
    "HEALTHY, 7398",
    "HEALTHY, 910116",
    "HEALTHY, 910651",
    "LOSSES, 1005",
    "RENDEZVOUS, 1003",
    "RENDEZVOUS, 2001",
    "SIEGE, 1114",
    "SIEGE, 2057"
  })
  void aSeedThatNeedsAGuardKeepsEveryPromise(Mode mode, long seed) {
    assertThat(Simulation.run(seed, mode).violations()).isEmpty();
  }

  @Test
  void aNestedRuleIsOnTimeAmongHealthyNodes() {
    assertThat(Simulation.run(8119272, Mode.HEALTHY).violations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'p: pay at a', 300", "'p: pay at a', 1", "start, 300"})
  void aVerdictThatTheLogNeverGotIsFoundAgain(String trigger, long ageEpochs) {
    durableAgeEpochs = ageEpochs;
    VirtualCluster cluster = start("on " + trigger + " expect eventually[0,200] freeze at b");
    seal(cluster, A, PAY);
    idle(cluster, 20);
    slowHub = trigger.equals("start") ? HUB_OF_THE_RULE : LAYOUT.hubOf(A);
    seal(cluster, B, FREEZE);
    idle(cluster, 50);
    assertThat(verdicts).isEmpty();

    cluster.partitionOf(slowHub).endTerm(0);
    slowHub = -1;
    restartAll(cluster);
    idle(cluster, 200);

    assertThat(verdicts).containsExactly(Verdict.MET);
    assertThat(cluster.journal(B).first()).isGreaterThan(100);
  }

  @Test
  void aStateOutlivesACheckpointThatWasNeverSaved() {
    checkpointMs = NEVER_MS;
    VirtualCluster cluster = start("on p: pay at a expect frozen(k == p.k) at b");
    seal(cluster, B, FREEZE);
    idle(cluster, 50);

    checkpointMs = 0;
    restartAll(cluster);
    seal(cluster, A, PAY);
    idle(cluster, 50);

    assertThat(verdicts).containsExactly(Verdict.MET);
    assertThat(cluster.journal(B).first()).isPositive();
  }

  @Test
  void aSettlerWithAnOldStoreIsAskedAgainForWhatThatLacks() {
    durableAgeEpochs = 1;
    hasLocalJournals = true;
    VirtualCluster cluster = start("on p: pay at a expect eventually[0,60] freeze at b");
    seal(cluster, A, PAY);
    idle(cluster, 80);
    Runnable putBack = cluster.copyDisk(B);
    seal(cluster, A, PAY);
    idle(cluster, 20);

    restartFrom(putBack, cluster, B);
    idle(cluster, 20);
    seal(cluster, B, FREEZE);
    idle(cluster, 60);

    assertThat(verdicts).containsExactly(Verdict.BROKEN, Verdict.MET);
  }

  @Test
  void anOwnerWithOneDiskKeepsItsPeersFromTrimmingWhatItHasStored() {
    durableAgeEpochs = 1;
    hasLocalJournals = true;
    VirtualCluster cluster = start("on p: pay at a expect count[0,500](freeze at b) >= 2");
    Runnable putBack = cluster.copyDisk(A);
    seal(cluster, A, PAY);
    seal(cluster, B, FREEZE);
    idle(cluster, 300);

    putBack.run();
    restartAll(cluster);
    cluster.save(A, Batch.sealed(0, List.of(new Event(PAY, new long[] {7}, Event.NO_TEXTS))));
    cluster.save(A, new Batch(1, 0, List.of(), Batch.End.SEAL, 301, false, false));
    seal(cluster, B, FREEZE);
    idle(cluster, 60);

    assertThat(verdicts).containsExactly(Verdict.MET);
  }

  /** A rule with steps never takes the live path. */
  @ParameterizedTest
  @CsvSource({"eventually freeze at b", "some f: freeze at b then thaw(k == f.k) at b"})
  void aRemovedRuleWithNoDeadlineEndsItsInstancesAndFreesTheJournals(String formula) {
    VirtualCluster cluster = start("on p: pay at a expect " + formula);
    seal(cluster, A, PAY);
    idle(cluster, 10);

    var base = cluster.rulebook(0).versions().getLast();
    var other = new RuleFile("rules.obl", RULE + "on p: pay at a expect freeze at b");
    cluster.amend(
        Plans.propose(base, Amendment.of(base.ruleSet(), List.of(other), TOPOLOGY)), _ -> {});
    idle(cluster, 200);

    assertThat(verdicts).containsExactly(Verdict.UNDECIDED);
    assertThat(cluster.journal(B).first()).isPositive();
  }

  @Test
  void aHubLearnsOfTheEpochsThatEndedWhileItWasAway() {
    VirtualCluster cluster = start("on epoch expect not freeze at b");
    cluster.leader(HUB_OF_THE_RULE).orElseThrow().stop();
    idle(cluster, 3);
    cluster.runFor(2_000);

    cluster.lead(new Address(HUB_OF_THE_RULE, 0), 1);
    cluster.runFor(20_000);

    assertThat(verdicts).containsExactly(Verdict.MET, Verdict.MET, Verdict.MET);
  }

  /** The node's ledger sends the epochs since the copy again, which are all empty. */
  private static void restartFrom(Runnable putBack, VirtualCluster cluster, int node) {
    long last = cluster.journal(node).position().epoch() - 1;
    putBack.run();
    long first = cluster.journal(node).position().epoch();
    cluster.lead(new Address(node, 0), 0);
    cluster.save(node, new Batch(first, 0, List.of(), Batch.End.SEAL, last, false, false));
  }

  private VirtualCluster start(String rule) {
    RuleSet rules = Rules.compile(RULE + rule, TOPOLOGY);
    var conditions =
        new Conditions() {
          @Override
          public long commitMs(int hub, byte[] command) {
            return hub == slowHub ? 6_000 : 0;
          }

          @Override
          public long checkpointMs(int node, byte[] checkpoint) {
            return checkpointMs;
          }

          @Override
          public long durableAgeEpochs() {
            return durableAgeEpochs;
          }
        };
    var tuning = new Tuning(100, Tuning.ADAPTIVE, /* checkpointEpochs= */ 1);
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, LAYOUT, tuning, 1, false),
            new VirtualTime(),
            conditions,
            (_, _, _, _, verdict, _) -> verdicts.add(verdict));
    if (hasLocalJournals) {
      cluster.useLocalJournals();
    }
    cluster.start();
    cluster.runFor(2_000);
    return cluster;
  }

  private static void restartAll(VirtualCluster cluster) {
    for (int participant = A; participant < LAYOUT.participants(); participant++) {
      cluster.lead(new Address(participant, 0), 1);
    }
  }

  /** Both nodes seal an epoch, and one of them has an event in it. */
  private static void seal(VirtualCluster cluster, int node, int type) {
    pass(cluster, node, List.of(new Event(type, new long[] {7}, Event.NO_TEXTS)));
  }

  private static void idle(VirtualCluster cluster, int epochs) {
    for (int left = epochs; left > 0; left--) {
      pass(cluster, A, List.of());
    }
  }

  private static void pass(VirtualCluster cluster, int node, List<Event> events) {
    long epoch = cluster.journal(node).position().epoch();
    cluster.save(node, Batch.sealed(epoch, events));
    cluster.save(A + B - node, Batch.sealed(epoch, List.of()));
    cluster.runFor(Ledger.EPOCH_MS);
  }
}

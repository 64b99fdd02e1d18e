package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.backtest.Budget;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * While a node or its ledger is away, what waits for it stays with the owner, at a few bytes an
 * instance. Settlers and routers hold no more after a long absence than after a short one.
 */
class AbsenceTest {
  private static final List<String> NODES = List.of("owner", "s0", "s1", "s2", "away");
  private static final int AWAY = NODES.size() - 1;
  private static final int EVENTS_AN_EPOCH = 20;
  private static final int EPOCHS_APART = 512;

  /** Tables are swept now and then, so weights vary. One watch for each event would take more. */
  private static final int MOST_BYTES_AN_EVENT = 40;

  private static final String EVENTS =
      "event req(id: int, k: int) event ack(id: int, k: int) event undo(id: int, k: int)\n";

  private static final String RULES =
      """
      rule addressed on r: req at owner expect eventually[0,30] ack(id == r.id) at away
      rule lasting on r: req at owner expect eventually[0,864000] ack(id == r.id, k == r.k) at away
      rule anywhere on r: req at owner expect count[-5,30](ack(id == r.id) at settlers) <= 4
      rule repeated on r: req at owner expect count[0,20](ack(k == r.k) at settlers) <= 900
      rule past on r: req at owner expect not once[1,100] req(id == r.id) at settlers
      rule asking on a: ack(k == 0) at away expect eventually req(id == a.id) at settlers
      rule forever on start expect always nodes(ack(k == 1) at settlers) <= 3
      """;

  /** Each has sixty matches an epoch, and cannot be decided without the node that is away. */
  private static final String GLOBAL_RULES =
      """
      rule counted on epoch expect count[0,0](ack(id >= 0) at settlers) <= 80
      rule lasting on start expect always count[0,0](ack(k >= 0) at settlers) <= 80
      """;

  /** A key is on for three epochs. So the first rule is met and the second broken. */
  private static final String STATE_RULES =
      """
      state open(id) from ack to undo
      rule prompt on a: ack at away expect always[0,2] open(id == a.id) at s0
      rule tardy on a: ack at away expect always[0,3] open(id == a.id) at s0
      """;

  enum Absence {
    LEDGER,
    PROCESS
  }

  private final VirtualTime time = new VirtualTime();
  private final List<String> verdicts = new ArrayList<>();
  private long epoch;

  @ParameterizedTest
  @EnumSource
  void settlersAndHubsDoNotGrow(Absence absence) {
    VirtualCluster cluster = start(RULES, Budget.DEFAULT);
    run(cluster, 20, NODES.size());
    if (absence == Absence.PROCESS) {
      cluster.leader(AWAY).orElseThrow().stop();
    }
    run(cluster, 400, AWAY);

    assertNoneButTheOwnerGrows(cluster, EPOCHS_APART, MOST_BYTES_AN_EVENT);
  }

  @Test
  void theMatchesOfGlobalRulesDoNotPileUp() {
    VirtualCluster cluster = start(GLOBAL_RULES, Budget.DEFAULT);
    run(cluster, 20, NODES.size());
    run(cluster, 4 * EPOCHS_APART, AWAY);

    assertNoneButTheOwnerGrows(cluster, 4 * EPOCHS_APART, MOST_BYTES_AN_EVENT / 2);
  }

  @Test
  void thePastOfStatesLeavesMemoryAndIsReadBackForTheNodeThatReturns() {
    Budget usual = Budget.DEFAULT;
    VirtualCluster cluster = start(STATE_RULES, new Budget(12 << 20, usual.workAStep()));
    run(cluster, 20, NODES.size());
    run(cluster, 2 * Tuning.DEFAULT.checkpointEpochs(), AWAY);
    assertNoneButTheOwnerGrows(cluster, 4 * Tuning.DEFAULT.checkpointEpochs(), MOST_BYTES_AN_EVENT);

    cluster.leader(1).orElseThrow().stop();
    cluster.lead(new Address(1, 1), 2);
    long returned = epoch;
    for (long missed = 20; missed < returned; missed++) {
      cluster.save(AWAY, batchOf(AWAY, missed));
    }
    run(cluster, 3 * Tuning.DEFAULT.checkpointEpochs(), NODES.size());

    assertThat(verdicts).hasSizeGreaterThan((int) (2 * EVENTS_AN_EPOCH * returned));
    assertThat(verdicts.stream().distinct())
        .containsOnly("0 " + Verdict.MET, "1 " + Verdict.BROKEN);
    assertThat(cluster.journal(1).first()).isGreaterThan(returned);
  }

  @Test
  void whatIsAskedAgainAfterARestartDoesNotFillAHub() {
    VirtualCluster cluster =
        start(
            "rule lasting on r: req at owner expect eventually[0,864000] undo(k == r.id) at away",
            Budget.DEFAULT);
    int open = 60_000;
    for (; epoch < 120; epoch++) {
      List<Event> events = new ArrayList<>();
      for (int i = 0; epoch < open / 1_000 && i < 1_000; i++) {
        events.add(new Event(0, new long[] {epoch * 1_000 + i, 0}, Event.NO_TEXTS));
      }
      cluster.save(0, Batch.sealed(epoch, events));
      cluster.save(AWAY, Batch.sealed(epoch, List.of()));
      cluster.runFor(Ledger.EPOCH_MS);
    }

    cluster.leader(AWAY).orElseThrow().stop();
    cluster.lead(new Address(AWAY, 1), 2);
    cluster.runFor(5_000);

    long[] bytes = weigh(cluster);
    assertThat(bytes[NODES.size()]).isLessThan(100L * open);
  }

  private VirtualCluster start(String rules, Budget budget) {
    var topology = new Topology(NODES, Map.of("settlers", NODES.subList(1, NODES.size())));
    var layout = new Layout(List.of(0, 0, 1, 1, 1), 2);
    var plan =
        new VirtualCluster.Plan(
            Rules.compile(EVENTS + rules, topology), layout, Tuning.DEFAULT, 0, false);
    var conditions =
        new Conditions() {
          @Override
          public Budget budget() {
            return budget;
          }
        };
    var cluster =
        new VirtualCluster(
            plan,
            time,
            conditions,
            (rule, _, _, _, verdict, _) -> verdicts.add(rule + " " + verdict));
    cluster.start();
    return cluster;
  }

  private void run(VirtualCluster cluster, int epochs, int sendingNodes) {
    for (long end = epoch + epochs; epoch < end; epoch++) {
      for (int node = 0; node < sendingNodes; node++) {
        cluster.save(node, batchOf(node, epoch));
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
  }

  private static Batch batchOf(int node, long epoch) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < EVENTS_AN_EPOCH; i++) {
      long id = epoch * EVENTS_AN_EPOCH + i;
      events.add(new Event(node == 0 ? 0 : 1, new long[] {id, i}, Event.NO_TEXTS));
      events.add(new Event(2, new long[] {id - 3 * EVENTS_AN_EPOCH, i}, Event.NO_TEXTS));
    }
    return Batch.sealed(epoch, events);
  }

  private void assertNoneButTheOwnerGrows(VirtualCluster cluster, int epochs, long bytesAnEvent) {
    long[] before = weigh(cluster);
    run(cluster, epochs, AWAY);
    long[] after = weigh(cluster);

    for (int participant = 1; participant < after.length; participant++) {
      assertThat(after[participant] - before[participant])
          .as("the growth of %s", cluster.nameOf(participant))
          .isLessThan(bytesAnEvent * EVENTS_AN_EPOCH * epochs);
    }
  }

  private static long[] weigh(VirtualCluster cluster) {
    long[] bytes = new long[cluster.plan().layout().participants()];
    for (int participant = 0; participant < bytes.length; participant++) {
      bytes[participant] =
          cluster
              .leader(participant)
              .map(each -> Scales.bytesReachedFrom(each.monitor()))
              .orElse(0L);
    }
    return bytes;
  }
}

package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.engine.NodeMonitor;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.verdicts.pending.PendingInstances;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that is slow, but not absent, makes late what needs it, and makes nothing dearer. */
class SlowPeerTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int HUB = 3;
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int NOTE = 2;
  private static final int RATE = 50;
  private static final int EPOCHS = 400;

  private final SplittableRandom random = new SplittableRandom(1);

  /** By the end its ledger is 20 s behind. The owner's room is over a third full by then. */
  @ParameterizedTest
  @ValueSource(strings = {"c", "others"})
  void whatItHasBeenAskedIsNotParkedAndAskedAgain(String place) {
    assertThat(workWithALedgerAtOneEpochIn(2, place))
        .isLessThan(workWithALedgerAtOneEpochIn(1, place) * 11 / 10);
  }

  private static long workWithALedgerAtOneEpochIn(int ticks, String place) {
    String rule = "rule r on r: req at a expect always[0,5] not ack(k == r.k) at " + place;
    var cluster = new SmallCluster(NODES, rule, Budget.DEFAULT);
    cluster.failOver(A, Budget.forHeap(32 << 20));
    for (int epoch = 0; cluster.nextEpoch(C) < EPOCHS + 20; epoch++) {
      long first = (long) RATE * epoch;
      cluster.seal(A, events(REQ, epoch < EPOCHS ? RATE : 0, i -> first + i));
      cluster.idle(1, epoch % ticks == 0 ? new int[] {B, C} : new int[] {B});
    }
    assertThat(cluster.verdictsOf("r")).hasSize(RATE * EPOCHS).containsOnly(Verdict.MET);
    return cluster.monitor(A).workDone();
  }

  /** The owner's room is full for most of the time, so its rules wait for their turns. */
  @Test
  void rulesThatWaitForRoomBehindItStillShareTheirObligations() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule soon on r: req at a expect eventually[0,30] ack(k == r.k) at b
            rule single on r: req at a expect count[0,40](ack(k == r.k) at b) <= 1
            rule exact on r: req at a expect count[0,20](ack(k == r.k) at b) == 1
            """,
            Budget.DEFAULT);
    cluster.failOver(A, Budget.forHeap(16 << 20));
    cluster.failOver(B, new Capacity(1_000_000, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE));
    cluster.failOver(B, new Budget(Budget.DEFAULT.heapBytes(), 2_000));
    long[] rows = {0};
    cluster.beforeAnOwnerAsks(batch -> rows[0] += batch.size());

    for (int epoch = 0; epoch < 4 * EPOCHS; epoch++) {
      long first = (long) RATE * epoch;
      cluster.seal(A, events(REQ, epoch < EPOCHS ? RATE : 0, i -> first + i));
      cluster.seal(B, events(ACK, epoch < EPOCHS ? RATE : 0, i -> first + i));
      cluster.idle(1, C);
    }

    for (String rule : List.of("soon", "single", "exact")) {
      assertThat(cluster.verdictsOf(rule)).hasSize(RATE * EPOCHS).containsOnly(Verdict.MET);
    }
    assertThat(rows[0]).isLessThan(RATE * EPOCHS * 3 / 2);
  }

  /** Each is met by an ack of its own epoch. The hub ends up over a minute behind. */
  @Test
  void instancesWithNoDeadlineThatOnlyAwaitASlowHubDoNotGoToTheStore() {
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on r: req at a expect eventually ack(k == r.k) at others",
            Budget.DEFAULT);
    cluster.failOver(HUB, new Capacity(30_000_000, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE));
    cluster.failOver(HUB, new Budget(Budget.DEFAULT.heapBytes(), 2_000));
    PendingInstances pending = ((NodeMonitor) cluster.monitor(A)).pending().orElseThrow();

    for (int epoch = 0; epoch < 1_200; epoch++) {
      long first = 5L * epoch;
      cluster.seal(A, events(REQ, 5, i -> first + i));
      cluster.seal(B, events(ACK, 5, i -> first + i));
      cluster.idle(1, C);
    }

    assertThat(cluster.verdicts()).isBetween(1_000, 3_500);
    assertThat(pending.openInstances() + cluster.verdicts())
        .as("those that are not shelved, but for verdicts on their way")
        .isGreaterThan(5_700);
  }

  /** It reads its messages far more slowly than they come, so their stream's window fills. */
  @Test
  void oneWithoutCreditStopsNoRuleThatDoesNotAskIt() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            event note(k: int, text: text)
            rule asks on n: note at a expect not note(k == n.k, text != n.text) at b
            rule prompt on n: note at a expect not ack at here
            """,
            Budget.DEFAULT);
    cluster.failOver(B, new Capacity(8_000_000, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE));
    cluster.failOver(B, new Budget(4 << 20, 500));

    for (int epoch = 0; epoch < 200; epoch++) {
      cluster.seal(A, LongStream.range(0, 10).mapToObj(_ -> note()).toList());
      cluster.idle(1, B, C);
      assertThat(cluster.verdictsOf("prompt").size()).isGreaterThan(10 * (epoch - 5));
    }
  }

  private Event note() {
    byte[] noise = new byte[10_000];
    random.nextBytes(noise);
    return new Event(
        NOTE, new long[] {random.nextLong()}, new String[] {HexFormat.of().formatHex(noise)});
  }

  /** Reading alone takes it longer than the messages took to come. */
  @Test
  void itsStepsStayShortHoweverMuchHasArrived() {
    var cluster =
        new SmallCluster(
            NODES, "rule r on r: req at a expect not ack(k == r.k) at b", Budget.DEFAULT);
    cluster.failOver(B, new Capacity(1_000_000, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE));
    cluster.failOver(B, new Budget(Budget.DEFAULT.heapBytes(), 2_000));

    long mostWork = 0;
    for (int epoch = 0; epoch < 200; epoch++) {
      long first = 200L * epoch;
      long before = cluster.monitor(B).workDone();
      cluster.seal(A, events(REQ, 200, i -> first + i));
      cluster.idle(1, B, C);
      mostWork = Math.max(mostWork, cluster.monitor(B).workDone() - before);
    }

    assertThat(mostWork).isLessThan(3_000);
  }

  /** Its ledger stops within the windows of some instances, and it can answer for their starts. */
  @Test
  void aSilentOneIsNotTakenToHaveReturned() {
    String rule = "rule r on r: req at a expect count[-20,5](ack(k == r.k) at c) <= 0";
    var cluster = new SmallCluster(NODES, rule, Budget.DEFAULT);
    cluster.idle(50, A, B, C);
    long before = cluster.monitor(C).workDone();

    for (int epoch = 0; epoch < 1_000; epoch++) {
      long first = (long) RATE * epoch;
      cluster.seal(A, events(REQ, RATE, i -> first + i));
      cluster.idle(1, B);
    }

    assertThat(cluster.monitor(C).workDone() - before).isLessThan(RATE * 1_000 * 5 / 4);
  }
}

package obligo.testbed.simulator;

import static obligo.testbed.simulator.LogHeapTest.copies;
import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.engine.heap.HeapShare;
import obligo.model.Batch;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An epoch that starts far more instances than its node's heap holds gets all its verdicts. Ingest
 * cannot refuse one if its rules come later, or if a new leader has yet to hear of them.
 */
class SlicedEpochTest {
  private static final int HEAP = 4 << 20;
  private static final int EVENTS = 5_000;
  private static final int RULES = 100;
  private static final String LATER = "rule later on r: ack at a expect ack at a\n";
  private static final String QUIET =
      copies(RULES, "quiet", "on r: req at a expect always[0,5] not ack(k == r.k, n == #) at s");

  @Test
  void itStaysInItsShareWhileAnotherLedgerIsSilent() {
    SmallCluster cluster = withALargeEpoch(QUIET);
    cluster.idle(400, 0);
    assertThat(cluster.monitor(0).status().progressedThrough()).isEqualTo(-1);
    assertThat(Scales.bytesReachedFrom(cluster.monitor(0)) - emptyBytes())
        .isLessThan(HeapShare.INSTANCES.of(HEAP) / 2 * 3);

    answer(cluster);
    cluster.idle(300, 0, 1);
    assertAllAreJudged(cluster);
  }

  @Test
  void successorsGoOnFromTheSliceThatIsLogged() {
    SmallCluster cluster = withALargeEpoch(QUIET);
    answer(cluster);
    IntStream.range(0, 5).forEach(_ -> cluster.seal(1, List.of()));
    for (int restarts = 0; restarts < 5; restarts++) {
      int before = cluster.verdictsOf("quiet1").size();
      for (int ms = 0; ms < 10_000 && cluster.verdictsOf("quiet1").size() == before; ms += 5) {
        cluster.virtual.runFor(5);
      }
      assertThat(cluster.verdictsOf("quiet1")).hasSizeBetween(before + 1, EVENTS - 1);
      cluster.restartAll();
    }
    cluster.idle(300, 0, 1);
    assertAllAreJudged(cluster);
  }

  @Test
  void anInstanceWithNoDeadlineHoldsUpNoLaterSlice() {
    SmallCluster cluster =
        withALargeEpoch(QUIET + "\nrule open on r: req(k < 3) at a expect eventually req at s");
    answer(cluster);
    cluster.idle(700, 0, 1);
    assertAllAreJudged(cluster);

    cluster.restartAll();
    cluster.seal(1, events(REQ, 1, _ -> 0));
    cluster.idle(50, 0, 1);
    assertThat(cluster.verdictsOf("open")).hasSize(3).containsOnly(Verdict.MET);
  }

  @Test
  void norDoesOneForEachEvent() {
    assertAllAreJudged(withAnEndlessInstanceForEachEvent());
  }

  @Test
  void norDoMoreOfThemThanAnEpochMayHaveOpen() {
    SmallCluster cluster =
        withALargeEpoch(
            QUIET + "\n" + copies(20, "open", "on r: req at a expect eventually req at s"));
    answer(cluster);
    cluster.idle(300, 0, 1);
    assertAllAreJudged(cluster);

    cluster.restartAll();
    cluster.seal(1, events(REQ, 1, _ -> 0));
    cluster.idle(300, 0, 1);
    assertThat(cluster.verdictsOf("open19")).hasSize(EVENTS).containsOnly(Verdict.MET);
  }

  /** Those with a deadline wait for s, and are too many for a whole slice to join them. */
  @Test
  void thoseThatArePostponedDoNotWaitForTheirEpochsInstancesWithADeadline() {
    var cluster =
        new SmallCluster(
            List.of("a", "s", "t"),
            "rule first on r: ack at a expect ack at s\n"
                + copies(32, "distant", "on r: req at a expect eventually[0,864000] ack at s")
                + "\n"
                + copies(20, "open", "on r: req at a expect eventually req at t"),
            Budget.forHeap(HEAP));
    cluster.seal(0, events(ACK, 1, _ -> 0));
    cluster.idle(200, 0, 2);
    cluster.seal(0, events(REQ, 2_000, i -> i));
    cluster.idle(50, 0, 2);
    cluster.seal(2, events(REQ, 1, _ -> 0));
    cluster.idle(300, 0, 2);

    assertThat(cluster.verdictsOf("open19").size()).isEqualTo(2_000);
    assertThat(cluster.verdictsOf("open19")).containsOnly(Verdict.MET);
  }

  /** Its slices never all fit in the heap. */
  @Test
  void oneWithTooManyDistantDeadlinesHoldsUpNoLaterEpoch() {
    SmallCluster cluster =
        withALargeEpoch(
            copies(20, "distant", "on r: req at a expect eventually[0,864000] ack at s"));

    cluster.idle(700, 0, 1);

    assertThat(cluster.verdictsOf("later")).containsExactly(Verdict.MET);
  }

  /** Both epochs are postponed. The first is resumed in part, and none of that ever ends. */
  @Test
  void aPostponedEpochDoesNotWaitForAnEarlierOneThatHasTooManyOpen() {
    SmallCluster cluster =
        withALargeEpoch(copies(20, "open", "on r: req at a expect eventually req(k == r.k) at s"));
    cluster.seal(0, events(REQ, EVENTS, _ -> -1));
    cluster.idle(10, 0, 1);
    cluster.seal(1, events(REQ, 1, _ -> -1));
    cluster.idle(3_000, 0, 1);

    assertThat(cluster.verdictsOf("open19").size()).isEqualTo(EVENTS);
  }

  /** Each instance has a step, which is made while its epoch is stored in part. */
  @ParameterizedTest
  @ValueSource(strings = {"[0,864000]", ""})
  void successorsGoOnFromThePartThatIsStored(String window) {
    String chain =
        "on r: req at a expect some%s c: ack(k == r.k) at s then eventually%s req(k == c.k) at s"
            .formatted(window, window);
    int count = 800;
    String rules = LATER + copies(20, "chain", chain);
    var cluster = new SmallCluster(List.of("a", "s"), rules, Budget.forHeap(HEAP / 8));
    cluster.seal(0, events(REQ, count, i -> i));
    cluster.seal(0, events(ACK, 1, _ -> 0));
    cluster.seal(1, events(ACK, count, i -> i));
    for (int restarts = 0; restarts < 12; restarts++) {
      cluster.idle(3 + restarts, 0, 1);
      cluster.restartAll();
    }
    cluster.idle(300, 0, 1);
    assertThat(cluster.verdictsOf("later")).containsExactly(Verdict.MET);
    assertThat(cluster.verdicts()).isEqualTo(1);

    cluster.seal(1, events(REQ, count / 2, i -> 2 * i));
    cluster.idle(300, 0, 1);

    assertThat(cluster.verdictsOf("chain7")).hasSize(count / 2).containsOnly(Verdict.MET);
    assertThat(cluster.verdicts()).isEqualTo(1 + 20 * count / 2);
    assertThat(cluster.monitor(0).status().openInstances()).isEqualTo(20 * count / 2);
  }

  @Test
  void theSlicesGoOnOnceThoseAreAbandoned() {
    SmallCluster cluster = withAnEndlessInstanceForEachEvent();
    assertThat(cluster.change(LATER + QUIET, "open")).isPositive();
    cluster.idle(300, 0, 1);

    assertAllAreJudged(cluster);
    assertThat(cluster.verdictsOf("open")).hasSize(EVENTS).containsOnly(Verdict.UNDECIDED);
  }

  @Test
  void aCloseLosesNoSlice() {
    SmallCluster cluster = withALargeEpoch(QUIET);
    cluster.virtual.save(0, new Batch(2, 0, List.of(), Batch.End.MORE, 2, false, true));
    cluster.idle(400);
    answer(cluster);
    cluster.idle(20, 1);
    cluster.restartAll();
    cluster.idle(300, 1);
    assertAllAreJudged(cluster);
  }

  @Test
  void aChangeOfRulesStartsAfterItAndCanAbandonIt() {
    SmallCluster cluster = withALargeEpoch(QUIET);
    cluster.idle(50);
    String fewer = QUIET.substring(QUIET.indexOf('\n'));
    assertThat(cluster.change(LATER + fewer, "quiet0")).isPositive();
    answer(cluster);
    cluster.idle(300, 0, 1);

    assertThat(cluster.verdictsOf("quiet0")).hasSize(EVENTS).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("quiet1")).hasSize(EVENTS).containsOnly(Verdict.MET);
  }

  private static SmallCluster withALargeEpoch(String rules) {
    var cluster = new SmallCluster(List.of("a", "s"), LATER + rules, Budget.forHeap(HEAP));
    cluster.seal(0, events(REQ, EVENTS, i -> i));
    cluster.seal(0, events(ACK, 1, _ -> 0));
    return cluster;
  }

  private static SmallCluster withAnEndlessInstanceForEachEvent() {
    SmallCluster cluster =
        withALargeEpoch(QUIET + "\nrule open on r: req at a expect eventually req at s");
    answer(cluster);
    cluster.idle(700, 0, 1);
    return cluster;
  }

  private static long emptyBytes() {
    var cluster = new SmallCluster(List.of("a", "s"), LATER + QUIET, Budget.forHeap(HEAP));
    return Scales.bytesReachedFrom(cluster.monitor(0));
  }

  /** Breaks the first rule for every tenth event. */
  private static void answer(SmallCluster cluster) {
    cluster.seal(1, events(ACK, EVENTS / 10, i -> 10 * i));
  }

  private static void assertAllAreJudged(SmallCluster cluster) {
    List<Verdict> first = cluster.verdictsOf("quiet0");
    assertThat(first).hasSize(EVENTS).doesNotContain(Verdict.UNDECIDED);
    assertThat(Collections.frequency(first, Verdict.BROKEN)).isEqualTo(EVENTS / 10);
    assertThat(cluster.verdictsOf("quiet" + (RULES - 1))).hasSize(EVENTS).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("later")).containsExactly(Verdict.MET);
  }
}

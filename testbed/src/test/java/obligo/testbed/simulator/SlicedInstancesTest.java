package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances whose counts do not fit where they are judged, and which so go on in slices. */
class SlicedInstancesTest {
  private static final int HEAP_BYTES = 1 << 20;
  private static final int ASKER = 0;
  private static final int OTHERS = 10;
  private static final int PAST = 6_000;
  private static final int GAP = 100;

  @Test
  void anOwnerStaysWithinItsHeapWhileItCountsTheNodesOfALongPast() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule all on r: req at n0 expect historically[1,5000] nodes(ack(k == r.k) at others) >= 10
              and not eventually[0,2000] req(k == 7) at n0
            """);
    long before = Scales.bytesReachedFrom(cluster.monitor(ASKER));
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    IntStream.range(0, 2_000).forEach(_ -> sealAll(cluster));

    for (int ms = 0; ms < 30_000 && cluster.verdictsOf("all").isEmpty(); ms += 10) {
      cluster.virtual.runFor(10);
      assertThat(Scales.bytesReachedFrom(cluster.monitor(ASKER)) - before).isLessThan(HEAP_BYTES);
    }
    assertThat(cluster.verdictsOf("all")).containsExactly(Verdict.MET);
    assertThat(cluster.monitor(ASKER).status().costly()).isEmpty();
  }

  @Test
  void norDoesItKeepTheCountsOfALongPastWhileTheInstanceStaysOpen() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule all on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) == 50000
              and eventually[0,2000] req(k == 7) at n1
            """);
    long before = Scales.bytesReachedFrom(cluster.monitor(ASKER));
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));

    for (int epoch = 0; epoch < 50; epoch++) {
      sealAll(cluster);
      cluster.tick();
      assertThat(Scales.bytesReachedFrom(cluster.monitor(ASKER)) - before).isLessThan(HEAP_BYTES);
    }
    cluster.seal(1, events(REQ, 1, _ -> 7));
    cluster.idle(5);

    assertThat(cluster.verdictsOf("all")).containsExactly(Verdict.MET);
  }

  @Test
  void norDoesItIfTheyAreSummed() {
    SmallCluster cluster =
        afterADensePast(
            "rule all on r: req at n0 expect sum[-5000,2000](n of ack(k == r.k) at others) < 9");
    long before = Scales.bytesReachedFrom(cluster.monitor(ASKER));
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    sealAll(cluster);
    cluster.idle(50);

    assertThat(Scales.bytesReachedFrom(cluster.monitor(ASKER)) - before).isLessThan(HEAP_BYTES);
  }

  @Test
  void norWhileANodeIsSilent() {
    SmallCluster cluster =
        afterADensePast(
            "rule all on r: req at n0 expect count[-6000,-1](ack(k == r.k) at others) == 60000");
    long before = Scales.bytesReachedFrom(cluster.monitor(ASKER));
    cluster.virtual.leader(OTHERS).orElseThrow().stop();
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));

    for (int epoch = 0; epoch < 50; epoch++) {
      sealAll(cluster);
      cluster.tick();
      assertThat(Scales.bytesReachedFrom(cluster.monitor(ASKER)) - before).isLessThan(HEAP_BYTES);
    }
  }

  @Test
  void norDoesItLookEverFurtherAheadWhileItCountsNodesAndOneIsSilent() {
    SmallCluster cluster =
        afterADensePast(
            "rule all on r: req at n0 expect historically[1,5000] nodes(ack(k == r.k) at others) >= 10");
    long before = Scales.bytesReachedFrom(cluster.monitor(ASKER));
    cluster.virtual.leader(OTHERS).orElseThrow().stop();
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    for (int epoch = 0; epoch < 150; epoch++) {
      sealAll(cluster);
      cluster.tick();
      assertThat(Scales.bytesReachedFrom(cluster.monitor(ASKER)) - before).isLessThan(HEAP_BYTES);
    }
    cluster.failOver(OTHERS, Budget.forHeap(HEAP_BYTES));
    cluster.idle(200);

    assertThat(cluster.verdictsOf("all")).containsExactly(Verdict.MET);
  }

  /** One of the 60,000 acks is in an epoch that is a gap, which may hide more. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allTheRulesOfAnEventGetExactVerdicts(boolean restarts) {
    SmallCluster cluster =
        afterADensePast(
            """
            rule met on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) == 50000
            rule broken on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) > 50000
            rule gap on r: req at n0 expect count[-9000,-1](ack(k == r.k) at others) == 60000
            rule later on r: req at n0 expect eventually req(k == 7) at n1
            rule never on r: req at n0 expect eventually req(k == 8) at n1
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    sealAll(cluster);
    cluster.idle(5);
    if (restarts) {
      cluster.restartAll();
    }
    cluster.idle(300);
    assertThat(cluster.verdictsOf("met")).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("broken")).containsExactly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("gap")).containsExactly(Verdict.UNDECIDED);

    cluster.seal(1, events(REQ, 1, _ -> 7));
    sealAll(cluster);
    cluster.idle(10);
    assertThat(cluster.verdictsOf("later")).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("never")).isEmpty();

    for (int node = 0; node <= OTHERS; node++) {
      long next = cluster.nextEpoch(node);
      cluster.virtual.save(node, new Batch(next, 0, List.of(), Batch.End.MORE, next, false, true));
    }
    cluster.idle(20);
    assertThat(cluster.verdictsOf("never")).containsExactly(Verdict.UNDECIDED);
  }

  /** The second goes away before the event, and so long before that it is not even asked. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anAbsentNodeHoldsUpOnlyTheVerdictsThatNeedIt(int absence) {
    SmallCluster cluster =
        afterADensePast(
            """
            rule past on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) >= 100
              and eventually[0,9000] req(k == 7) at n1
            rule other on r: req at n0 expect eventually[0,9000] req(k == 7) at n1
            rule either on r: req at n0 expect always[0,9000] not req(k == 7) at others
            rule gap on r: req at n0 expect eventually[0,1500] req(k == 8) at n1
            rule needs on r: req at n0 expect always[0,1500] not req(k == 9) at others
            rule silence on r: req at n0 expect always[0,1500] not req(k == 6) at n10
            """);
    int[] present = IntStream.range(0, OTHERS).toArray();
    cluster.idle(absence == 1 ? 200 : 0, present);
    long epoch = cluster.nextEpoch(ASKER);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    cluster.idle(30, absence == 1 ? present : IntStream.rangeClosed(0, OTHERS).toArray());
    if (absence == 2) {
      cluster.virtual.depose(OTHERS);
    }
    long gap = cluster.nextEpoch(1);
    cluster.virtual.save(1, new Batch(gap, 0, List.of(), Batch.End.GAP, gap, false, false));
    cluster.idle(1_600, present);
    assertThat(cluster.monitor(ASKER).status().costly()).as("only an absence delays").isEmpty();
    cluster.seal(1, events(REQ, 1, _ -> 7));
    cluster.idle(5, present);

    assertThat(cluster.verdictsOf("past", epoch, epoch + 1)).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("other")).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("either")).containsExactly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("gap")).containsExactly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("needs")).isEmpty();
    assertThat(cluster.verdictsOf("silence")).isEmpty();

    cluster.failOver(OTHERS, Budget.forHeap(HEAP_BYTES));
    while (cluster.nextEpoch(OTHERS) < cluster.nextEpoch(ASKER)) {
      cluster.seal(OTHERS, events(REQ, cluster.nextEpoch(OTHERS) == epoch + 900 ? 1 : 0, _ -> 9));
    }
    cluster.idle(200);
    assertThat(cluster.verdictsOf("needs")).containsExactly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("silence")).containsExactly(Verdict.MET);
  }

  @Test
  void aNodeThatComesBackIsReadThoughAnotherIsStillAway() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule r on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) >= 100
              and eventually req(k == 7) at others
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    cluster.idle(50, 0, 1, 2);
    cluster.idle(1_500, 0, 1);
    cluster.idle(1_300, 2);
    cluster.seal(2, events(REQ, 1, _ -> 7));
    cluster.idle(30);
    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
  }

  /** The last rule needs a req of the slow node, and a much later one of another. */
  @Test
  void aNodeThatIsFarBehindButKeepsMovingHoldsUpOnlyTheVerdictsThatNeedIt() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule past on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) == 50000
            rule other on r: req at n0 expect eventually[0,9000] req(k == 7) at n1
            rule either on r: req at n0 expect always[0,9000] not req(k == 7) at others
            rule needs on r: req at n0 expect always[0,600] not req(k == 9) at others
            rule both on r: req at n0 expect eventually[0,9000] req(k == 6) at n10
              and eventually[0,9000] req(k == 7) at n1
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    idleWithASlowNode(cluster, 2_000, OTHERS);
    cluster.seal(1, events(REQ, 1, _ -> 7));
    idleWithASlowNode(cluster, 20, OTHERS);
    assertThat(cluster.verdictsOf("other")).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("either")).containsExactly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("both")).isEmpty();

    cluster.seal(OTHERS, events(REQ, 1, _ -> 6));
    idleWithASlowNode(cluster, 200, OTHERS);
    assertThat(cluster.verdictsOf("both")).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("needs")).isEmpty();

    cluster.seal(OTHERS, events(REQ, 1, _ -> 9));
    idleWithASlowNode(cluster, 5, OTHERS);
    assertThat(cluster.verdictsOf("needs")).containsExactly(Verdict.BROKEN);
  }

  /** The first scout passes over n10, and is held up by n9 before its group is. */
  @Test
  void aSlowNodeIsReadBeyondWhereAnotherHasStopped() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule r on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) >= 100
              and eventually[0,1500] req(k == 7) at others
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    idleWithASlowNode(cluster, 400, OTHERS);
    idleWithASlowNode(cluster, 3_000, OTHERS - 1);
    assertThat(cluster.verdictsOf("r")).isEmpty();

    cluster.seal(OTHERS, events(REQ, 1, _ -> 7));
    idleWithASlowNode(cluster, 200, OTHERS - 1);
    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
  }

  /** One answer brings more than the whole share, and its instance is not the oldest. */
  @Test
  void anInstanceIsNotPutAsideForCountsThatHaveBeenDropped() {
    SmallCluster cluster = afterADensePastWithoutTheLastNode();
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    cluster.idle(100, IntStream.range(0, OTHERS).toArray());
    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
  }

  @Test
  void aVerdictThatDoesNotNeedAnAbsentNodeIsOnTime() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule r on r: req at n0 expect historically[1,5000] nodes(ack(k == r.k) at others) >= 10
              and eventually[0,2000] req(k == 7) at others
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    cluster.idle(100, IntStream.rangeClosed(0, OTHERS).toArray());
    int[] present = IntStream.range(0, OTHERS).toArray();
    cluster.idle(1, present);

    cluster.seal(1, events(REQ, 1, _ -> 7));
    cluster.idle(5, present);

    assertThat(cluster.verdictsOf("r")).as("verdicts").containsExactly(Verdict.MET);
  }

  /** The first scout passes over n1 and n10, and so ends with nothing. */
  @Test
  void aNodeThatComesBackIsReadThoughAScoutHasEndedWithoutIt() {
    SmallCluster cluster = afterADensePastWithoutTheLastNode();
    int[] present = IntStream.range(0, OTHERS).toArray();
    cluster.virtual.leader(1).orElseThrow().stop();
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    cluster.idle(60, present);
    assertThat(cluster.verdictsOf("r")).isEmpty();

    cluster.failOver(1, Budget.forHeap(HEAP_BYTES));
    cluster.idle(200, present);
    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
  }

  @Test
  void aRuleWhoseNodeHasClosedDoesNotWaitForTheOtherRulesOfItsEvent() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule past on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) == 50000
            rule closed on r: req at n0 expect eventually req(k == 7) at n1
            rule open on r: req at n0 expect eventually req(k == 7) at n2
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    cluster.virtual.save(1, new Batch(PAST, 0, List.of(), Batch.End.MORE, PAST, false, true));
    cluster.idle(1_100, 0, 2);
    assertThat(cluster.verdictsOf("closed")).containsExactly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("open")).isEmpty();
  }

  @Test
  void anInstanceWithNoDeadlineLetsTheJournalsBeTrimmed() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule r on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) == 50000
              and eventually (req(k == 7) at n1 and once[0,5] req(k == 8) at n1)
            """);
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    for (int epoch = 0; epoch < 9_000; epoch++) {
      sealAll(cluster);
      cluster.idle(epoch % 10 == 0 ? 1 : 0);
    }
    cluster.idle(600, IntStream.rangeClosed(0, OTHERS).toArray());
    assertThat(cluster.monitor(ASKER).status().costly()).isEmpty();
    assertThat(cluster.virtual.journal(1).first()).isGreaterThan(PAST);

    cluster.seal(1, events(REQ, 1, _ -> 8));
    cluster.restartAll();
    cluster.seal(1, events(REQ, 1, _ -> 7));
    cluster.idle(50, IntStream.rangeClosed(0, OTHERS).toArray());
    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
  }

  @Test
  void oneThatReadsADensePastInEachEpochIsJudgedBesideManyOthers() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule heavy on r: req at n0 expect eventually (req(k == 7) at n1
              and historically[1,3000] nodes(ack(k == r.k) at others) >= 10)
            rule light on a: ack at n0 expect eventually req(k == a.k) at n2
            """);
    cluster.seal(ASKER, events(ACK, 100, i -> 1_000 + i));
    cluster.seal(ASKER, events(REQ, 1, _ -> 1));
    for (int epoch = 0; epoch < 3_000 && cluster.verdictsOf("heavy").isEmpty(); epoch++) {
      cluster.seal(ASKER, events(ACK, epoch == 20 ? 600 : 0, i -> 100 + i));
      for (int node = 1; node <= OTHERS; node++) {
        List<Event> events = new ArrayList<>(events(ACK, 1, _ -> 1));
        events.addAll(events(REQ, epoch == 100 ? 1 : 0, _ -> 7));
        cluster.seal(node, events);
      }
      cluster.tick();
    }
    assertThat(cluster.verdictsOf("heavy")).containsExactly(Verdict.MET);
  }

  /** Each fits by itself. Subformulas cannot be evicted, and each is about a key of its own. */
  @Test
  void manyWindowsThatTravelTogetherStayWithinTheHeap() {
    int keys = 150;
    int heap = 4 << 20;
    var cluster =
        new SmallCluster(
            List.of("a", "s"),
            "rule r on r: req at a expect count[-4000,9](ack(k == r.k) at s) == 4000",
            Budget.forHeap(heap));
    for (int epoch = 0; epoch < 4_000; epoch++) {
      cluster.seal(0, List.of());
      cluster.seal(1, events(ACK, keys, i -> i));
    }
    cluster.idle(100);
    long before = Scales.bytesReachedFrom(cluster.monitor(1));
    cluster.seal(0, events(REQ, keys, i -> i));
    cluster.seal(1, List.of());

    for (int tick = 0; tick < 100; tick++) {
      cluster.tick();
      assertThat(Scales.bytesReachedFrom(cluster.monitor(1)) - before).isLessThan(heap);
    }
    cluster.idle(100, 0, 1);
    assertThat(cluster.verdictsOf("r")).hasSize(keys).containsOnly(Verdict.MET);
  }

  private static SmallCluster afterADensePast(String rules) {
    List<String> nodes = IntStream.rangeClosed(0, OTHERS).mapToObj(node -> "n" + node).toList();
    var cluster = new SmallCluster(nodes, rules, Budget.forHeap(HEAP_BYTES));
    for (int epoch = 0; epoch < PAST; epoch++) {
      cluster.seal(ASKER, List.of());
      for (int node = 1; node <= OTHERS; node++) {
        Batch.End end = epoch == GAP && node == 1 ? Batch.End.GAP : Batch.End.SEAL;
        cluster.virtual.save(
            node, new Batch(epoch, 0, events(ACK, 1, _ -> 1), end, epoch, false, false));
      }
    }
    cluster.idle(100);
    return cluster;
  }

  /** An older instance has shown that n10 is far behind. All the other nine are needed for r. */
  private static SmallCluster afterADensePastWithoutTheLastNode() {
    SmallCluster cluster =
        afterADensePast(
            """
            rule r on r: req at n0 expect count[-5000,-1](ack(k == r.k) at others) >= 45000
            rule older on a: ack at n0 expect eventually[0,5] req(k == 7) at n10
            """);
    for (int epoch = 0; epoch <= PAST; epoch++) {
      for (int node = 0; node < OTHERS; node++) {
        cluster.seal(node, events(ACK, node != ASKER || epoch == 0 ? 1 : 0, _ -> 1));
      }
      cluster.idle(epoch % 50 == 0 ? 1 : 0);
    }
    cluster.idle(10);
    return cluster;
  }

  /** The first so many nodes are on time, and n10 seals one epoch in every five. */
  private static void idleWithASlowNode(SmallCluster cluster, int epochs, int onTime) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      if (epoch % 5 == 0) {
        cluster.seal(OTHERS, List.of());
      }
      cluster.idle(1, IntStream.range(0, onTime).toArray());
    }
  }

  private static void sealAll(SmallCluster cluster) {
    IntStream.rangeClosed(0, OTHERS).forEach(node -> cluster.seal(node, List.of()));
  }
}

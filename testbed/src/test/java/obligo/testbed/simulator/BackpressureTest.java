package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full heap never keeps out the epochs that would make room. */
class BackpressureTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int RATE = 50;
  private static final int HEAP_BYTES = 4 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"here", "all"})
  void ledgersThatDropNothingGetThroughThoughTheirInstancesWaitForTheirOwnEpochs(String place) {
    SmallCluster cluster = start("at all expect always[0,200] not ack(k == r.k) at " + place);

    insist(cluster, 500, A, B);

    assertThat(cluster.nextEpoch(A)).isGreaterThan(400);
    assertThat(cluster.verdictsOf("long", 0, 150))
        .hasSize(2 * RATE * 150)
        .containsOnly(Verdict.MET);
  }

  @Test
  void twoFullNodesThatWaitForEachOtherBothGetThrough() {
    SmallCluster cluster =
        start(
            """
            at a expect always[0,200] not ack(k == r.k) at b
            rule back on r: req at b expect always[0,200] not ack(k == r.k) at a
            """);

    insist(cluster, 500, A, B);

    assertThat(cluster.verdictsOf("long", 0, 150)).hasSize(RATE * 150);
    assertThat(cluster.verdictsOf("back", 0, 150)).hasSize(RATE * 150);
  }

  @Test
  void aLedgerThatNobodyWaitsForStaysRefused() {
    SmallCluster cluster = start("at a expect always[0,599] not ack(k == r.k) at b");

    insist(cluster, 500, A, B);

    assertThat(cluster.nextEpoch(A)).isLessThan(100);
    assertThat(cluster.nextEpoch(B)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 864_000})
  void instancesThatTheStoreTakesDoNotStopTheirLedger(int window) {
    SmallCluster cluster =
        start("at a expect always[0,%d] not ack(k == r.k) at b".formatted(window));

    insist(cluster, 200, A, B);

    assertThat(cluster.nextEpoch(A)).isEqualTo(200);
  }

  @Test
  void aFullNodeTakesTheEventsThatEndItsInstancesAtOnce() {
    SmallCluster cluster = start("at a expect eventually[0,500] ack(k == r.k) at here");
    while (cluster.offer(A, requests(cluster, A))) {
      assertThat(cluster.nextEpoch(A)).isLessThan(200);
      cluster.tick();
    }

    assertThat(cluster.offer(A, events(ACK, RATE * (int) cluster.nextEpoch(A), i -> 2 * i)))
        .isTrue();
    cluster.idle(5, A);
    assertThat(cluster.hasRoom(A, requests(cluster, A))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 500})
  void instancesThatWaitForASilentLedgerGetNoOtherRefused(int window) {
    SmallCluster cluster =
        start("at a expect eventually[0,%d] ack(k == r.k) at b".formatted(window));

    insist(cluster, 1_500, A);

    assertThat(cluster.nextEpoch(A)).isEqualTo(1_500);
  }

  /** They come far faster than the store takes them, so the later ones wait undeclared. */
  @Test
  void manyThinEpochsThatWaitForASilentLedgerFillNoHeap() {
    long heap = 2 * HEAP_BYTES;
    SmallCluster cluster = start("at a expect eventually[0,5] ack(k == r.k) at b");
    cluster.failOver(A, Budget.forHeap(heap));
    cluster.idle(20, A, B);
    long empty = Scales.bytesReachedFrom(cluster.monitor(A));

    for (int epoch = 0; epoch < 15_000; epoch++) {
      cluster.seal(A, events(REQ, 1, _ -> cluster.nextEpoch(A)));
      cluster.virtual.runFor(epoch < 200 ? Ledger.EPOCH_MS : 1);
    }
    cluster.virtual.runFor(5_000);
    assertThat(Scales.bytesReachedFrom(cluster.monitor(A)) - empty).isLessThan(heap / 2);

    cluster.virtual.save(B, new Batch(20, 0, List.of(), Batch.End.SEAL, 15_100, false, false));
    cluster.idle(600, A);
    assertThat(cluster.verdictsOf("long")).hasSize(15_000).containsOnly(Verdict.BROKEN);
  }

  @Test
  void aRefusedLedgerIsLetInOnceTheNodeThatItsInstancesAwaitFallsSilent() {
    SmallCluster cluster = start("at a expect always[0,500] not ack(k == r.k) at b");
    insist(cluster, 200, A, B);
    assertThat(cluster.nextEpoch(A)).isLessThan(100);
    cluster.idle(400);

    assertThat(cluster.hasRoom(A, requests(cluster, A))).isTrue();
  }

  @Test
  void aNodeThatFellSilentAheadOfALedgerDoesNotGetItRefusedEither() {
    SmallCluster cluster = start("at a expect always[0,500] not ack(k == r.k) at b");
    cluster.virtual.save(B, new Batch(0, 0, List.of(), Batch.End.SEAL, 450, false, false));

    insist(cluster, 200, A);

    assertThat(cluster.nextEpoch(A)).as("epochs saved in 20 s").isGreaterThan(150);
  }

  @Test
  void norDoesOneOfFiveThatItAwaits() {
    assertThatItIsNotRefusedIfTheLastFallsSilent(5);
  }

  @Test
  @KnownBug(value = "unprobed-node", fails = "epochs saved in 20 s")
  void norDoesOneOfTwenty() {
    assertThatItIsNotRefusedIfTheLastFallsSilent(20);
  }

  private static void assertThatItIsNotRefusedIfTheLastFallsSilent(int last) {
    String awaited =
        IntStream.rangeClosed(1, last)
            .mapToObj(node -> "always[0,500] not ack(k == r.k) at n" + node)
            .collect(Collectors.joining(") and (", "(", ")"));
    var cluster =
        new SmallCluster(
            IntStream.rangeClosed(0, last).mapToObj(node -> "n" + node).toList(),
            "rule long on r: req at n0 expect " + awaited,
            Budget.forHeap(HEAP_BYTES));
    cluster.virtual.save(last, new Batch(0, 0, List.of(), Batch.End.SEAL, 450, false, false));

    for (int epoch = 0; epoch < 200; epoch++) {
      var _ = cluster.offer(A, requests(cluster, A));
      cluster.idle(1, IntStream.range(1, last).toArray());
    }

    assertThat(cluster.nextEpoch(A)).as("epochs saved in 20 s").isGreaterThan(150);
  }

  /** Its room holds a twentieth of what it would need to keep up over so slow a link. */
  @Test
  void aLedgerThatIsAwaitedIsNotLetFarAheadOfItsInstances() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            "rule long on r: req at a expect always[0,20] not ack(k == r.k) at all",
            Budget.forHeap(HEAP_BYTES / 8),
            150);

    insist(cluster, 4_000, A, B);

    long judgedEpochs = cluster.verdictsOf("long").size() / RATE;
    assertThat(judgedEpochs).isGreaterThan(300);
    assertThat(cluster.nextEpoch(A)).isLessThan(judgedEpochs + 1_300);
  }

  @Test
  void aSettlerThatIsFullOfSubformulasHasTheirOwnersAskForAtomsAndNobodyIsRefused() {
    List<String> nodes = List.of("settler", "a", "b", "c", "d");
    var cluster =
        new SmallCluster(
            nodes,
            """
            rule few on r: req at others expect count[0,1000](ack(k == r.k, n >= r.n) at settler) <= 500
            rule own on x: req at settler expect not ack(k == x.k) at here
            """,
            Budget.forHeap(16 << 20));
    for (int epoch = 0; epoch < 400; epoch++) {
      long first = 4L * epoch;
      for (int owner = 1; owner < nodes.size(); owner++) {
        long key = first + owner - 1;
        assertThat(cluster.offer(owner, events(REQ, 1, _ -> key))).isTrue();
      }
      List<Event> events = new ArrayList<>(events(ACK, 400, i -> first + i % 4));
      events.addAll(events(REQ, 1, _ -> -1));
      assertThat(cluster.offer(0, events)).isTrue();
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("own", 0, 395)).hasSize(395);
    cluster.idle(1_010, 0);
    assertThat(cluster.verdictsOf("few")).hasSize(4 * 400).containsOnly(Verdict.MET);
  }

  @Test
  void aBacklogDoesNotStarveTheInstancesThatARestartLeftInTheJournal() {
    SmallCluster cluster = start("at a expect always[0,200] not ack(k == r.k) at here");
    insist(cluster, 150, A, B);

    cluster.restartAll();
    insist(cluster, 500, A, B);

    assertThat(cluster.verdictsOf("long", 0, 150)).hasSize(RATE * 150);
  }

  @Test
  void instancesThatNeverEndDoNotHoldUpTheirNodesOtherRules() {
    SmallCluster cluster =
        start(
            """
            at a expect eventually ack(k == r.k) at here
            rule prompt on r: req at a expect not ack(k == r.k) at here
            """);

    insist(cluster, 200, A, B);
    long saved = cluster.nextEpoch(A);
    cluster.idle(300, A, B);

    assertThat(cluster.verdictsOf("prompt").size()).isEqualTo(RATE * saved);
  }

  /** Here they are so many that their entries in the pending set alone fill the room. */
  @Test
  void norDoTheyHoweverLongTheirLedgerInsists() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            """
            rule long on r: req at a expect eventually ack(k == r.k) at here
            rule prompt on r: req at a expect not ack(k == r.k) at here
            """,
            Budget.forHeap(HEAP_BYTES / 8));

    insist(cluster, 400, A, B);
    long saved = cluster.nextEpoch(A);
    cluster.idle(1_000, A, B);

    assertThat(cluster.verdictsOf("prompt").size()).isEqualTo(RATE * saved);
  }

  @Test
  void norDoTheyIfItIsAPeerThatTheyFill() {
    SmallCluster cluster =
        start(
            """
            at a expect eventually ack(k == r.k) at b
            rule prompt on r: req at a expect not ack(k == r.k) at here
            """);
    cluster.failOver(A, Budget.DEFAULT);

    for (int epoch = 0; epoch < 120; epoch++) {
      cluster.seal(A, requests(cluster, A));
      cluster.idle(1, B);
    }
    cluster.idle(1_000, A, B);

    assertThat(cluster.verdictsOf("prompt").size()).isEqualTo(RATE * 120);
  }

  /** No turn may fetch every match since the instance began, or be prolonged by all the news. */
  @Test
  void instancesThatReadABusyAtomGetTheirTurnsInTime() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            "rule long on r: req at a expect eventually (req at b and next ack(k == r.k) at b)",
            Budget.forHeap(HEAP_BYTES / 4));
    for (int epoch = 0; epoch < 2_500; epoch++) {
      int first = 10 * epoch;
      cluster.seal(A, events(REQ, epoch < 100 ? 10 : 0, i -> first + i));
      cluster.seal(
          B, epoch == 501 ? events(ACK, 100, i -> 10 * i) : events(REQ, 1 - epoch % 2, _ -> -1));
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("long").size()).isEqualTo(100);
  }

  /** The owner's own room is hundreds of times what its instances with no deadline take. */
  @Test
  void turnsEndSoonAfterAPeerThatAnotherRuleFilledHasRoomAgain() {
    SmallCluster cluster =
        start(
            """
            at a expect eventually ack(k == r.k) at here
            rule filler on r: req at a expect always[0,200] not ack(k == r.k) at b
            """);
    cluster.failOver(A, Budget.DEFAULT);
    for (int epoch = 0; epoch < 200; epoch++) {
      cluster.seal(A, requests(cluster, A));
      cluster.idle(1, B);
    }

    cluster.idle(250, A, B);
    assertThat(cluster.verdictsOf("filler")).hasSize(RATE * 200);
    cluster.idle(200, A, B);

    assertThat(cluster.hasRoom(A, requests(cluster, A))).isTrue();
  }

  /** Some are in checkpoints by then, and the journal has forgotten their events. */
  @ParameterizedTest
  @CsvSource({"here, 0, false", "b, 1, false", "all, 1, true"})
  void instancesThatHadToLeaveMemoryAreJudgedWhenTheyCanBe(
      String place, int settler, boolean restarts) {
    SmallCluster cluster = start("at a expect eventually ack(k == r.k) at " + place);
    long empty = Scales.bytesReachedFrom(cluster.monitor(A));
    for (int epoch = 0; epoch < 120; epoch++) {
      cluster.seal(A, requests(cluster, A));
      cluster.idle(epoch == 10 ? 700 : 0, A, B);
      cluster.idle(1, B);
    }
    cluster.idle(400, A, B);
    if (restarts) {
      cluster.restartAll();
    }

    // One instance in ten is met, which frees too little room for all the rest.
    cluster.seal(settler, events(ACK, RATE * 82, i -> 20 * i));
    cluster.idle(2_000, A, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * 12).containsOnly(Verdict.MET);
    assertThat(Scales.bytesReachedFrom(cluster.monitor(A)) - empty).isLessThan(HEAP_BYTES / 3);
  }

  @Test
  void instancesThatHadToLeaveMemoryCanBeAbandonedAndThenTheirLedgerIsLetIn() {
    SmallCluster cluster = start("at a expect eventually ack(k == r.k) at b");
    int epochs = 120;
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(A, requests(cluster, A));
      cluster.idle(1, B);
    }
    cluster.idle(100, A, B);

    cluster.change("rule other on r: req at a expect not ack at here", "long");
    cluster.idle(100, A, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * epochs).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.hasRoom(A, requests(cluster, A))).isTrue();
  }

  /** For so many epochs' time, these ledgers send requests, and send again what is refused. */
  private static void insist(SmallCluster cluster, int epochs, int... nodes) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int node : nodes) {
        var _ = cluster.offer(node, requests(cluster, node));
      }
      cluster.tick();
    }
  }

  private static List<Event> requests(SmallCluster cluster, int node) {
    return events(REQ, RATE, i -> 2 * (RATE * cluster.nextEpoch(node) + i) + node);
  }

  private static SmallCluster start(String rules) {
    return new SmallCluster(
        List.of("a", "b"), "rule long on r: req " + rules, Budget.forHeap(HEAP_BYTES));
  }
}

package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.LONGEST_NEAR_WINDOW;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's open instances stay within their share at their real size, and all get a verdict. */
class InstanceHeapTest {
  private static final long HEAP = 32 << 20;
  private static final List<String> NODES = List.of("a", "s");
  private static final int NOTE = 2;

  /** Besides its instances an owner has their pending set, a checkpoint and the epoch in hand. */
  private static final long MOST_BYTES = HeapShare.INSTANCES.of(HEAP) / 2 * 3;

  @ParameterizedTest
  @ValueSource(ints = {LONGEST_NEAR_WINDOW, 700})
  void longTextsCount(int window) {
    var cluster =
        new SmallCluster(
            NODES,
            """
            event note(k: int, body: text)
            rule kept on n: note at a expect always[0,%d] not ack(k == n.k, n > 0) at s
            """
                .formatted(window),
            Budget.forHeap(HEAP));
    assertFillsAndEmpties(
        cluster,
        "kept",
        1_250,
        first ->
            LongStream.range(first, first + 50)
                .mapToObj(
                    k -> new Event(NOTE, new long[] {k}, new String[] {"n".repeat(3_000) + k}))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {LONGEST_NEAR_WINDOW, 699})
  void theManyRulesOfOneEventCount(int longest) {
    String rules =
        IntStream.range(0, 100)
            .mapToObj(
                n ->
                    "rule r%d on r: req at a expect always[0,%d] %s"
                        .formatted(n, longest - 99 + n, "not ack(k == r.k, n > 0) at s"))
            .collect(joining("\n"));
    var cluster = new SmallCluster(NODES, rules, Budget.forHeap(HEAP));
    assertFillsAndEmpties(cluster, "r99", 2_400, first -> events(REQ, 50, i -> first + i));
  }

  @Test
  void whatATrickleOfEventsWithManyRulesKeepsForASilentLedgerCounts() {
    var cluster =
        new SmallCluster(
            NODES,
            LogHeapTest.copies(300, "waits", "on r: req at a expect not ack(k == r.k) at s"),
            Budget.forHeap(HEAP));
    long empty = weigh(cluster, 0);
    int epochs = 2_500;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long key = epoch;
      cluster.seal(0, events(REQ, 1, _ -> key));
      cluster.tick();
    }
    assertThat(weigh(cluster, 0) - empty).isLessThan(MOST_BYTES);

    cluster.idle(epochs + 100, 1);
    assertThat(cluster.verdictsOf("waits299")).hasSize(epochs).containsOnly(Verdict.MET);
  }

  @Test
  void anEpochThatDoesNotFitIsOpenedInSlices() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule wide on r: req at a expect always[0,20] (not ack(k == r.k) at s
              and not ack(n == r.k) at s and not ack(k == r.k) at here and not ack(n == r.k) at here)
            """,
            Budget.forHeap(HEAP));
    long empty = weigh(cluster, 0);
    cluster.seal(0, events(REQ, 30_000, i -> i));
    cluster.idle(3, 1);
    assertThat(weigh(cluster, 0) - empty).isLessThan(MOST_BYTES);

    cluster.restartAll();
    cluster.idle(10, 1);
    assertThat(weigh(cluster, 0) - empty).isLessThan(MOST_BYTES);
    cluster.idle(60, 0, 1);
    assertThat(cluster.verdictsOf("wide")).hasSize(30_000).containsOnly(Verdict.MET);
  }

  @Test
  void aProcessThatComesToLeadTwoFullNodesHoldsNoMoreThanOne() {
    var process = new ProcessHeap(HEAP, 2);
    var cluster =
        new SmallCluster(
            NODES,
            "rule lasting on r: req at all expect always[0,1000] not ack(k == r.k) at here",
            Budget.forHeap(HEAP));
    cluster.failOver(0, Budget.DEFAULT.drawingOn(process));
    cluster.idle(10, 0, 1);
    long empty = weigh(cluster, 0) + weigh(cluster, 1);
    int saved = 0;
    for (int epoch = 0; epoch < 700; epoch++) {
      for (int node = 0; node < NODES.size(); node++) {
        long first = saved;
        if (cluster.offer(node, events(REQ, 100, i -> first + i))) {
          saved += 100;
        } else {
          cluster.seal(node, List.of());
        }
      }
      cluster.tick();
    }

    Budget successor = Budget.DEFAULT.drawingOn(process);
    cluster.failOver(1, successor);
    cluster.idle(20, 0, 1);
    assertThat(weigh(cluster, 0) + weigh(cluster, 1) - empty).isLessThan(MOST_BYTES);

    // What waits outside memory must survive further checkpoints, and another failover.
    cluster.idle(400, 0, 1);
    cluster.failOver(1, successor);
    cluster.idle(1_000, 0, 1);
    assertThat(cluster.verdictsOf("lasting")).hasSize(saved).containsOnly(Verdict.MET);
  }

  @Test
  void instancesThatOutgrowTheirRoomTakeTurns() {
    var cluster =
        new SmallCluster(
            NODES,
            "rule few on r: req at a expect count[0,200](ack(k == r.k) at here) <= 150",
            Budget.forHeap(HEAP));
    cluster.idle(1, 0, 1);
    long empty = weigh(cluster, 0);
    cluster.seal(0, events(REQ, 10_000, i -> i));
    for (int epoch = 0; epoch < 100; epoch++) {
      cluster.seal(0, events(ACK, 10_000, i -> i));
      cluster.idle(1, 1);
    }
    assertThat(weigh(cluster, 0) - empty).isLessThan(MOST_BYTES + HeapShare.HISTORIES.of(HEAP));

    cluster.idle(400, 0, 1);
    assertThat(cluster.verdictsOf("few")).hasSize(10_000).containsOnly(Verdict.MET);
  }

  @Test
  void theInstanceThatFillsTheRoomStaysUntilItIsAnswered() {
    int heap = 1 << 20;
    var cluster =
        new SmallCluster(
            NODES,
            """
            event note(k: int, body: text)
            rule lasting on r: req at a expect always[0,9000] not ack(k == r.k) at s
            rule quick on n: note at a expect once[0,9] req(k == n.k) at s
            """,
            Budget.forHeap(heap));
    cluster.seal(0, events(REQ, 1, _ -> 1));
    cluster.seal(1, events(REQ, 1, _ -> 7));
    cluster.idle(2, 0, 1);
    cluster.seal(0, List.of(new Event(NOTE, new long[] {7}, new String[] {"n".repeat(heap / 2)})));
    cluster.idle(20, 0, 1);
    assertThat(cluster.verdictsOf("quick")).containsExactly(Verdict.MET);
  }

  @Test
  void anEpochThatLaterRulesMakeTooLargeLeavesItsNodeAnswering() {
    SmallCluster cluster = withRulesAddedAfterAnEpochWasSaved();
    assertThat(weigh(cluster, 0)).isLessThan(MOST_BYTES);
    assertThat(cluster.verdictsOf("asking")).containsExactly(Verdict.MET);
  }

  @Test
  void anEpochThatLaterRulesMakeTooLargeIsJudged() {
    assertThat(withRulesAddedAfterAnEpochWasSaved().verdictsOf("added0")).hasSize(20_000);
  }

  @Test
  void aSuccessorRefusesKeysBeforeItHasHeardFromTheLog() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            state open(k) from req to ack
            rule known on r: req at s expect open(k == r.k) at a
            """,
            Budget.forHeap(HEAP));
    Batch more = Batch.sealed(0, events(REQ, 1, _ -> -1));
    for (long saved = 0; cluster.hasRoomForKeys(0, more); saved += 20_000) {
      long first = saved;
      cluster.seal(0, events(REQ, 20_000, i -> first + i));
      cluster.tick();
    }
    cluster.idle(400, 0);

    cluster.virtual.leader(NODES.size()).orElseThrow().stop();
    cluster.failOver(0, Budget.forHeap(HEAP));
    cluster.tick();
    assertThat(cluster.hasRoomForKeys(0, more)).isFalse();
  }

  @Test
  void soDoesItThoseOfAStateThatWasAdded() {
    var cluster =
        new SmallCluster(
            NODES, "rule first on r: ack at s expect ack at s", Budget.forHeap(1 << 20));
    long start =
        cluster.change(
            "state open(k) from req to ack rule known on r: req at s expect open(k == r.k) at a");
    cluster.idle((int) start + 1, 0, 1);
    cluster.virtual.leader(NODES.size()).orElseThrow().stop();
    cluster.failOver(0, Budget.forHeap(1 << 20));

    cluster.seal(0, events(REQ, 8_000, i -> i));
    cluster.tick();

    assertThat(cluster.hasRoomForKeys(0, Batch.sealed(0, events(REQ, 1, _ -> -1)))).isFalse();
  }

  @Test
  @KnownBug(value = "H81-rest", fails = "room for more keys")
  void alsoIfItWasCutOffFromTheLogAsThatWasAdded() {
    var cluster =
        new SmallCluster(
            NODES, "rule first on r: ack at s expect ack at s", Budget.forHeap(1 << 20));
    cluster.virtual.leader(0).orElseThrow().stop();
    long start =
        cluster.change(
            "state open(k) from req to ack rule known on r: req at s expect open(k == r.k) at a");
    cluster.virtual.leader(NODES.size()).orElseThrow().stop();
    cluster.failOver(0, Budget.forHeap(1 << 20));
    cluster.idle((int) start + 1, 0, 1);

    cluster.seal(0, events(REQ, 8_000, i -> i));
    cluster.tick();

    assertThat(cluster.hasRoomForKeys(0, Batch.sealed(0, events(REQ, 1, _ -> -1))))
        .as("room for more keys")
        .isFalse();
  }

  @Test
  void turningKeysOffMakesRoomAtOnce() {
    var cluster =
        new SmallCluster(
            NODES,
            "state open(k) from req to ack rule known on r: req at s expect open(k == r.k) at a",
            Budget.forHeap(1 << 20));
    Batch more = Batch.sealed(0, events(REQ, 1, _ -> -1));
    cluster.seal(0, events(REQ, 4_000, i -> i));
    cluster.tick();
    assertThat(cluster.hasRoomForKeys(0, more)).isFalse();

    assertThat(cluster.offer(0, events(ACK, 4_000, i -> i))).isTrue();
    cluster.tick();
    assertThat(cluster.hasRoomForKeys(0, more)).isTrue();
  }

  private static SmallCluster withRulesAddedAfterAnEpochWasSaved() {
    String first = "rule asking on r: req at s expect once[0,5] req(k == r.k) at a\n";
    var cluster = new SmallCluster(NODES, first, Budget.forHeap(HEAP));
    cluster.idle(10, 0, 1);
    cluster.virtual.runFor(2_000);
    // The log has granted the epochs before 60, and hears of no more while the monitor sleeps.
    cluster.virtual.leader(0).orElseThrow().pause(1_000);
    IntStream.range(10, 60).forEach(_ -> cluster.seal(0, List.of()));
    cluster.virtual.save(
        0, new Batch(60, 0, events(REQ, 20_000, i -> i), Batch.End.MORE, 60, false, false));
    cluster.change(
        IntStream.range(0, 300)
            .mapToObj(n -> "rule added" + n + " on r: req at a expect not ack(k == r.k) at s")
            .collect(joining("\n", first, "")));
    cluster.virtual.save(0, new Batch(60, 20_000, List.of(), Batch.End.SEAL, 60, false, false));
    IntStream.range(10, 60).forEach(_ -> cluster.seal(1, List.of()));
    cluster.seal(1, events(REQ, 1, _ -> 7));
    cluster.idle(50, 0, 1);
    return cluster;
  }

  /**
   * The ledger sends until it is refused, or four times what fills the room, and then only ends its
   * epochs.
   */
  private static void assertFillsAndEmpties(
      SmallCluster cluster, String rule, int most, LongFunction<List<Event>> eventsFrom) {
    long empty = weigh(cluster, 0);
    int saved = 0;

    while (saved < 4 * most && cluster.offer(0, eventsFrom.apply(saved))) {
      saved += eventsFrom.apply(saved).size();
      cluster.idle(1, 1);
    }

    cluster.idle(400, 0, 1);
    // A match that decides nothing has every instance rewritten.
    cluster.seal(1, events(ACK, saved, i -> i));
    cluster.idle(10, 0, 1);
    assertThat(weigh(cluster, 0) - empty).isLessThanOrEqualTo(MOST_BYTES);

    cluster.idle(800, 0, 1);
    assertThat(cluster.verdictsOf(rule)).hasSize(saved).containsOnly(Verdict.MET);
  }

  private static long weigh(SmallCluster cluster, int node) {
    return Scales.bytesReachedFrom(cluster.monitor(node));
  }
}

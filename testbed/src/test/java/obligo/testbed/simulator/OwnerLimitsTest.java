package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Capacity;
import obligo.engine.heap.HeapShare;
import obligo.golden.KnownBug;
import obligo.golden.NewCoreOnly;
import obligo.golden.OldCoreOnly;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.monitor.Budget;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/** A few instances with very much to read or to say must keep to their heap, and be late alone. */
class OwnerLimitsTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int HEAP = 1 << 20;

  @Test
  @NewCoreOnly
  @KnownBug(value = "H89", fails = "the owner's bytes")
  void anInstanceWithManyStepsKeepsToItsHeap() {
    SmallCluster cluster =
        withOneInstance(
            "every[0,200] p: ack(k == r.k) at b then always[0,2] not req(k == p.n) at b");

    for (int epoch = 0; epoch < 20; epoch++) {
      cluster.seal(B, events(ACK, 500, _ -> 1));
      cluster.idle(1, A, C);
    }
    cluster.idle(10, A, B, C);

    assertThat(ownersBytes(cluster)).as("the owner's bytes").isLessThan(HEAP);
  }

  /** Every second epoch waits for a req. */
  @Test
  @OldCoreOnly("slices")
  @KnownBug(value = "H3", fails = "the owner's bytes")
  void soDoesOneWithNestedLongWindows() {
    int heap = HEAP / 4;
    var cluster =
        new SmallCluster(
            List.of("a"),
            """
            rule r on r: req at a
              expect always[0,90000] (ack at a implies eventually[0,90000] req(k == 7) at a)
            """,
            Budget.forHeap(heap));

    cluster.seal(A, events(REQ, 1, _ -> 1));
    for (int epoch = 0; epoch < 24_000; epoch++) {
      cluster.seal(A, events(ACK, epoch % 2, _ -> 0));
    }
    cluster.idle(30);

    assertThat(cluster.pressure(A).openBytes())
        .as("the owner's bytes")
        .isLessThan(2 * HeapShare.INSTANCES.of(heap));
  }

  /** Its other events make a successor slow to open its epochs, so fewer share an obligation. */
  @Test
  @OldCoreOnly("shared obligations")
  @KnownBug(value = "H52", fails = "the successor's bytes")
  void aSuccessorNeedsLittleMoreThanItsPredecessor() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule hot on r: req at a
              expect historically[0,100] nodes(ack(k == r.k) at others) >= 2
                and eventually[0,9000] ack(k == r.k) at here
            """,
            Budget.DEFAULT);
    int keys = 20;
    for (int epoch = 0; epoch < 360; epoch++) {
      var own = new ArrayList<>(events(REQ, keys, i -> i));
      own.addAll(events(ACK, 1_000, _ -> -1));
      cluster.seal(A, epoch < 110 ? List.of() : own);
      cluster.seal(B, events(ACK, keys, i -> i));
      cluster.seal(C, events(ACK, keys, i -> i));
      cluster.tick();
    }
    long before = cluster.pressure(A).openBytes();

    cluster.failOver(A, Capacity.ONE_CORE);
    cluster.idle(100, A, B, C);

    assertThat(cluster.pressure(A).openBytes())
        .as("the successor's bytes")
        .isLessThan(before / 4 * 5);
  }

  @Test
  @NewCoreOnly
  void oneSumOfABusyKeysPastIsOnTime() {
    assertThatSumsAreOnTime(1);
  }

  @Test
  @NewCoreOnly
  @KnownBug(value = "H120", fails = "verdicts. expected: 100")
  void soAreAHundredOfTheSameKey() {
    assertThatSumsAreOnTime(100);
  }

  private static void assertThatSumsAreOnTime(int instances) {
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on r: req at a expect sum[-1d,0](n of ack(k == r.k, n <= r.n) at b) == 0",
            Budget.DEFAULT);
    cluster.failOver(A, Capacity.ONE_CORE);
    cluster.failOver(B, Capacity.ONE_CORE);
    for (int epoch = 0; epoch < 100; epoch++) {
      cluster.seal(B, events(ACK, 200, _ -> 1));
      cluster.idle(1, A, C);
    }

    cluster.seal(
        A,
        IntStream.range(0, instances)
            .mapToObj(n -> new Event(REQ, new long[] {1, n}, Event.NO_TEXTS))
            .toList());
    cluster.idle(5, B, C);

    assertThat(cluster.verdicts()).as("verdicts").isEqualTo(instances);
  }

  @Test
  void hugeTextsInEvidenceDelayNoOtherRule() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            event note(body: text)
            rule wordy on n: note at a expect req at here
            rule cheap on c: ack at a expect ack at here
            """,
            Budget.DEFAULT,
            /* delayMs= */ 40);
    cluster.idle(20, A, B, C);

    var random = new SplittableRandom(1);
    cluster.seal(A, Stream.generate(() -> hugeNote(random)).limit(30).toList());
    cluster.seal(A, events(ACK, 1, _ -> 0));
    cluster.idle(5);

    assertThat(cluster.verdictsOf("wordy")).hasSize(30).containsOnly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("cheap")).containsExactly(Verdict.MET);
  }

  /** Twice as many would not fit in the checkpoint. */
  @Test
  @OldCoreOnly("its checkpoints")
  void aSwitchOfCoresWithALargeCheckpointKeepsToTheHeap() {
    int heap = 4 * HEAP;
    String rule = "on r: req at a expect eventually[0,1d] ack(k == r.k, n > #) at b";
    var cluster = new SmallCluster(NODES, LogHeapTest.copies(20, "r", rule), Budget.forHeap(heap));
    for (int epoch = 0; epoch < 100; epoch++) {
      cluster.seal(A, events(REQ, 1, _ -> cluster.nextEpoch(A)));
      cluster.idle(1, B, C);
    }
    cluster.idle(1_500, A, B, C);
    assertThat(cluster.virtual.journal(A).first()).isGreaterThan(100);

    cluster.virtual.upgrade();
    cluster.restartAll();

    for (int ms = 0; ms < 30; ms++) {
      cluster.virtual.runFor(ms);
      assertThat(ownersBytes(cluster)).isLessThan(heap / 2);
    }
  }

  private static Event hugeNote(SplittableRandom random) {
    byte[] bytes = new byte[500_000];
    random.nextBytes(bytes);
    return new Event(2, new long[0], new String[] {HexFormat.of().formatHex(bytes)});
  }

  private static SmallCluster withOneInstance(String formula) {
    var cluster =
        new SmallCluster(NODES, "rule r on r: req at a expect " + formula, Budget.forHeap(HEAP));
    cluster.seal(A, events(REQ, 1, _ -> 1));
    cluster.idle(1, B, C);
    assertThat(ownersBytes(cluster)).isLessThan(HEAP / 2);
    return cluster;
  }

  private static long ownersBytes(SmallCluster cluster) {
    return Scales.bytesReachedFrom(cluster.monitor(A));
  }
}

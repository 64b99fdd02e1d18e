package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.model.Event;
import obligo.model.Verdict;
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

  @Test
  void oneSumOfABusyKeysPastIsOnTime() {
    assertThatSumsAreOnTime(1);
  }

  @Test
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

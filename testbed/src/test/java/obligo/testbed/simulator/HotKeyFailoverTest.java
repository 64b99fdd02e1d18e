package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/** Instances of one key that ask again, after later ones have asked. */
class HotKeyFailoverTest {
  private static final int OWNER = 0;
  private static final int SETTLER = 1;
  private static final int HEAP_BYTES = 16 << 20;
  private static final int EPOCHS = 10;
  private static final int REQUESTS = 100;

  @Test
  void eachDoesNotGetACopyOfTheKeysPast() {
    var cluster =
        new SmallCluster(
            List.of("owner", "settler"),
            "rule hot on r: req at owner expect always[0,50] not ack(k == r.k, n < r.n) at settler",
            Budget.forHeap(HEAP_BYTES));
    List<Event> answers =
        LongStream.range(0, 1_000)
            .mapToObj(n -> new Event(ACK, new long[] {1, n}, Event.NO_TEXTS))
            .toList();
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      cluster.seal(OWNER, events(REQ, REQUESTS, _ -> 1));
      cluster.seal(SETTLER, answers);
      cluster.tick();
    }

    cluster.failOver(OWNER, Budget.forHeap(HEAP_BYTES));
    for (int epoch = 0; epoch < 20; epoch++) {
      cluster.idle(1, OWNER, SETTLER);
      assertThat(Scales.bytesReachedFrom(cluster.monitor(SETTLER))).isLessThan(HEAP_BYTES / 2);
      assertThat(Scales.bytesReachedFrom(cluster.monitor(OWNER))).isLessThan(HEAP_BYTES / 2);
    }
    cluster.idle(100, OWNER, SETTLER);

    assertThat(cluster.verdictsOf("hot")).hasSize(EPOCHS * REQUESTS).containsOnly(Verdict.MET);
  }

  @Test
  void aSuccessorsInstancesShareObligationsAsItsPredecessorsDid() {
    var cluster =
        new SmallCluster(
            List.of("owner", "s", "t", "u"),
            """
            rule hot on r: req at owner
              expect historically[0,100] nodes(ack(k == r.k) at others) >= 2
                and eventually[0,9000] ack(k == r.k) at here
            """,
            Budget.DEFAULT);
    int keys = 20;
    int epochs = 250;
    for (int epoch = 0; epoch < 110 + epochs; epoch++) {
      cluster.seal(OWNER, events(REQ, epoch < 110 ? 0 : keys, i -> i));
      for (int member = 1; member <= 3; member++) {
        cluster.seal(member, events(ACK, keys, i -> i));
      }
      cluster.tick();
    }
    long before = Scales.bytesReachedFrom(cluster.monitor(OWNER));

    cluster.failOver(OWNER, Budget.DEFAULT);
    cluster.idle(100, OWNER, 1, 2, 3);
    assertThat(Scales.bytesReachedFrom(cluster.monitor(OWNER))).isLessThan(2 * before);

    cluster.seal(OWNER, events(ACK, keys, i -> i));
    cluster.idle(20, OWNER, 1, 2, 3);
    assertThat(cluster.verdictsOf("hot")).hasSize(epochs * keys).containsOnly(Verdict.MET);
  }
}

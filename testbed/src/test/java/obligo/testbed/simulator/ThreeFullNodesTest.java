package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.LONGEST_NEAR_WINDOW;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three nodes fill with obligations, and then with keys and instances, each in its own process of
 * three seats. Then one process comes to lead them all.
 */
@ParameterizedClass
@ValueSource(ints = {LONGEST_NEAR_WINDOW, 900})
class ThreeFullNodesTest {
  private static final long HEAP = 32 << 20;
  private static final int ASKER = 0;
  private static final int[] FULL = {1, 2, 3};
  private static final int ASK = 2;
  private static final int DEBT = 3;

  private final int deadline;
  private final SmallCluster cluster;
  private long keys;

  ThreeFullNodesTest(int deadline) {
    this.deadline = deadline;
    cluster =
        new SmallCluster(
            List.of("asker", "a", "b", "c"),
            """
          event ask(k: int, n: int) event debt(k: int, n: int)
          state on(k) from req to ack
          rule at_a on q: ask at asker expect always[0,%1$d] not ack(k == q.k) at a
          rule at_b on q: ask at asker expect always[0,%1$d] not ack(k == q.k) at b
          rule at_c on q: ask at asker expect always[0,%1$d] not ack(k == q.k) at c
          rule own on d: debt at others expect always[0,%1$d] not ack(k == d.k) at here
          """
                .formatted(deadline),
            Budget.DEFAULT);
  }

  @Test
  void theyFitInItsHeapAndEveryInstanceGetsItsVerdict() {
    for (int node : FULL) {
      cluster.failOver(node, Budget.DEFAULT.drawingOn(new ProcessHeap(HEAP, 3)));
    }
    cluster.idle(20, 0, 1, 2, 3);
    long empty = weigh();
    int asked = fill(ASK, 5_200, ASKER);
    fill(REQ, 34_200, FULL);
    int debts = fill(DEBT, 39_000, FULL);

    var process = new ProcessHeap(HEAP, 3);

    for (int node : FULL) {

      cluster.failOver(node, Budget.DEFAULT.drawingOn(process));
    }
    long shares =
        Stream.of(HeapShare.INSTANCES, HeapShare.STATES, HeapShare.OBLIGATIONS, HeapShare.HISTORIES)
            .mapToLong(share -> share.of(HEAP))
            .sum();
    for (int round = 0; round < 6; round++) {
      cluster.idle(100, 0, 1, 2, 3);

      assertThat(weigh() - empty).isLessThan(shares);
    }

    cluster.idle(2 * deadline, 0, 1, 2, 3);
    for (String rule : List.of("at_a", "at_b", "at_c")) {
      assertThat(cluster.verdictsOf(rule)).hasSize(asked).containsOnly(Verdict.MET);
    }
    assertThat(cluster.verdictsOf("own")).hasSize(debts).containsOnly(Verdict.MET);
  }

  /**
   * These ledgers send events of a type until each has been refused, or they have sent what fills
   * their rooms. Returns how many were saved.
   */
  private int fill(int type, int most, int... nodes) {
    var sending = new HashSet<>(IntStream.of(nodes).boxed().toList());

    int saved = 0;
    while (!sending.isEmpty()) {
      for (int node = ASKER; node <= FULL.length; node++) {
        List<Event> events = events(type, 200, _ -> keys++);
        if (sending.contains(node) && saved < most && cluster.offer(node, events)) {
          saved += events.size();
        } else {
          sending.remove(node);
          cluster.seal(node, List.of());
        }
      }
      cluster.tick();
    }
    return saved;
  }

  private long weigh() {
    return IntStream.of(FULL)
        .mapToLong(node -> Scales.bytesReachedFrom(cluster.monitor(node)))
        .sum();
  }
}

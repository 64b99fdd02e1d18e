package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

class ScoutRenewalTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int TRAIL_EPOCHS = 55;

  /** So many atoms make slices shorter than that. */
  private static final String WIDE =
      IntStream.range(0, 100)
          .mapToObj("nodes(ack(k == %d) at all) >= 2"::formatted)
          .collect(joining(" and "));

  private final SmallCluster cluster =
      new SmallCluster(
          List.of("a", "b", "c"),
          """
          rule both on epoch expect (eventually[0,9000] req(k == 1) at a and eventually[0,9000] req(k == 2) at c)
            or once[0,9000] (req(k == 3) at c and %s)
          """
              .formatted(WIDE),
          Budget.forHeap(16 << 20));

  @Test
  void whatASilentNodeSaidLastIsUsedThoughAThirdTrailsByMoreThanASlice() {
    for (int epoch = 0; epoch < 1_400; epoch++) {
      List.of(A, B, C).forEach(node -> cluster.seal(node, events(ACK, 30, i -> i)));
      cluster.tick();
    }
    goOnWithoutA(150);
    IntStream.range(0, 10).forEach(_ -> cluster.seal(A, events(REQ, 1, _ -> 1)));
    goOnWithoutA(30);

    cluster.seal(C, events(REQ, 1, _ -> 2));
    goOnWithoutA(400);

    assertThat(cluster.verdictsOf("both").size()).isEqualTo(1_410);
    assertThat(cluster.verdictsOf("both")).containsOnly(Verdict.MET);
  }

  /** A new scout reads the slow node's whole lag again, which takes seconds. */
  @Test
  void whatAHealthyNodeProvesIsOnTimeWhileAScoutIsReplaced() {
    int keys = 28;
    var slow =
        new SmallCluster(
            List.of("a", "b", "c"),
            """
            rule few on r: req at a expect count[0,60000](ack(k == r.k) at others) <= 60000
              and always[0,60000] not req(k == r.k) at c
            """,
            Budget.forHeap(8 << 20),
            20);
    slow.seal(A, events(REQ, keys, i -> i));
    for (int epoch = 0; epoch < 7_000; epoch++) {
      slow.seal(C, events(ACK, keys, i -> i));
      slow.seal(A, List.of());
      slow.idle(epoch % 20 == 0 ? 1 : 0);
    }
    slow.idle(600, A, B, C);

    for (int key = 0; key < keys; key++) {
      long broken = key;
      slow.seal(C, events(REQ, 1, _ -> broken));
      slow.idle(20, A, B, C);
      assertThat(slow.verdictsOf("few")).hasSize(key + 1).containsOnly(Verdict.BROKEN);
    }
  }

  private void goOnWithoutA(int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      while (cluster.nextEpoch(B) + TRAIL_EPOCHS < cluster.nextEpoch(C)) {
        cluster.seal(B, List.of());
      }
      cluster.idle(1, C);
    }
  }
}

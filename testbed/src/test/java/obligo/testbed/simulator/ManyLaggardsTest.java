package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two rules share their batches at a hub, and only one of them needs the group that lags. */
class ManyLaggardsTest {
  private static final int NODES = 60;
  private static final int LAGGING = 18;
  private static final int EPOCHS = 70;
  private static final String RULES =
      """
      rule wide on r: req at n0 expect always[0,2] not ack(k == r.k) at others
      rule narrow on r: req at n0 expect always[0,2] not ack(k == r.k) at n1
      """;

  @Test
  void atABusyHubSixteenDelayNoRuleThatNeedsNoneOfThem() {
    assertThatItIsOnTimeAtABusyHub(16);
  }

  @Test
  @KnownBug(value = "many-laggards", fails = "verdicts of the narrow rule")
  void norDoMore() {
    assertThatItIsOnTimeAtABusyHub(LAGGING);
  }

  /** A long rule keeps over 500 batches open, and the laggards end up 3 s behind. */
  private static void assertThatItIsOnTimeAtABusyHub(int lagging) {
    int nodes = LAGGING + 4;
    int epochs = 580;
    var cluster =
        new SmallCluster(
            IntStream.range(0, nodes).mapToObj(node -> "n" + node).toList(),
            RULES + "rule long on r: req at n0 expect always[0,590] not ack(k == r.k) at others",
            Budget.DEFAULT,
            2);
    for (int epoch = 0; epoch < epochs; epoch++) {
      long key = epoch;
      cluster.seal(0, events(REQ, 1, _ -> key));
      for (int node = 1; node < nodes; node++) {
        if (node < nodes - lagging || epoch < epochs - 60 || epoch % 2 == 0) {
          cluster.seal(node, List.of());
        }
      }
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("narrow").size())
        .as("verdicts of the narrow rule")
        .isGreaterThanOrEqualTo(epochs - 2 - 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aRuleThatNeedsNoneOfThemIsOnTime(int silent) {
    List<String> names = IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList();
    var cluster = new SmallCluster(names, RULES, Budget.DEFAULT, 2);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      long key = epoch;
      cluster.seal(0, events(REQ, 1, _ -> key));
      for (int node = 1; node < NODES; node++) {
        boolean stalls = node >= 2 && node < 2 + LAGGING && epoch >= 10 && epoch < 30;
        if (!stalls && (node < NODES - silent || epoch < 40)) {
          cluster.seal(node, List.of());
        }
      }
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("narrow")).hasSizeGreaterThanOrEqualTo(EPOCHS - 2 - 5);
    assertThat(cluster.verdictsOf("wide")).hasSizeBetween(1, EPOCHS - 20);
  }
}

package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is dead, but nothing waits for it, since another one meets every instance at once. */
class DeadAlternativeTest {
  private static final int ASKER = 0;
  private static final int PRIMARY = 1;
  private static final int BACKUP = 2;
  private static final int HUB = 3;

  /** A thin flow goes through the hub. Most answers are to others, so that no rendezvous pays. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (ack(k == r.k) at primary or ack(k == r.k) at backup) | 30 | 1000
          ack(k == r.k) at others                               | 10 | 2500
          """)
  void whatWasAskedOfItIsForgottenAndNobodyIsRefused(String goal, int rate, int epochs) {
    var cluster =
        new SmallCluster(
            List.of("asker", "primary", "backup"),
            "rule settled on r: req at asker expect eventually[0,30] " + goal,
            Budget.forHeap(32 << 20));
    long settledBytes = 0;
    for (int epoch = 0; epoch < 2 * epochs; epoch++) {
      long first = 10L * rate * epoch;
      if (epoch < 50) {
        cluster.seal(PRIMARY, List.of());
      } else if (epoch == 50) {
        cluster.virtual.leader(PRIMARY).orElseThrow().stop();
      } else if (epoch == epochs) {
        settledBytes = weigh(cluster);
      }
      cluster.seal(BACKUP, events(ACK, 10 * rate, i -> first + i));
      assertThat(cluster.offer(ASKER, events(REQ, rate, i -> first + i))).isTrue();
      cluster.tick();
    }
    cluster.idle(5, ASKER, BACKUP);

    assertThat(weigh(cluster)).isLessThan(settledBytes + 50_000);
    assertThat(cluster.verdictsOf("settled")).hasSize(2 * epochs * rate).containsOnly(Verdict.MET);
  }

  private static long weigh(SmallCluster cluster) {
    return Scales.bytesReachedFrom(cluster.monitor(ASKER))
        + Scales.bytesReachedFrom(cluster.virtual.leader(HUB).orElseThrow().monitor());
  }
}

package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import obligo.backtest.Capacity;
import obligo.backtest.VirtualMonitor;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** The hub has far more searches than it has time for, so each of its steps is long. */
class LeaseAtABusyHubTest extends StoringCluster {
  private static final int AUTHS = 400;
  private static final int RESTARTS = 6;
  private static final long LONG_STEP_NANOS = 200_000_000;

  LeaseAtABusyHubTest() {
    super("rule r on h: auth at a expect always[0,5] not capture(id == h.id) at all");
  }

  @Override
  public Capacity capacityOf(Address seat) {
    return seat.participant() == HUB
        ? new Capacity(400_000, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE)
        : Capacity.UNLIMITED;
  }

  @Override
  public long durableAgeEpochs() {
    return 600;
  }

  @Override
  public long commitMs(int hub, byte[] command) {
    return 20;
  }

  /** One follows each of the three steps that it needs: to ask, to propose and to answer. */
  @Test
  void aLeaseWaitsForThreeOfThemAtMost() {
    List<Integer> waits = new ArrayList<>();
    for (int left = RESTARTS; left > 0; left--) {
      for (int between = 0; between < 23; between++) {
        sealSearches();
      }
      restart(B);
      waits.add(longStepsUntilLeased());
    }

    assertThat(Collections.max(waits)).as("of %s", waits).isBetween(1, 3);
    long instances = AUTHS * epoch;
    for (int left = 5_000; left > 0 && verdicts.size() < instances; left--) {
      idle(1);
    }
    assertThat(verdicts).hasSize((int) instances).containsOnly(Verdict.MET);
  }

  private int longStepsUntilLeased() {
    VirtualMonitor hub = cluster.leader(HUB).orElseThrow();
    int steps = 0;
    while (!cluster.leader(B).orElseThrow().monitor().hasLease()) {
      assertThat(epoch).isLessThan(1_000);
      long beforeNanos = hub.chargedNanos();
      sealSearches();
      steps += hub.chargedNanos() - beforeNanos > LONG_STEP_NANOS ? 1 : 0;
    }
    return steps;
  }

  private void sealSearches() {
    seal(A, events(AUTH, epoch * AUTHS, (epoch + 1) * AUTHS));
  }
}

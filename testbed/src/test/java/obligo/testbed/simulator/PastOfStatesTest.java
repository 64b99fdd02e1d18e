package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.monitor.Budget;
import org.junit.jupiter.api.Test;

/** A node has few keys on at a time, but their past is more than its heap has room for. */
class PastOfStatesTest {
  private static final int ASKER = 0;
  private static final int BUSY = 1;
  private static final int KEYS_AN_EPOCH = 100;
  private static final int EPOCHS = 1_000;

  @Test
  @KnownBug("H27")
  void aLedgerIsNotRefusedForAPastThatOnlyItsOwnEpochsCanFree() {
    var cluster =
        new SmallCluster(
            List.of("asker", "busy"),
            """
            state on(k) from req to ack
            rule soon on r: req at asker expect eventually[0,600] on(k == r.k) at busy
            """,
            Budget.forHeap(16 << 20));

    for (int tries = 0; tries < 4 * EPOCHS && cluster.nextEpoch(BUSY) < EPOCHS; tries++) {
      long first = KEYS_AN_EPOCH * cluster.nextEpoch(BUSY);
      var changes = new ArrayList<>(events(REQ, KEYS_AN_EPOCH, i -> first + KEYS_AN_EPOCH + i));
      changes.addAll(events(ACK, KEYS_AN_EPOCH, i -> first + i));
      var _ = cluster.offer(BUSY, changes);
      cluster.seal(ASKER, events(REQ, 1, _ -> -1));
      cluster.tick();
    }

    assertThat(cluster.nextEpoch(BUSY)).isEqualTo(EPOCHS);
  }
}

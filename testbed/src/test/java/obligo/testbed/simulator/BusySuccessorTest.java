package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Capacity;
import obligo.backtest.VirtualWorkers;
import obligo.engine.parallel.Workers;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A successor with workers has both old instances to recover, and new epochs to catch up with. */
class BusySuccessorTest extends StoringCluster {
  private static final int AUTHS = 5_000;
  private static final int OLD_EPOCHS = 20;
  private static final int NEW_EPOCHS = 50;

  BusySuccessorTest() {
    super("rule r on h: auth at a expect always[0,500] not capture(id == h.id) at b");
  }

  @Override
  public long durableAgeEpochs() {
    return 600;
  }

  @Override
  public Capacity capacityOf(Address seat) {
    return seat.participant() == A ? Capacity.ONE_CORE : Capacity.UNLIMITED;
  }

  @Override
  public Workers workersOf(Address seat) {
    return new VirtualWorkers(4, 1);
  }

  @Test
  void theyShareItsTimeEvenlySoTheFewerAreDoneFirst() {
    sealAuths(OLD_EPOCHS);
    long lastOld = epoch - 1;
    idle(10);
    stop(A);
    sealAuths(NEW_EPOCHS);
    long lastNew = epoch - 1;
    seal(B, events(CAPTURE, lastOld * AUTHS, lastOld * AUTHS + 1));
    seal(B, events(CAPTURE, lastNew * AUTHS, lastNew * AUTHS + 1));

    restart(A);
    idle(50);

    assertThat(verdicts).containsOnly(Verdict.BROKEN);
    assertThat(verdictEpochs).isEqualTo(List.of(lastOld, lastNew));
  }

  private void sealAuths(int epochs) {
    for (int left = epochs; left > 0; left--) {
      seal(A, events(AUTH, epoch * AUTHS, (epoch + 1) * AUTHS));
    }
  }
}

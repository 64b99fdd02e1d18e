package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.engine.Monitor;
import obligo.engine.MonitorStatus;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

class PacedStatusTest {
  private long nowMs;
  private final PacedStatus paced = new PacedStatus(() -> nowMs);
  private final Behind monitor = new Behind();

  /** All its open instances wait for one node. */
  private final class Behind implements Monitor {
    long open = 1000;
    long countMs;
    long countedMs;

    @Override
    public MonitorStatus status() {
      nowMs += countMs;
      countedMs += countMs;
      return with(List.of(new MonitorStatus.Wait(7, 0, Map.of("paid", open), false)));
    }

    @Override
    public MonitorStatus briefStatus() {
      return with(List.of());
    }

    private MonitorStatus with(List<MonitorStatus.Wait> waits) {
      return new MonitorStatus(true, 0, 0, 0, open, false, waits, Map.of(), null);
    }

    @Override
    public void receive(Address from, byte[] packet) {}

    @Override
    public long step(long atMs) {
      return atMs;
    }

    @Override
    public long workDone() {
      return 0;
    }

    @Override
    public Map<Integer, String> spoiled() {
      return Map.of();
    }
  }

  @Test
  void aQuickCountIsAlwaysFresh() {
    monitor.countMs = 5;
    paced.of(monitor);
    monitor.open = 1001;
    assertThat(waiting(paced.of(monitor))).isEqualTo(1001);
  }

  @Test
  void slowCountsTakeATwentiethOfTheTimeHoweverOftenTheyAreAskedFor() {
    monitor.countMs = 500;
    for (; nowMs < 100_000; nowMs += 100) {
      monitor.open++;
      MonitorStatus status = paced.of(monitor);
      assertThat(status.openInstances()).isEqualTo(monitor.open);
      assertThat(waiting(status)).isBetween(monitor.open - 100, monitor.open);
    }
    assertThat(monitor.countedMs).isEqualTo(5000);
  }

  @Test
  void aSlowCountIsNotToldOnceItsInstancesHaveEnded() {
    monitor.countMs = 500;
    paced.of(monitor);
    monitor.open = 3;
    assertThat(waiting(paced.of(monitor))).isEqualTo(3);
  }

  @Test
  void aCountThatSpannedAPauseIsToldForHalfAMinute() {
    monitor.countMs = 60_000;
    paced.of(monitor);
    monitor.open = 1001;
    nowMs += 30_000;
    assertThat(waiting(paced.of(monitor))).isEqualTo(1001);
  }

  @Test
  void theNextMonitorIsCountedAnew() {
    monitor.countMs = 500;
    paced.of(monitor);
    var next = new Behind();
    next.open = 1001;
    assertThat(waiting(paced.of(next))).isEqualTo(1001);
  }

  private static long waiting(MonitorStatus status) {
    return status.waits().getFirst().instances().getOrDefault("paid", 0L);
  }
}

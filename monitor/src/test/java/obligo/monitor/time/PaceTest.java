package obligo.monitor.time;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.monitor.time.Pace.Leg;
import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace(100, 100);

  @Test
  void aDeadlineCountsFromTheEndOfTheEpochThatTheNewsIsAbout() {
    end(7, 1_000);

    assertThat(pace.deadlineMs(Leg.RECORD, 7)).isEqualTo(1_350);
    assertThat(pace.deadlineMs(Leg.RECORD, 5)).isEqualTo(1_150);
  }

  @Test
  void aSlowDiskBuysHardlyAnyTime() {
    end(7, 1_000);
    end(8, 1_160);

    assertThat(pace.deadlineMs(Leg.RECORD, 8)).isEqualTo(1_455);
  }

  @Test
  void nothingWaitsAtANodeThatHasSeenNoEpochEnd() {
    pace.tick(1_000);

    assertThat(pace.deadlineMs(Leg.RECORD, 0)).isEqualTo(pace.soonMs());
  }

  private void end(long epoch, long atMs) {
    pace.tick(atMs);
    pace.beat(epoch);
  }
}

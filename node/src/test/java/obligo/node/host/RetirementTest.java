package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import obligo.model.Position;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;

class RetirementTest {
  private final Retirement retirement = new Retirement(Settings.DEFAULT, 100);

  @Test
  void everyBatchGivesTheLedgerTenMoreMinutes() {
    assertThat(isDue(true, 0, 0)).isFalse();
    assertThat(isDue(true, 1, 9)).isFalse();
    assertThat(isDue(true, 1, 18)).isFalse();
    assertThat(isDue(true, 1, 19)).isTrue();
  }

  @Test
  void silenceBeforeTheRetirementOrDuringAnOutageCountsForNothing() {
    assertThat(isDue(true, 0, 0)).isFalse();
    assertThat(isDue(false, 0, 20)).isFalse();
    assertThat(isDue(false, 0, 40)).isFalse();
    assertThat(isDue(true, 0, 60)).isFalse();
    assertThat(isDue(true, 0, 70)).isTrue();
  }

  private boolean isDue(boolean silenceCounts, int savedEvents, int minute) {
    return retirement.isDue(
        silenceCounts, new Position(7, savedEvents), Duration.ofMinutes(minute).toNanos());
  }
}

package obligo.cli.trace;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDateTime;
import org.junit.jupiter.api.Test;

/** A log is rotated a little late, or has its records a little out of order. */
class NamedPeriodTest {
  private static final LocalDateTime TEN = LocalDateTime.of(2030, 1, 31, 10, 0);

  @Test
  void aFileOfJustOverAnHourDoesNotShowThatTheLogIsRotatedEveryTwo() {
    var ten = new NamedPeriod(TEN, HOURS);
    var twelve = new NamedPeriod(TEN.plusHours(2), HOURS);

    assertThat(ten.isJustBefore(twelve, Duration.ofMinutes(65))).isFalse();
    assertThat(ten.isJustBefore(twelve, Duration.ofMinutes(110))).isTrue();
  }

  @Test
  void aMissingFileMayLeaveAHoleOfJustUnderItsPeriod() {
    assertThat(new NamedPeriod(TEN, HOURS).shortest()).isLessThan(Duration.ofMinutes(55));
    assertThat(new NamedPeriod(TEN.truncatedTo(DAYS), DAYS).shortest())
        .as("on the day when the clocks go forward")
        .isLessThan(Duration.ofHours(23).minusMinutes(5));
  }
}

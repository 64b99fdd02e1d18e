package obligo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TypedTimeTest {
  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2030-01-31T15:30:10.5+01:00[Europe/Berlin]");

  @ParameterizedTest
  @CsvSource({
    "14:00, 2030-01-31T13:00:00Z",
    "9:05:30, 2030-01-31T08:05:30Z",
    "2029-07-01, 2029-06-30T22:00:00Z",
    "2029-07-01 14:00, 2029-07-01T12:00:00Z",
    "2029-07-01T14:00Z, 2029-07-01T14:00:00Z",
    "2029-07-01T14:00-05:00, 2029-07-01T19:00:00Z",
    "15m, 2030-01-31T14:15:10.500Z"
  })
  void whatIsLeftOutIsTodaysAndLocal(String text, Instant time) {
    assertThat(TypedTime.parse("--since", text, NOW)).isEqualTo(time);
  }

  @ParameterizedTest
  @CsvSource({
    "14:00, 16:00, 2030-01-31T13:00:00Z, 2030-01-31T15:00:00Z",
    "23:00, 23:30, 2030-01-30T22:00:00Z, 2030-01-30T22:30:00Z",
    "23:00, 0:05, 2030-01-30T22:00:00Z, 2030-01-30T23:05:00Z",
    "23:00, 15m, 2030-01-30T22:00:00Z, 2030-01-31T14:15:10.500Z"
  })
  void aPeriodThatWouldBeginLaterTodayBeganYesterday(
      String since, String until, Instant start, Instant end) {
    assertThat(TypedTime.start("--since", since, NOW)).isEqualTo(start);
    assertThat(TypedTime.end("--until", until, since, NOW)).isEqualTo(end);
  }

  @Test
  void anythingElseIsRefusedWithExamples() {
    assertThatThrownBy(() -> TypedTime.parse("--since", "2pm", NOW))
        .hasMessageContainingAll("--since", "14:00", "2pm");
  }
}

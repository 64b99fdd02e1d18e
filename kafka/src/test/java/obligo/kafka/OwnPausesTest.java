package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnPausesTest {
  @ParameterizedTest(name = "a pause of {0} s, {1} s ago: {2}")
  @CsvSource({"9, 0, true", "9, 2, true", "9, 8, false", "2, 0, false", "55, 0, false"})
  void onlyAPauseThatHasJustEndedExplainsATimeout(int length, int ago, boolean explains) {
    var pauses = new OwnPauses();
    pauses.tick(second(0));
    for (int each = 0; each < ago; each++) {
      pauses.tick(second(length + each));
    }
    assertThat(pauses.explainATimeout(second(length + ago), 25_000)).isEqualTo(explains);
  }

  @ParameterizedTest(name = "two pauses of 20 s, {0} s apart: {1}")
  @CsvSource({"5, false", "20, true"})
  void pausesThatLeaveNoTimeForARequestAddUp(int apart, boolean explains) {
    var pauses = new OwnPauses();
    pauses.tick(second(0));
    for (int each = 0; each <= apart; each++) {
      pauses.tick(second(20 + each));
    }
    assertThat(pauses.explainATimeout(second(40 + apart), 25_000)).isEqualTo(explains);
  }

  private static Moment second(int number) {
    return new Moment(1000L * number, 1000L * number);
  }
}

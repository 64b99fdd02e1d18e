package obligo.engine;

import static obligo.engine.session.Turns.FULL_ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordTimerTest {
  private final RecordTimer timer = new RecordTimer();

  @BeforeEach
  void saveAnEpoch() {
    timer.noteNews(timer.follow(1, 0), 0);
  }

  @Test
  void aRecordWaitsForCompanyUntilItIsFull() {
    timer.noteMatches(FULL_ROWS - 1, 0, 5);
    assertThat(timer.dueMs()).isEqualTo(250);

    timer.noteMatches(FULL_ROWS, 0, 6);

    assertThat(timer.dueMs()).isEqualTo(6);
  }

  @Test
  void fullRecordsKeepTheirDistance() {
    timer.noteMatches(FULL_ROWS, 0, 5);
    timer.noteWritten(5);

    timer.noteNews(0, 6);
    timer.noteMatches(2 * FULL_ROWS, 0, 6);

    assertThat(timer.dueMs()).isEqualTo(35);
  }

  @Test
  void aLogThatIsBehindGetsNoRecordEarly() {
    timer.noteMatches(FULL_ROWS, 1_000, 5);

    assertThat(timer.dueMs()).isEqualTo(250);
  }
}

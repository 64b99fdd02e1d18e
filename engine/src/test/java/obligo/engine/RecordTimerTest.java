package obligo.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordTimerTest {
  private final RecordTimer timer = new RecordTimer(100);

  @Test
  void aSlowSaveIsTakenOffTheWait() {
    var _ = timer.follow(10, 1_000);
    timer.noteNews(timer.follow(11, 1_280), 1_280);

    assertThat(timer.dueMs()).isBetween(1_350L, 1_370L);
  }

  @Test
  void newsThatHasJustMissedARecordWaitsForMoreAndOlderNewsDoesNot() {
    var _ = timer.follow(10, 1_000);
    timer.noteNews(7, 1_070);
    assertThat(timer.dueMs()).isEqualTo(1_120);

    timer.noteNews(5, 1_070);
    assertThat(timer.dueMs()).isEqualTo(1_080);
  }

  @Test
  void theEpochAfterAPauseOfTheLedgerIsYoung() {
    var _ = timer.follow(10, 1_000);
    timer.noteNews(timer.follow(11, 5_000), 5_000);

    assertThat(timer.dueMs()).isEqualTo(5_265);
  }
}

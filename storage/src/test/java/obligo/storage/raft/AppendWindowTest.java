package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendWindowTest {
  private static final long MS = 1_000_000;
  private static final long MIB = 1 << 20;

  private final AppendWindow window = new AppendWindow(0);

  @ParameterizedTest
  @CsvSource({"1, 2, 1", "1, 300, 1", "40, 42, 8", "40, 60, 3", "40, 190, 1", "300, 301, 8"})
  void onlyAFollowerThatIsFarAndQuickGetsSeveral(long distanceMs, long appendMs, int size) {
    window.noteProbe(distanceMs * MS);
    window.noteSaved(appendMs * MS, 1000);

    assertThat(window.size()).isEqualTo(size);
  }

  @Test
  void loadIsNotTakenForDistance() {
    window.noteProbe(MS);
    window.noteProbe(200 * MS);
    window.noteSaved(201 * MS, 1000);

    assertThat(window.size()).isOne();
  }

  @Test
  void oneGoesAtATimeUntilTheFollowerHasSavedSomeAndAfterTrouble() {
    window.noteProbe(40 * MS);
    assertThat(window.size()).isOne();
    window.noteSaved(41 * MS, 1000);
    window.noteTrouble();

    assertThat(window.size()).isOne();
  }

  @Test
  void theRestOfALongCommandDoesNotWaitForTheReplyToItsFirstPiece() {
    assertThat(window.roomAfter(1, MIB / 4)).isZero();
    window.noteSaved(100 * MS, 1000);

    assertThat(window.roomAfter(1, 1000)).isZero();
    assertThat(window.roomAfter(1, MIB / 4)).isEqualTo(3 * MIB / 4);
    assertThat(window.roomAfter(AppendWindow.MOST_APPENDS, MIB / 4)).isZero();
  }

  @Test
  void aSlowFollowerStillGetsOneLargeAppendAtATime() {
    window.noteProbe(40 * MS);
    window.noteSaved(1500 * MS, MIB);

    assertThat(window.roomAfter(1, MIB / 2)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, 3", "500, 2", "8000, 1"})
  void aBacklogHasNoMoreOnItsWayThanIsSavedInASecond(long msForAMib, long mib) {
    window.noteSaved(msForAMib * MS, MIB);
    assertThat(window.roomAfter(0, 0)).isEqualTo(mib * MIB);

    window.noteTrouble();
    assertThat(window.roomAfter(0, 0)).isEqualTo(MIB);
  }

  @Test
  void probesGetRare() {
    assertThat(LongStream.range(0, 36_000).filter(tenth -> window.takeProbe(tenth * 100 * MS)))
        .hasSizeBetween(10, 15);
  }
}

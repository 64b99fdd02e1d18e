package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.storage.raft.LeaderStrain.Signs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderStrainTest {
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final int ROUNDS_A_SECOND = 5;
  private static final int NEVER = -1;

  private final LeaderStrain strain = new LeaderStrain(Duration.ofMillis(600), 0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "1, 0, 6, 9",
    "0, 700, 6, 9",
    "1, 700, 3, -1",
    "0, 500, 25, -1",
    "59000, 0, 1, -1",
    "61000, 0, 1, 9"
  })
  void itMustBeBehindForLongAndEitherStarvedOrHung(
      int inStepMs, int uncommittedMs, int slowdown, int second) {
    assertThat(secondInWhichItGivesUp(_ -> leading(inStepMs, uncommittedMs, slowdown)))
        .isEqualTo(second);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 1, true, true",
    "11, 3, true, false",
    "12, 3, true, true",
    "12, 3, false, false",
    "99, 4, true, false"
  })
  void anHeirMustHaveRoomBeFarLessStarvedAndKeepUpWithItsOwnLeads(
      int own, int ofHeir, boolean keepsUp, boolean relieves) {
    assertThat(strain.couldRelieve(new Pulse(ofHeir, keepsUp, true, 0), own)).isEqualTo(relieves);
  }

  @Test
  void aStarvedLeaderThatOftenRestsKeepsTheLead() {
    assertThat(secondInWhichItGivesUp(round -> leading(round % 3, 0, 25))).isEqualTo(NEVER);
  }

  @Test
  void oneThatSeldomRestsDoesNot() {
    assertThat(secondInWhichItGivesUp(round -> leading(round % 10, 0, 25))).isBetween(10, 20);
  }

  @Test
  void aPauseOfTheWholeProcessIsNoHang() {
    nowNanos += Duration.ofHours(1).toNanos();

    assertThat(strain.review(leading(3_600_000, 0, 1), nowNanos)).isFalse();
  }

  @Test
  void itsRestDoublesUntilItHasKeptALeadForLong() {
    assertThat(IntStream.range(0, 6).map(_ -> minutesOfRest())).containsExactly(1, 2, 4, 8, 16, 16);

    nowNanos += Duration.ofMinutes(16).toNanos();

    assertThat(minutesOfRest()).isOne();
  }

  @Test
  void thatItWasStarvedIsRememberedLongAfterItsRest() {
    strain.noteHandedOver(0);
    assertThat(strain.wasStarvedLately(0)).isFalse();

    long laterNanos = Duration.ofHours(1).toNanos();
    strain.noteRelieved(laterNanos);
    assertThat(strain.wasStarvedLately(laterNanos + Duration.ofMinutes(16).toNanos())).isTrue();
    assertThat(strain.wasStarvedLately(laterNanos + Duration.ofMinutes(17).toNanos())).isFalse();
  }

  @Test
  void aHostHangsOnAfterItsLeadHasGone() {
    assertThat(strain.review(new Signs(false, Duration.ofHours(1), Duration.ZERO, 1), 0)).isFalse();
    assertThat(strain.isHung()).isTrue();

    boolean _ = strain.review(new Signs(false, Duration.ZERO, Duration.ZERO, 1), 0);
    assertThat(strain.isHung()).isFalse();
  }

  private int minutesOfRest() {
    strain.noteHandedOver(nowNanos);
    int minutes = 0;
    for (; strain.isResting(nowNanos); minutes++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
    }
    return minutes;
  }

  private int secondInWhichItGivesUp(IntFunction<Signs> byRound) {
    for (int round = 1; round < 600 * ROUNDS_A_SECOND; round++) {
      nowNanos += ROUND.toNanos();
      if (strain.review(byRound.apply(round), nowNanos)) {
        return round / ROUNDS_A_SECOND;
      }
    }
    return NEVER;
  }

  private static Signs leading(int inStepMs, int uncommittedMs, int slowdown) {
    return new Signs(true, Duration.ofMillis(inStepMs), Duration.ofMillis(uncommittedMs), slowdown);
  }
}

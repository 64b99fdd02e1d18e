package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import obligo.golden.KnownBug;
import obligo.storage.ReplicaStatus;
import obligo.storage.ReplicaStatus.Phase;
import org.junit.jupiter.api.Test;

/** The partition logs one verdict a second, so each verdict's number is its time. */
class LogGrowthTest {
  private static final ReplicaStatus LEADING = status(Phase.LEADING, OptionalInt.of(0));
  private static final ReplicaStatus FOLLOWING = status(Phase.FOLLOWING, OptionalInt.of(1));
  private static final ReplicaStatus CUT_OFF = status(Phase.FOLLOWING, OptionalInt.empty());

  private final LogGrowth growth = new LogGrowth();

  @Test
  void whatWasLoggedDuringAPauseIsNotDatedByTheResume() {
    keepUp(LEADING, 100, 120);
    growth.note(LEADING, 120, 170_000);

    catchUpAndLead();
  }

  @Test
  void norIsWhatWasLoggedDuringACut() {
    keepUp(FOLLOWING, 100, 120);
    for (long second = 121; second <= 170; second++) {
      growth.note(CUT_OFF, 120, 1000 * second);
    }

    catchUpAndLead();
  }

  @Test
  void aFollowerDatesVerdictsAgainOnceItHasHadTimeToCatchUp() {
    keepUp(FOLLOWING, 100, 120);
    keepUp(FOLLOWING, 130, 160);

    assertThat(growth.notLoggedBeforeMs(155)).contains(156_000L);
  }

  @Test
  void aVerdictIsDatedToWithinTwoSeconds() {
    keepUp(LEADING, 100, 120);

    assertThat(growth.notLoggedBeforeMs(118).orElseThrow()).isGreaterThanOrEqualTo(116_000);
  }

  @Test
  void soIsOneOfYesterday() {
    keepUp(LEADING, 100, 200_000);

    assertThat(growth.notLoggedBeforeMs(110_004)).contains(110_005_000L);
    assertThat(growth.firstLoggedSince(110_005_000)).isEqualTo(110_004);
    assertThat(growth.notLoggedBeforeMs(1000)).as("of the day before").isEmpty();
  }

  @Test
  @KnownBug(value = "K61-rest", fails = "its time")
  void soIsOneFromBeforeARestart() {
    keepUp(LEADING, 100, 120);

    assertThat(growth.notLoggedBeforeMs(90)).as("its time").isPresent();
  }

  @Test
  void aClockThatIsSetBackLeavesEarlierVerdictsTheirTimes() {
    keepUp(LEADING, 100, 120);
    for (long end = 121; end < 200; end++) {
      growth.note(LEADING, end, 1000 * (end - 60));
    }

    assertThat(growth.notLoggedBeforeMs(110)).contains(111_000L);
    assertThat(growth.firstLoggedSince(111_000)).isEqualTo(110);
  }

  private void catchUpAndLead() {
    growth.note(FOLLOWING, 140, 171_000);
    growth.note(FOLLOWING, 160, 172_000);
    keepUp(LEADING, 173, 200);

    for (long verdict = 100; verdict < 200; verdict++) {
      assertThat(growth.notLoggedBeforeMs(verdict).orElseThrow())
          .isLessThanOrEqualTo(1000 * (verdict + 1));
    }
    assertThat(growth.firstLoggedSince(160_000)).isEqualTo(173);
  }

  private void keepUp(ReplicaStatus status, long fromSecond, long toSecond) {
    for (long second = fromSecond; second <= toSecond; second++) {
      growth.note(status, second, 1000 * second);
    }
  }

  private static ReplicaStatus status(Phase phase, OptionalInt leader) {
    return new ReplicaStatus(phase, 1, leader, 0);
  }
}

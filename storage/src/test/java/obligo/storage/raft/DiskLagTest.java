package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskLagTest {
  private static final int ROUND_MS = 200;
  private static final int EPOCH_MS = 100;
  private static final int TURNS_SLOW_MS = 10_037;
  private static final int NEVER = -1;

  /** A disk that syncs all that it has been given, one sync at a time. */
  private static final class Disk {
    private final int slowMs;
    private final int slowUntilMs;
    private long saved = -1;
    private long saving = -1;
    private long beganMs;
    private long endsMs;

    Disk(int slowMs, int slowForMs) {
      this.slowMs = slowMs;
      this.slowUntilMs = TURNS_SLOW_MS + slowForMs;
    }

    void tick(long nowMs, SaveRace race, long leaderFlushed) {
      if (saving > saved && nowMs >= endsMs) {
        saved = saving;
        race.noteSaved(saved, nanos(beganMs), leaderFlushed, nanos(nowMs));
      }
      if (saving == saved && nowMs / EPOCH_MS > saved) {
        saving = nowMs / EPOCH_MS;
        beganMs = nowMs;
        endsMs = nowMs + (nowMs >= TURNS_SLOW_MS && nowMs < slowUntilMs ? slowMs : 5);
        race.noteSent(nanos(nowMs));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 45, 45", "2500, 5, 45", "2500, 200, 200", "99000, 5, 5"})
  void aLeaderThatIsFarSlowerThanBothFollowersIsFoundInAboutTwoSeconds(
      int leaderMs, int oneMs, int otherMs) {
    assertThat(foundAfterMs(leaderMs, oneMs, otherMs, 100_000)).isBetween(1_200, 2_100);
  }

  @Test
  void oneThatIsALittleSlowMustStaySoForLonger() {
    assertThat(foundAfterMs(500, 45, 45, 100_000)).isBetween(2_000, 3_000);
    assertThat(foundAfterMs(130, 5, 5, 2_000)).isEqualTo(NEVER);
    assertThat(foundAfterMs(130, 5, 5, 100_000)).isBetween(3_000, 10_000);
  }

  @ParameterizedTest
  @CsvSource({
    "40, 5, 5, 100000",
    "1300, 5, 5, 100",
    "500, 500, 500, 100000",
    "600, 470, 390, 100000",
    "2500, 2400, 2300, 100000",
    "2500, 5, 2400, 100000",
    "2500, 5, 99000, 100000"
  })
  void noOtherIs(int leaderMs, int oneMs, int otherMs, int slowForMs) {
    assertThat(foundAfterMs(leaderMs, oneMs, otherMs, slowForMs)).isEqualTo(NEVER);
  }

  private static int foundAfterMs(int leaderMs, int oneMs, int otherMs, int slowForMs) {
    var lag = new DiskLag(Duration.ofMillis(ROUND_MS));
    var leader = new Disk(leaderMs, slowForMs);
    List<Disk> followers = Stream.of(oneMs, otherMs).map(ms -> new Disk(ms, slowForMs)).toList();
    List<SaveRace> races = List.of(new SaveRace(), new SaveRace());
    var unused = new SaveRace();
    for (int ms = 0; ms < 60_000; ms++) {
      leader.tick(ms, unused, leader.saved);
      for (int each = 0; each < followers.size(); each++) {
        followers.get(each).tick(ms, races.get(each), leader.saved);
      }
      long now = nanos(ms);
      if (ms % ROUND_MS == 71
          && lag.review(races.stream().map(race -> race.at(leader.saved, now)).toList())) {
        return ms - TURNS_SLOW_MS;
      }
    }
    return NEVER;
  }

  private static long nanos(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}

package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkPatienceTest {
  private static final int NEVER = -1;

  private final LinkPatience patience = new LinkPatience(Duration.ofMillis(600), 0);
  private long nowNanos;

  @Test
  void silencesAddUpToTwentySeconds() {
    assertThat(secondInWhichItRunsOut(0, 4, 0)).isEqualTo(20);
  }

  @Test
  void itBacksNoCandidateWhileItWaitsItself() {
    assertThat(patience.bearsWith(0, nowNanos)).isFalse();
    pass(5);
    assertThat(patience.runsOut(0, nowNanos, nowNanos)).isFalse();
    assertThat(patience.bearsWith(0, nowNanos)).isTrue();

    assertThat(secondInWhichItRunsOut(0, 4, 0)).isEqualTo(15);
    assertThat(patience.bearsWith(0, nowNanos)).isFalse();
  }

  @Test
  void burstsWithTimeBetweenThemDoNot() {
    assertThat(secondInWhichItRunsOut(0, 15, 15)).isEqualTo(NEVER);
  }

  @Test
  void whereTheNextLeaderIsLateTooNobodyIsBlamedAgain() {
    assertThat(secondInWhichItRunsOut(0, 4, 0)).isEqualTo(20);
    pass(5);

    assertThat(IntStream.of(1, 0, 2).map(seat -> secondInWhichItRunsOut(seat, 4, 0)))
        .containsOnly(NEVER);
    assertThat(patience.bearsWith(0, nowNanos)).isTrue();

    pass(20);
    assertThat(secondInWhichItRunsOut(1, 4, 0)).isEqualTo(20);
  }

  @Test
  void theSameLeaderGetsNoNewPatienceByBeingElectedAgain() {
    assertThat(secondInWhichItRunsOut(0, 4, 0)).isEqualTo(20);
    pass(2);

    assertThat(secondInWhichItRunsOut(0, 4, 0)).isEqualTo(2);
  }

  @Test
  void seatZeroRestsTwiceAsLongEachTimeThatItsLinkIsStillTooSlow() {
    assertThat(IntStream.range(0, 6).map(_ -> minutesOfRestAfterBlaming(0)))
        .containsExactly(1, 2, 4, 8, 16, 16);
    assertThat(minutesOfRestAfterBlaming(1)).isZero();
  }

  private int minutesOfRestAfterBlaming(int leader) {
    assertThat(secondInWhichItRunsOut(leader, 4, 0)).isEqualTo(20);
    int minutes = 0;
    for (; patience.doesSeatZeroRest(nowNanos); minutes++) {
      pass(60);
    }
    return minutes;
  }

  private int secondInWhichItRunsOut(int leader, int silentSeconds, int calmSeconds) {
    for (int second = 1; second < 3_600; second++) {
      pass(1);
      int silence = (second - 1) % (silentSeconds + calmSeconds) + 1;
      if (silence <= silentSeconds
          && patience.runsOut(leader, TimeUnit.SECONDS.toNanos(silence), nowNanos)) {
        return second;
      }
    }
    return NEVER;
  }

  private void pass(int seconds) {
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
  }
}

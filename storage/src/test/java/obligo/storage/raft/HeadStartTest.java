package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import obligo.storage.ReplicaStatus.Phase;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** As seat 1 sees it, with the usual election timeout. */
class HeadStartTest {
  private static final TermIndex LAST = TermIndex.valueOf(2, 50);
  private static final TermIndex EARLIER = TermIndex.valueOf(2, 49);

  private final RecoveryBarrier barrier = new RecoveryBarrier(List.of(0, 2));
  private final HeadStart headStart = new HeadStart(barrier, Duration.ofMillis(600));

  @Test
  void itIsCountedFromTheOpeningOfTheBarrierAndEnds() {
    barrier.heard(0, at(LAST));
    var _ = headStart.holdsBack(LAST, seconds(0));
    barrier.heard(2, at(LAST));

    assertThat(headStart.holdsBack(LAST, seconds(20))).isTrue();
    assertThat(headStart.holdsBack(LAST, seconds(25))).isTrue();
    assertThat(headStart.holdsBack(LAST, seconds(27))).isFalse();
  }

  @Test
  void aFailoverJustAfterAStartDoesNotWait() {
    barrier.heard(0, at(LAST));
    barrier.heard(2, at(LAST));
    assertThat(headStart.holdsBack(LAST, seconds(0))).isTrue();

    headStart.end();

    assertThat(headStart.holdsBack(LAST, seconds(1))).isFalse();
  }

  @Test
  void nobodyWaitsForASeatThatIsBehindIt() {
    barrier.heard(0, at(EARLIER));
    barrier.heard(2, at(EARLIER));

    assertThat(headStart.holdsBack(LAST, seconds(0))).isFalse();
  }

  @Test
  void norForOneThatHasBeenGivenUp() {
    barrier.heard(0, Standing.NOTHING);
    barrier.heard(2, at(TermIndex.INITIAL_VALUE));

    assertThat(headStart.holdsBack(TermIndex.INITIAL_VALUE, seconds(0))).isFalse();
  }

  @Test
  void seatZeroDoesNotWaitForItself() {
    var own = new RecoveryBarrier(List.of(1, 2));
    own.heard(1, at(LAST));
    own.heard(2, at(LAST));

    assertThat(new HeadStart(own, Duration.ofMillis(600)).holdsBack(LAST, seconds(0))).isFalse();
  }

  private static Standing at(TermIndex last) {
    return new Standing(last.getTerm(), last, Phase.AT_GATE, -1, true);
  }

  private static long seconds(int seconds) {
    return Duration.ofSeconds(seconds).toNanos();
  }
}

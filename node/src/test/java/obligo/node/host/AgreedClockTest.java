package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgreedClockTest {
  private long elapsedMs;
  private long ownMs;

  @ParameterizedTest
  @CsvSource({
    "9000, 1000, 1001, 1003, true",
    "1000, 9000, 1000, 1000, false",
    "100, 1000, 9000, 998, true",
    "9000, 1000, down, 1002, true",
    "1000, 9000, down, 1000, true"
  })
  void itGivesTheTimeThatMostHaveReached(
      long own, String one, String other, long agreed, boolean complains) {
    ownMs = own;
    AgreedClock clock = among(one, other);
    assertThat(clock.isChecked()).isTrue();
    assertThat(clock.nowMs()).isEqualTo(agreed);
    assertThat(clock.complaint().isPresent()).isEqualTo(complains);
  }

  @ParameterizedTest
  @CsvSource({"1000", "9000"})
  void aMachineWithManyPeersHasOneVote(String wrong) {
    ownMs = 5000;
    AgreedClock clock = among(wrong, wrong, wrong, "5000");
    clock.tend();
    assertThat(clock.nowMs()).isEqualTo(5000);
    assertThat(clock.laterMs()).isEqualTo(5000);
    assertThat(clock.complaint()).isEmpty();
  }

  @Test
  void onOneMachineEachProcessHasAVote() {
    ownMs = 100;
    AgreedClock clock = among(_ -> "local", "1000", "9000");
    clock.tend();
    assertThat(clock.nowMs()).isEqualTo(998);
  }

  @Test
  void aLeapBetweenTwoReadingsIsNotFollowed() {
    ownMs = 1000;
    AgreedClock clock = among("1000", "1000");
    clock.tend();
    elapsedMs += 500;
    ownMs += 3_600_000;
    assertThat(clock.nowMs()).isEqualTo(1502);
  }

  @Test
  void aClockThatNobodyConfirmsIsNotChecked() {
    assertThat(among("down", "down").isChecked()).isFalse();
  }

  @Test
  void ofTwoClocksTheLaterDatesACopy() {
    ownMs = 1000;
    AgreedClock clock = among("9000", "down");
    clock.tend();
    assertThat(clock.laterMs()).isEqualTo(9000);
  }

  /** Each peer is named after its time, and those of one name are on one machine. */
  private AgreedClock among(String... peers) {
    return among(machine -> machine, peers);
  }

  private AgreedClock among(UnaryOperator<String> machineOf, String... peers) {
    return new AgreedClock(
        "own",
        List.of(peers),
        machineOf,
        peer ->
            peer.equals("down")
                ? CompletableFuture.failedFuture(new IOException(peer))
                : CompletableFuture.completedFuture(Long.valueOf(peer)),
        () -> elapsedMs,
        () -> ownMs);
  }
}

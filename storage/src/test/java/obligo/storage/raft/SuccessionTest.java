package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.storage.ControlLog;
import obligo.storage.Group;
import obligo.storage.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessionTest {
  private final Settings settings = Settings.defaults("b", Path.of("unused"));
  private final Succession succession = successionOf(0);

  @Test
  void standInsThatHaveWaitedForRoomHandBackOneAfterAnother() {
    long[] waitsMs =
        IntStream.range(0, 8).mapToLong(this::waitMsOnceThereIsRoom).sorted().toArray();

    assertThat(IntStream.range(1, 8).mapToLong(each -> waitsMs[each] - waitsMs[each - 1]))
        .allMatch(gapMs -> gapMs >= 400);
    assertThat(waitsMs[7]).isLessThan(5_000);
  }

  @Test
  void theLeadsOfALargeClusterGoBackTenASecond() {
    assertThat(IntStream.of(0, 40, 400, ControlLog.GROUP).mapToLong(this::waitMsOnceAllIsWell))
        .containsExactly(0L, 4_000L, 40_000L, 0L);
  }

  @Test
  void noneGoesBackToAProcessThatDoesNotKeepUpUnlessItsStandInIsBehindToo() {
    var heir = new Pulse(1, false, true, 0);
    long hour = Duration.ofHours(1).toNanos();

    assertThat(succession.isWorthHandingBack(heir, new Succession.StandIn(hour, 3, false, false)))
        .isFalse();
    assertThat(succession.isWorthHandingBack(heir, new Succession.StandIn(hour, 3, false, true)))
        .isTrue();
  }

  @Test
  void oneThatHasNotHadToWaitHandsBackAtOnce() {
    assertThat(successionOf(3).hasItsTurn(true, System.nanoTime())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "4, false, false",
    "5, false, true",
    "5, true, false",
    "59, true, false",
    "61, true, true"
  })
  void aStandInThatIsCatchingUpKeepsTheLeadForAMinuteAtMost(
      int ledSeconds, boolean isCatchingUp, boolean handsBack) {
    assertThat(succession.isTimeToHandBack(Duration.ofSeconds(ledSeconds).toNanos(), isCatchingUp))
        .isEqualTo(handsBack);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 3, 1, true, true",
    "59, 5, 5, false, false",
    "61, 5, 5, false, true",
    "61, 11, 5, false, false",
    "61, 5, 5, true, false",
    "61, 5, 20, true, true"
  })
  void onFullMachinesAStandInThatKeepsUpHandsBackToItsLikeAfterAMinute(
      int ledSeconds, int ofSeatZero, int ofTheStandIn, boolean isCatchingUp, boolean handsBack) {
    var standIn =
        new Succession.StandIn(
            Duration.ofSeconds(ledSeconds).toNanos(), ofTheStandIn, isCatchingUp, false);

    assertThat(succession.isWorthHandingBack(new Pulse(ofSeatZero, true, true, 0), standIn))
        .isEqualTo(handsBack);
  }

  private long waitMsOnceThereIsRoom(int participant) {
    Succession own = successionOf(participant);
    assertThat(own.hasItsTurn(false, 0)).isFalse();
    return waitMs(own);
  }

  private long waitMsOnceAllIsWell(int participant) {
    Succession own = successionOf(participant);
    own.putOffHandingBack(0, 0);
    return waitMs(own);
  }

  private static long waitMs(Succession own) {
    return LongStream.range(0, 60_000)
        .filter(ms -> own.hasItsTurn(true, Duration.ofMillis(ms).toNanos()))
        .findFirst()
        .orElseThrow();
  }

  private Succession successionOf(int participant) {
    return new Succession(
        new Peers(
            new Group(participant, List.of("a", "b", "c")),
            settings,
            (_, _, _) -> new CompletableFuture<>()),
        settings.electionTimeout());
  }
}

package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class StallTest {
  private final Stall stall = new Stall(0);

  @Test
  void anEntryThatIsSlowToApplyIsNoStall() {
    assertThat(afterTenLooks(time -> OptionalLong.of(time / 10))).isZero();
  }

  @Test
  void butOneThatIsNeverFinishedBecomesOne() {
    for (long time = 1_000; time < 60_000; time += 1_000) {
      assertThat(spinningAt(time)).isZero();
    }

    assertThat(spinningAt(70_000)).isGreaterThan(Duration.ofSeconds(3).toNanos());
  }

  /** Its work is then not reported. A leader has three seconds of patience. */
  @Test
  void onceAFollowerHasAppliedItThatIsWithinTheFiveSecondsOfAFailover() {
    assertThat(spinningAt(1_000)).isZero();

    assertThat(stall.review(true, 0, OptionalLong::empty, Duration.ofSeconds(5).toNanos()))
        .isGreaterThan(Duration.ofSeconds(3).toNanos());
  }

  @Test
  void anEntryThatWaitsForAHungDiskIsOne() {
    assertThat(afterTenLooks(time -> OptionalLong.of(Math.min(time, 200)))).isEqualTo(800);
  }

  @Test
  void soAreCommandsThatAreNotCommitted() {
    assertThat(afterTenLooks(_ -> OptionalLong.empty())).isEqualTo(1000);
  }

  @Test
  void itEndsWhenAnEntryIsAppliedOrNoCommandWaits() {
    assertThat(stall.review(true, 1, OptionalLong::empty, 100)).isZero();
    assertThat(stall.review(true, 1, OptionalLong::empty, 200)).isEqualTo(100);
    assertThat(stall.review(false, 1, OptionalLong::empty, 300)).isZero();
  }

  private long spinningAt(long timeMs) {
    long nanos = Duration.ofMillis(timeMs).toNanos();
    return stall.review(true, 0, () -> OptionalLong.of(nanos), nanos);
  }

  /** Commands wait throughout, and no entry is finished. */
  private long afterTenLooks(LongFunction<OptionalLong> cpuAt) {
    long length = 0;
    for (long time = 100; time <= 1000; time += 100) {
      OptionalLong cpu = cpuAt.apply(time);
      length = stall.review(true, 0, () -> cpu, time);
    }
    return length;
  }
}

package obligo.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long MS = 1_000_000;

  private final Pace pace = new Pace();

  @Test
  void itFollowsAThreadThatIsStarvedAndThenRecovers() {
    apply(2_000, 4_000, MS);
    assertThat(pace.bytesASecond()).isBetween(3_900_000L, 4_000_000L);

    apply(100, 4_000, 20 * MS);
    assertThat(pace.bytesASecond()).isBetween(200_000L, 300_000L);

    apply(500, 4_000, MS);
    assertThat(pace.bytesASecond()).isGreaterThan(2_000_000);
  }

  @Test
  void aPauseInTheMiddleOfACommandDoesNotShutTheLog() {
    apply(1, 100, 60_000 * MS);

    assertThat(pace.bytesASecond()).isEqualTo(Pace.LEAST_BYTES);
  }

  private void apply(int commands, int bytes, long nanos) {
    for (int left = commands; left > 0; left--) {
      pace.note(bytes, nanos);
    }
  }
}

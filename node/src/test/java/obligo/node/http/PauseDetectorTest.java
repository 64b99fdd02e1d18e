package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private final PauseDetector detector = new PauseDetector();

  @Test
  void aRequestIsFreshOnlyIfNeitherItNorTheProcessHasJustWaited() {
    LongStream.range(100, 200).forEach(tick -> detector.tick(tick * 100));
    assertThat(detector.mayBeStale(19_990, 20_000)).isFalse();
    assertThat(detector.mayBeStale(19_000, 20_000)).isTrue();
    assertThat(detector.mayBeStale(30_000, 30_000)).as("before the timer has woken").isTrue();
    assertThat(detector.mayBeStale(30_500, 30_500)).isTrue();
  }
}

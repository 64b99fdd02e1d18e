package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EmptyPostsTest {
  private final EmptyPosts posts = new EmptyPosts();

  @Test
  void eachVouchesForTheOneBeforeIt() {
    assertThat(vouched(5_000, 10_000, 15_000, 15_900, 16_800, 17_700))
        .containsExactly(0, 5_000, 10_000, 10_000, 15_900, 16_800);
  }

  @Test
  void aBurstAfterASilenceVouchesForNothingInThatSilence() {
    assertThat(vouched(5_000, 60_000, 60_010, 60_500)).containsExactly(0, 5_000, 5_000, 5_000);
  }

  private long[] vouched(long... arrivalsMs) {
    return LongStream.of(arrivalsMs).map(ms -> posts.arrived("w", ms)).toArray();
  }
}

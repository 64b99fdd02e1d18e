package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class TokenWatchTest {
  private static final long OLD = 1;
  private static final long NEW = 2;

  @Test
  void onlyAWriterThatStillUsedTheTokenIsLockedOut() {
    var watch = new TokenWatch();
    var _ = watch.posted("retired", OLD, _ -> false, 0);
    List.of("stuck", "rotated", "left", "quick")
        .forEach(it -> watch.posted(it, OLD, _ -> false, 61_000));
    assertThat(watch.posted("rotated", NEW, _ -> false, 61_000)).isFalse();
    watch.left("left");
    LongPredicate isRevoked = token -> token == OLD;
    assertThat(watch.posted("quick", NEW, isRevoked, 61_000)).isTrue();
    assertThat(watch.newlyLockedOut(isRevoked, 61_000)).containsExactly("stuck");
    assertThat(watch.newlyLockedOut(isRevoked, 62_000)).isEmpty();
  }
}

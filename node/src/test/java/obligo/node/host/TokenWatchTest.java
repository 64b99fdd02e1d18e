package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TokenWatchTest {
  private long nowMs;
  private boolean isRevoked;
  private final TokenWatch watch = new TokenWatch(() -> nowMs);

  @Test
  void onlyAWriterThatStillUsedTheTokenIsLockedOut() {
    var _ = watch.posted("retired", () -> isRevoked);
    nowMs += 61_000;
    List.of("stuck", "rotated", "left", "quick").forEach(it -> watch.posted(it, () -> isRevoked));
    assertThat(watch.posted("rotated", () -> false)).isFalse();
    watch.left("left");
    isRevoked = true;
    assertThat(watch.posted("quick", () -> false)).isTrue();
    assertThat(watch.newlyLockedOut()).containsExactly("stuck");
    nowMs += 1_000;
    assertThat(watch.newlyLockedOut()).isEmpty();
  }
}

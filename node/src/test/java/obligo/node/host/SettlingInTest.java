package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SettlingInTest {
  private final SettlingIn settlingIn = new SettlingIn(0);

  @Test
  void aProcessWaitsForALeadThatIsHandedBackAndThenForItsLease() {
    assertThat(isOverAt(6, false, false)).isFalse();
    assertThat(isOverAt(8, true, false)).isFalse();
    assertThat(isOverAt(9, true, true)).isTrue();
  }

  @Test
  void itServesWithoutALeadThatDoesNotCome() {
    assertThat(isOverAt(9, false, false)).isFalse();
    assertThat(isOverAt(11, false, false)).isTrue();
  }

  @Test
  void itServesWithoutALeaseWhileTheLogIsAway() {
    settlingIn.beginAgain(Duration.ofSeconds(20).toNanos());

    assertThat(isOverAt(24, true, false)).isFalse();
    assertThat(isOverAt(26, true, false)).isTrue();
  }

  @Test
  void itSettlesInOnlyOnce() {
    assertThat(isOverAt(1, true, true)).isTrue();
    settlingIn.beginAgain(Duration.ofSeconds(2).toNanos());

    assertThat(isOverAt(3, false, false)).isTrue();
  }

  private boolean isOverAt(int second, boolean hasLeads, boolean hasLeasesAndLinks) {
    settlingIn.review(hasLeads, hasLeasesAndLinks, Duration.ofSeconds(second).toNanos());
    return settlingIn.isOver();
  }
}

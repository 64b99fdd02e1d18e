package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenQuotaTest {
  private final TokenQuota quota = new TokenQuota(64);
  private final List<String> evicted = new ArrayList<>();

  @Test
  void eachGreedyTokenGetsHalfOfWhatTheOthersLeft() {
    TokenQuota.Reservation first = open("a");
    assertThat(first.acquireUpTo(1000)).isEqualTo(32);
    assertThat(open("b").acquireUpTo(1000)).isEqualTo(16);
    assertThat(open("c").acquireUpTo(1000)).isEqualTo(8);
    assertThat(open("a").tryAcquire(1)).isFalse();

    first.close();
    assertThat(open("d").acquireUpTo(1000)).isEqualTo(20);
    assertThat(evicted).isEmpty();
  }

  @Test
  void anEqualShareIsTakenFromTheTokenThatHoldsTheMost() {
    TokenQuota.Reservation largest = open("a");
    largest.acquireUpTo(1000);
    List.of("b", "c", "d").forEach(token -> open(token).acquireUpTo(1000));

    assertThat(open("e").tryAcquire(11)).isFalse();
    assertThat(evicted).isEmpty();
    assertThat(open("e").tryAcquire(10)).isTrue();
    assertThat(evicted).containsExactly("a");
    assertThat(largest.tryAcquire(1)).isFalse();
  }

  @Test
  void nobodyIsEvictedWhileThoseBeforeThemStillHoldMuch() {
    TokenQuota.Reservation largest = open("a");
    largest.acquireUpTo(1000);
    open("b").acquireUpTo(1000);
    assertThat(open("c").tryAcquire(10)).isTrue();
    List.of("d", "e", "f").forEach(token -> open(token).acquireUpTo(1000));

    assertThat(open("g").tryAcquire(8)).isFalse();
    largest.close();
    assertThat(open("g").tryAcquire(8)).isTrue();
    assertThat(evicted).containsExactly("a", "d");
  }

  private TokenQuota.Reservation open(String token) {
    return quota.open(token, () -> evicted.add(token));
  }
}

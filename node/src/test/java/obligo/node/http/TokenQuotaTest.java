package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenQuotaTest {
  private final TokenQuota quota = new TokenQuota(64);

  @Test
  void eachGreedyTokenGetsHalfOfWhatTheOthersLeft() {
    assertThat(takeAll("a")).isEqualTo(32);
    assertThat(takeAll("b")).isEqualTo(16);
    assertThat(quota.acquireUpTo("c", 1000)).isEqualTo(8);

    quota.release("a", 32);
    assertThat(takeAll("d")).isEqualTo(20);
  }

  private int takeAll(String token) {
    int taken = 0;
    while (quota.tryAcquire(token, 1)) {
      taken++;
    }
    return taken;
  }
}

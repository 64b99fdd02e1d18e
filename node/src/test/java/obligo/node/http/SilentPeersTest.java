package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SilentPeersTest {
  private final AtomicLong nowMs = new AtomicLong();
  private final SilentPeers peers = new SilentPeers(nowMs::get);

  @Test
  void aProcessThatHasJustTimedOutIsNotWaitedForAgain() {
    failAfter(2_500);
    var never = new CompletableFuture<Optional<String>>();

    assertThat(peers.ask("a", never::join)).isEmpty();
    never.complete(Optional.empty());
  }

  @Test
  void oneThatRefusedAtOnceOrTimedOutLongAgoIsAwaitedAsUsual() {
    failAfter(1);
    assertThat(isAwaited()).isTrue();

    failAfter(2_500);
    nowMs.addAndGet(60_000);
    assertThat(isAwaited()).isTrue();
  }

  private void failAfter(long ms) {
    assertThat(peers.ask("a", () -> Optional.of(nowMs.addAndGet(ms)).filter(_ -> false))).isEmpty();
  }

  private boolean isAwaited() {
    return peers
        .ask("a", () -> Optional.of(Thread.currentThread()))
        .equals(Optional.of(Thread.currentThread()));
  }
}

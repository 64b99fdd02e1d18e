package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LifetimeTest {
  @Test
  @Timeout(30)
  void aWaitForAnAnswerThatNeverComesEndsWithTheServer() {
    Lifetime lifetime = new Lifetime();
    Thread.startVirtualThread(lifetime::end);

    assertThatThrownBy(() -> lifetime.await(new CompletableFuture<>(), 3600))
        .isInstanceOf(TimeoutException.class);
  }
}

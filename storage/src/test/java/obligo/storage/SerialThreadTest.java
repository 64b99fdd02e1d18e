package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SerialThreadTest {
  @Test
  void aTaskThatThrowsReachesTheHandlerOfItsThread() {
    var heard = new CompletableFuture<Throwable>();
    var failure = new OutOfMemoryError("unable to create native thread");
    try (var thread =
        new SerialThread(
            Thread.ofPlatform().uncaughtExceptionHandler((_, e) -> heard.complete(e)))) {
      thread.execute(
          () -> {
            throw failure;
          });
      assertThat(heard).succeedsWithin(Duration.ofSeconds(10)).isSameAs(failure);
    }
  }
}

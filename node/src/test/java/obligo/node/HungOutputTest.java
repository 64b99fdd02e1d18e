package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungOutputTest {
  @Test
  void nobodyWaitsForAnOutputThatHangsAndItGoesOnAfterwards() {
    var recovered = new CompletableFuture<Void>();
    var written = new ByteArrayOutputStream();
    var disk =
        new PrintStream(written) {
          @Override
          public void flush() {
            recovered.join();
          }
        };
    var log = new PrintStream(new ImpatientOutput(disk), true, UTF_8);

    for (int line = 0; line < 10_000; line++) {
      log.print(line + "\n");
    }
    recovered.complete(null);

    Await.until(
        "a later line is written",
        () -> {
          log.print("later\n");
          return written.toString(UTF_8).contains("later");
        });
    assertThat(written.toString(UTF_8)).startsWith("0\n1\n2\n").doesNotContain("9999");
  }
}

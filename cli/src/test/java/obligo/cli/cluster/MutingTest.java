package obligo.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class MutingTest {
  @Test
  void theRealProcessGoesOnLoggingBesideAWarmUp() throws InterruptedException {
    PrintStream usual = System.err;
    var log = new ByteArrayOutputStream();
    Thread real = new Thread(() -> System.err.println("of the real process"));
    System.setErr(new PrintStream(log, true, UTF_8));
    try (var _ = new Muting()) {
      Thread.ofPlatform().start(() -> System.err.println("made up")).join();
      real.start();
      real.join();
    } finally {
      System.setErr(usual);
    }

    assertThat(log.toString(UTF_8)).contains("of the real process").doesNotContain("made up");
  }
}

package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ProcessEndTest {
  /** A process with one more thread, which fails once the standard input ends. */
  static final class WithADoomedThread {
    private WithADoomedThread() {}

    public static void main(String[] arguments) {
      Thread.ofPlatform().name("doomed").start(WithADoomedThread::failSoon);
      Main.main(arguments);
    }

    private static void failSoon() {
      try {
        if (System.in.read() < 0) {
          throw new IOException("no input");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Test
  void aThreadThatDiesEndsItsProcess(@TempDir Path folder) throws Exception {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--add-opens=java.base/java.util=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  WithADoomedThread.class.getName(),
                  cluster.file.toString(),
                  "a")
              .start();
      try {
        var said = process.errorReader(UTF_8);
        assertThat(said.lines().anyMatch(line -> line.contains("listens at"))).isTrue();
        process.getOutputStream().close();

        assertThat(process.waitFor(Duration.ofSeconds(30))).isTrue();
        assertThat(process.exitValue()).isOne();
        assertThat(said.lines()).anyMatch(line -> line.contains("its thread doomed has failed"));
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }
}

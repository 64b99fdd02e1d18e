package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessesTest {
  @Test
  void stoppingDoesNotWaitForTheIdOfAProcessThatHasEnded() {
    assertThatCode(() -> Processes.awaitEnd(new EndedLongAgo())).doesNotThrowAnyException();
  }

  private static final class EndedLongAgo extends Process {
    @Override
    public CompletableFuture<Process> onExit() {
      throw new AssertionError("this would wait for a stranger that has been given the id");
    }

    @Override
    public int exitValue() {
      return 137;
    }

    @Override
    public int waitFor() {
      return exitValue();
    }

    @Override
    public void destroy() {}

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public InputStream getErrorStream() {
      return InputStream.nullInputStream();
    }
  }
}

package obligo.cli.cluster;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.Thread.UncaughtExceptionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Until it is closed, nothing is logged for this thread and all that descend from it, and their
 * failures do not end the process. Other threads go on as before.
 */
final class Muting implements AutoCloseable {
  @SuppressWarnings("ThreadLocalUsage") // Each muting has its own descendants.
  private final InheritableThreadLocal<Muting> muted = new InheritableThreadLocal<>();

  private final PrintStream log = System.err;
  private final @Nullable UncaughtExceptionHandler handler =
      Thread.getDefaultUncaughtExceptionHandler();

  Muting() {
    muted.set(this);
    var filter =
        new FilterOutputStream(log) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (muted.get() == null) {
              out.write(bytes, offset, length);
            }
          }
        };
    System.setErr(new PrintStream(filter, true, log.charset()));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (muted.get() == null && handler != null) {
            handler.uncaughtException(thread, failure);
          }
        });
  }

  @Override
  public void close() {
    muted.remove();
    System.setErr(log);
    Thread.setDefaultUncaughtExceptionHandler(handler);
  }
}

package obligo.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Says that a ledger runs or has crashed, or where it stopped in good order. The node cannot keep
 * this, since a run may begin and crash without ever reaching it. A ledger that has had to refuse
 * an event also leaves a mark beside the file, for a run that may have read the file already.
 */
final class RunFile {
  static final RunFile NONE = new RunFile(null);

  private static final String RUNNING = "running ";

  private final @Nullable Path path;
  private final String running = RUNNING + UUID.randomUUID();
  private String found;

  private RunFile(@Nullable Path path) {
    this.path = path;
    found = read();
    write(running);
    if (takeLoss()) {
      forgetTheStop();
    }
  }

  /** Begins a run. */
  static RunFile take(Path path) {
    return new RunFile(path);
  }

  boolean stoppedAt(Position position) {
    return found.equals(textOf(position));
  }

  void forgetTheStop() {
    found = "";
  }

  /** It notes nothing if another run has begun beside this one. */
  void noteStop(Position position) {
    if (read().equals(running)) {
      write(textOf(position));
    }
  }

  void noteLoss() {
    if (!read().startsWith(RUNNING)) {
      write(RUNNING + "after it had stopped");
    }
    try {
      if (path != null) {
        Files.writeString(markBeside(path), "");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether any run has noted a loss since the last call. */
  boolean takeLoss() {
    if (path == null || !Files.exists(markBeside(path))) {
      return false;
    }
    // A mark that cannot be deleted stays, and so does the gap.
    var unused = markBeside(path).toFile().delete();
    return true;
  }

  private static Path markBeside(Path path) {
    return path.resolveSibling(path.getFileName() + ".lost");
  }

  private static String textOf(Position position) {
    return "stopped at " + position.epoch() + "+" + position.offset() + ".";
  }

  private String read() {
    try {
      return path == null || Files.notExists(path) ? "" : Files.readString(path, ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(String text) {
    try {
      if (path != null) {
        Files.writeString(path, text, CREATE, TRUNCATE_EXISTING, SYNC);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

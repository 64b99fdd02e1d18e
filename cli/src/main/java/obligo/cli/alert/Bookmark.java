package obligo.cli.alert;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import obligo.formats.Cursor;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The cursor file: a place in the log, with the episodes of all that lies before it. The two are
 * saved as one, so whichever bookmark a crash leaves, no verdict is missed or counted twice.
 */
record Bookmark(@Nullable String cursor, List<Episode> episodes) {
  Bookmark {
    episodes = List.copyOf(episodes);
  }

  static Optional<Bookmark> read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      String text = Files.readString(file);
      var _ = Json.parse(text).get("episodes");
      return Optional.of(ReportJson.read(text, Bookmark.class));
    } catch (BadInput | JacksonException e) {
      throw new BadInput(file + " is not a cursor file. Delete it to begin again");
    }
  }

  Optional<Cursor> after() {
    return Optional.ofNullable(cursor).map(Cursor::parse);
  }

  void write(Path file) throws IOException {
    Path next = file.resolveSibling(file.getFileName() + ".next");
    Files.writeString(next, ReportJson.write(this) + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(next, file, ATOMIC_MOVE);
  }
}

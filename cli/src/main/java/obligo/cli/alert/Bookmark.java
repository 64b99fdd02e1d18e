package obligo.cli.alert;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import obligo.formats.Cursor;
import obligo.formats.DurableFiles;
import obligo.formats.Format;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The cursor file: a place in the log, with the episodes of all that lies before it. The two are
 * saved as one, so whichever bookmark a crash leaves, no verdict is missed or counted twice.
 */
record Bookmark(int format, @Nullable String cursor, List<Episode> episodes) {
  Bookmark {
    episodes = List.copyOf(episodes);
  }

  Bookmark(@Nullable String cursor, List<Episode> episodes) {
    this(Format.ALERT_FILE.version(), cursor, episodes);
  }

  static Optional<Bookmark> read(Path file) throws IOException {
    if (!DurableFiles.exists(file)) {
      return Optional.empty();
    }
    try {
      String text = Files.readString(file);
      Json json = Json.parse(text);
      var _ = json.get("episodes");
      Format.ALERT_FILE.require(json.find("format").map(Json::integer).orElse(0L));
      return Optional.of(ReportJson.read(text, Bookmark.class));
    } catch (BadInput | JacksonException e) {
      throw new BadInput(
          file
              + " is not a cursor file that this build can read ("
              + e.getMessage()
              + "). Delete it to begin again",
          e);
    }
  }

  Optional<Cursor> after() {
    return Optional.ofNullable(cursor).map(Cursor::parse);
  }

  void write(Path file) throws IOException {
    DurableFiles.replace(file, ReportJson.write(this) + "\n");
  }
}

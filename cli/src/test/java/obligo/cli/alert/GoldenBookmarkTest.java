package obligo.cli.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.Format;
import obligo.golden.Golden;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenBookmarkTest {
  @Test
  void aCursorFileIsWrittenAndReadAsItWas(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("alerts.json");
    var bookmark =
        new Bookmark(
            "a cursor",
            List.of(
                new Episode(
                    "r",
                    2,
                    30,
                    List.of("why"),
                    400,
                    500L,
                    "rule=r&epoch=3",
                    "rule=r&epoch=2",
                    500L)));
    bookmark.write(file);

    Golden.of(Format.ALERT_FILE.id()).pin("alerts.json", Files.readAllBytes(file));
    assertThat(Bookmark.read(file)).contains(bookmark);

    assertThat(
            Bookmark.read(Golden.DATA.resolve("alert-file.1/alerts.json")).orElseThrow().episodes())
        .containsExactly(new Episode("r", 2, 30, List.of("why"), 400, 500L, null, null, null));
    assertThat(
            Bookmark.read(Golden.DATA.resolve("alert-file.2/alerts.json")).orElseThrow().episodes())
        .containsExactly(
            new Episode("r", 2, 30, List.of("why"), 400, 500L, "rule=r&epoch=3", null, null));

    new Bookmark(99, null, List.of()).write(file);
    assertThatThrownBy(() -> Bookmark.read(file)).hasMessageContaining("version 99");
  }
}

package obligo.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import obligo.formats.DurableFiles;
import obligo.formats.Sha256;
import obligo.model.BadInput;
import obligo.sources.settings.SourceChange;
import obligo.sources.settings.SourceHistory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process from starting with a {@code sources.json} that was edited in a way which takes
 * {@code rules apply}. Its data folder has the text that it last ran with.
 *
 * <pre>
 * file = hex(digest of the text) newline text
 * </pre>
 */
final class FirstSources {
  static final String FILE = "first-sources";

  private static final Logger LOG = LoggerFactory.getLogger(FirstSources.class);

  private FirstSources() {}

  /** Throws {@link BadInput} for such an edit, and otherwise notes the present text. */
  static void check(SourceHistory history, Path folder) {
    if (history.sources().isEmpty()) {
      return;
    }
    Path file = folder.resolve(FILE);
    String text = history.atBirth().text();
    try {
      Optional<String> last = read(file);
      if (last.equals(Optional.of(text))) {
        return;
      }
      Optional<String> edit =
          last.flatMap(it -> SourceChange.editThatNeedsApply(it, text, history));
      if (edit.isPresent()) {
        throw new BadInput(
            "%s has been edited in this machine's sources.json, which could make verdicts false. Put back the text that %s has after its first line, and make the change with ./obligo rules apply"
                .formatted(edit.get(), file));
      }
      DurableFiles.replaceSecret(file, withDigest(text));
    } catch (IOException e) {
      LOG.warn(
          "Cannot use {}, so an edit of sources.json may go unnoticed: {}", file, e.toString());
    }
  }

  /** Empty if it is missing or damaged. It is only a guard, so neither keeps a process down. */
  private static Optional<String> read(Path file) throws IOException {
    String stored = DurableFiles.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    return Optional.of(stored.substring(stored.indexOf('\n') + 1))
        .filter(text -> withDigest(text).equals(stored));
  }

  private static String withDigest(String text) {
    return HexFormat.of().formatHex(Sha256.of(text), 0, 8) + "\n" + text;
  }
}

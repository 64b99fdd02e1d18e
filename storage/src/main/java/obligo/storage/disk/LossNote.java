package obligo.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stands in place of an {@link ArchiveFile} whose loss an operator has accepted. It has that file's
 * name, so it is fetched, backed up and dropped as the file would be.
 *
 * <pre>
 * note = "obligo lost " first " " end " " checksum " before epoch " epoch newline
 * </pre>
 */
public final class LossNote {
  private static final Pattern EPOCH = Pattern.compile(" before epoch ([0-9]{1,18})\n");
  private static final int MOST_BYTES = 128;

  private LossNote() {}

  static String text(ArchiveFile file, long epoch) {
    return "obligo lost %s %s %s before epoch %s\n"
        .formatted(file.first(), file.end(), file.checksum(), epoch);
  }

  /** If the copy is a note for that file: an epoch that is later than those of its verdicts. */
  public static OptionalLong epochIn(Path copy, ArchiveFile file) {
    if (copy.toFile().length() > MOST_BYTES) {
      return OptionalLong.empty();
    }
    try (InputStream in = Files.newInputStream(copy)) {
      String text = new String(in.readNBytes(MOST_BYTES), ISO_8859_1);
      Matcher found = EPOCH.matcher(text);
      long epoch = found.find() ? Long.parseLong(found.group(1)) : 0;
      return text.equals(text(file, epoch)) ? OptionalLong.of(epoch) : OptionalLong.empty();
    } catch (IOException e) {
      // It then counts as a damaged file.
      return OptionalLong.empty();
    }
  }
}

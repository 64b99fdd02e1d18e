package obligo.language;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.formats.ByteOrderMark;
import obligo.model.BadInput;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Lists and opens the files of a user's folder. Whoever lists a folder must read each entry or
 * refuse it by name, since a file that is passed over would change verdicts in silence.
 */
public final class FolderListing {
  /** What macOS, Windows, Kubernetes, Git and editors leave beside the files that they handle. */
  private static final Pattern LEFT_BY_TOOLS =
      Pattern.compile(
          "\\.[_.#].*|\\.git(keep|ignore|attributes)?|\\.keep|\\.ds_store|__macosx|thumbs\\.db"
              + "|desktop\\.ini|lost\\+found|.*:zone\\.identifier|.*~|#.*#|.*\\.(sw[op]|bak|orig)",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern NOTES =
      Pattern.compile("readme(\\.txt)?|.*\\.md", Pattern.CASE_INSENSITIVE);

  private FolderListing() {}

  /** A folder's entries by name, less notes and what tools leave. An absent folder has none. */
  public static List<Path> entries(Path folder) {
    if (Files.notExists(folder, LinkOption.NOFOLLOW_LINKS)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(entry -> !LEFT_BY_TOOLS.matcher(nameOf(entry)).matches())
          .filter(entry -> Files.isDirectory(entry) || !NOTES.matcher(nameOf(entry)).matches())
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new BadInput(
          "cannot list " + folder + "; check that it is a folder and may be read", e);
    }
  }

  /** The entry with this name in any case, or where it would be. */
  public static Path entry(Path folder, String name) {
    List<Path> found =
        entries(folder).stream().filter(entry -> nameOf(entry).equalsIgnoreCase(name)).toList();
    if (found.size() > 1) {
      throw new BadInput(found.get(0) + " and " + found.get(1) + " differ only in case; keep one");
    }
    return found.isEmpty() ? folder.resolve(name) : found.getFirst();
  }

  /** Unlike the JDK's reader, this one fails at anything after the last gzip member. */
  public static InputStream unpacked(InputStream bytes) throws IOException {
    var gzip =
        GzipCompressorInputStream.builder().setInputStream(bytes).setDecompressConcatenated(true);
    return new FilterInputStream(gzip.get()) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        try {
          return super.read(into, offset, length);
        } catch (EOFException withNoMessage) {
          throw new IOException("the packed file is cut off; copy it again", withNoMessage);
        }
      }
    };
  }

  /** Opens a file of text, and unpacks it if its name ends in {@code .gz}. */
  public static InputStream open(Path file) {
    try {
      InputStream bytes = Files.newInputStream(file);
      try {
        return ByteOrderMark.skip(hasEnding(file, ".gz") ? unpacked(bytes) : bytes);
      } catch (IOException e) {
        bytes.close();
        if (!hasEnding(file, ".gz")) {
          throw e;
        }
        throw new BadInput(
            file + " is not a gzip file, or is cut off; mend it, or take .gz off its name", e);
      }
    } catch (IOException e) {
      throw new BadInput("cannot read " + file + "; check that it exists and may be read", e);
    }
  }

  /** Whether a file's name ends so, in any case. The ending is given in lower case. */
  public static boolean hasEnding(Path file, String ending) {
    return nameOf(file).toLowerCase(Locale.ROOT).endsWith(ending);
  }

  static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}

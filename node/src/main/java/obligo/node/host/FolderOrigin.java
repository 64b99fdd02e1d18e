package obligo.node.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.DurableFiles;
import obligo.storage.Store;

/**
 * Finds out that a data folder is a copy. What was acknowledged after the copy was made is then
 * lost, though all replicas agree, and a source's writers will not send it again. No copy of a file
 * keeps its inode and its time of birth, so a file names its own. It is made anew at each start,
 * since a copy may be put back over the files in place, or without those that are equal.
 *
 * <pre>
 * origin = inode " " birth " " when the folder was last found to be a copy, or 0
 *        | "copy"                            until a checked clock has dated that
 * </pre>
 */
public final class FolderOrigin {
  private static final String ORIGIN = "origin";

  /** Up to level 4, the inode and the birth were those of this empty file. */
  private static final String ANCHOR = "origin-anchor";

  private static final Pattern TEXT = Pattern.compile("(.*) ([0-9]{1,18})");

  private final Path folder;
  private final long openedNanos = System.nanoTime();
  private OptionalLong copiedAtMs;

  /** For the process that has claimed the folder. */
  FolderOrigin(Path folder) {
    this.folder = folder;
    try {
      copiedAtMs = read();
      if (copiedAtMs.isPresent()) {
        write(copiedAtMs.getAsLong());
      } else {
        markAsCopy(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For a folder that is made from a backup. */
  public static void markAsCopy(Path folder) throws IOException {
    DurableFiles.replaceSecret(folder.resolve(ORIGIN), "copy");
  }

  /** Whether it was made from a backup, and no process has been started on it. */
  public static boolean isUnusedCopy(Path folder) throws IOException {
    return DurableFiles.exists(folder.resolve(ORIGIN))
        && !DurableFiles.exists(folder.resolve(Store.LOCK));
  }

  /**
   * When this folder was opened after it was last copied, or 0 if it never was.
   *
   * @param nowMs by a clock that has been checked, since the first answer is kept for good
   */
  synchronized long copiedAtMs(long nowMs) {
    if (copiedAtMs.isEmpty()) {
      long openedMs = nowMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNanos);
      try {
        write(openedMs);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      copiedAtMs = OptionalLong.of(openedMs);
    }
    return copiedAtMs.getAsLong();
  }

  /** Empty for a copy that has no date yet. */
  private OptionalLong read() throws IOException {
    Path origin = folder.resolve(ORIGIN);
    if (!DurableFiles.exists(origin)) {
      return OptionalLong.of(0);
    }
    Matcher known = TEXT.matcher(Files.readString(origin, ISO_8859_1));
    for (Path file : List.of(origin, folder.resolve(ANCHOR))) {
      if (known.matches() && DurableFiles.exists(file) && known.group(1).equals(identity(file))) {
        return OptionalLong.of(Long.parseLong(known.group(2)));
      }
    }
    return OptionalLong.empty();
  }

  private void write(long timeMs) throws IOException {
    Path draft = Files.createTempFile(folder, ".", ".next");
    FileTime made = Files.getLastModifiedTime(draft);
    Files.writeString(draft, identity(draft) + " " + timeMs);
    // Where a file system keeps no time of birth, this one stands in for it.
    Files.setLastModifiedTime(draft, made);
    DurableFiles.sync(draft);
    Files.move(draft, folder.resolve(ORIGIN), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(folder);
    Files.deleteIfExists(folder.resolve(ANCHOR));
  }

  private static String identity(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime");
  }
}

package obligo.node.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.DurableFiles;
import obligo.storage.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that a data folder is a copy. What was acknowledged after the copy was made is then
 * lost, though all replicas agree, and a source's writers will not send it again. No copy of a file
 * keeps its inode and its time of birth, so a file names its own. It is made anew at each start,
 * since a copy may be put back over the files in place, or without those that are equal.
 *
 * <pre>
 * origin = inode " " birth " " began     0 if that is not known, and after a "+" if it began empty
 *        | "copy"                        until a checked clock has dated it
 * </pre>
 */
public final class FolderOrigin {
  private static final Logger LOG = LoggerFactory.getLogger(FolderOrigin.class);
  private static final String ORIGIN = "origin";

  /** Up to level 4, the inode and the birth were those of this empty file. */
  private static final String ANCHOR = "origin-anchor";

  private static final Pattern TEXT = Pattern.compile("(.*) (\\+?)([0-9]{1,18})");
  private static final long UNDATED = Long.MAX_VALUE;

  /** What has become of a folder. Calls between processes hold the ordinals. */
  enum Kind {
    KEPT,
    COPY,
    NEW,
    UNKNOWN
  }

  private record Beginning(Kind kind, long timeMs) {}

  private final Path folder;
  private final long openedNanos = System.nanoTime();
  private volatile Beginning began;
  private boolean isWritten;
  private boolean hasWarned;

  /** For the process that has claimed the folder. */
  FolderOrigin(Path folder) {
    this.folder = folder;
    try {
      began = read();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    tryToWrite();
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

  Kind kind() {
    return began.kind;
  }

  /**
   * When it was first opened, as an empty folder or a copy. Later than any time until it is dated.
   */
  long beganMs() {
    return began.timeMs;
  }

  /**
   * The clock must have been checked, since the first date is kept for good. Returns whether the
   * file has been made anew. On a full disk it has not, and this must be called again.
   */
  synchronized boolean date(long nowMs) {
    if (began.timeMs == UNDATED) {
      long openedMs = nowMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNanos);
      began = new Beginning(began.kind, openedMs);
    }
    if (!isWritten) {
      tryToWrite();
    }
    return isWritten;
  }

  private synchronized void tryToWrite() {
    try {
      if (began.timeMs != UNDATED) {
        write(began);
        isWritten = true;
      } else if (began.kind == Kind.COPY) {
        markAsCopy(folder);
      }
    } catch (IOException e) {
      if (!hasWarned) {
        LOG.warn("Sources wait until {} can be written: {}", folder.resolve(ORIGIN), e.toString());
      }
      hasWarned = true;
    }
  }

  private Beginning read() throws IOException {
    Path origin = folder.resolve(ORIGIN);
    if (!DurableFiles.exists(origin)) {
      return new Beginning(Kind.NEW, UNDATED);
    }
    Matcher known = TEXT.matcher(Files.readString(origin, ISO_8859_1));
    for (Path file : List.of(origin, folder.resolve(ANCHOR))) {
      if (known.matches() && DurableFiles.exists(file) && known.group(1).equals(identity(file))) {
        long timeMs = Long.parseLong(known.group(3));
        Kind kind = known.group(2).isEmpty() ? Kind.COPY : Kind.NEW;
        return new Beginning(timeMs == 0 ? Kind.KEPT : kind, timeMs);
      }
    }
    return new Beginning(Kind.COPY, UNDATED);
  }

  private void write(Beginning dated) throws IOException {
    Path draft = Files.createTempFile(folder, ".", ".next");
    try {
      FileTime made = Files.getLastModifiedTime(draft);
      Files.writeString(
          draft, identity(draft) + (dated.kind == Kind.NEW ? " +" : " ") + dated.timeMs);
      // Where a file system keeps no time of birth, this one stands in for it.
      Files.setLastModifiedTime(draft, made);
      DurableFiles.sync(draft);
      Files.move(draft, folder.resolve(ORIGIN), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    DurableFiles.sync(folder);
    Files.deleteIfExists(folder.resolve(ANCHOR));
  }

  private static String identity(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime");
  }
}

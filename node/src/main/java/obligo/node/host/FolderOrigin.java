package obligo.node.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.DurableFiles;
import obligo.storage.Store;

/**
 * Finds out that a data folder is a copy. What was acknowledged after the copy was made is then
 * lost, though all replicas agree, and a source's writers will not send it again. No copy of a file
 * keeps its inode and its time of birth, so those of an empty file are kept beside it.
 *
 * <pre>
 * origin = inode " " birth " " when the folder was last found to be a copy, or 0
 * </pre>
 */
public final class FolderOrigin {
  private static final String ORIGIN = "origin";
  private static final String ANCHOR = "origin-anchor";
  private static final Pattern TEXT = Pattern.compile("(.*) ([0-9]{1,18})");

  private FolderOrigin() {}

  /** For a folder that is made from a backup. */
  public static void markAsCopy(Path folder) throws IOException {
    DurableFiles.replaceSecret(folder.resolve(ORIGIN), "copy");
  }

  /** Whether it was made from a backup, and no process has been started on it. */
  public static boolean isUnusedCopy(Path folder) throws IOException {
    return DurableFiles.exists(folder.resolve(ORIGIN))
        && !DurableFiles.exists(folder.resolve(Store.LOCK));
  }

  /** When this folder was first opened after it was last copied, or 0 if it never was. */
  static long copiedAtMs(Path folder, long nowMs) {
    try {
      Path origin = folder.resolve(ORIGIN);
      Path anchor = folder.resolve(ANCHOR);
      if (!DurableFiles.exists(anchor)) {
        DurableFiles.replaceSecret(anchor, "");
      }
      String identity =
          Files.getAttribute(anchor, "unix:ino") + " " + Files.getAttribute(anchor, "creationTime");
      long copiedAtMs = 0;
      if (DurableFiles.exists(origin)) {
        Matcher known = TEXT.matcher(Files.readString(origin, ISO_8859_1));
        if (known.matches() && known.group(1).equals(identity)) {
          return Long.parseLong(known.group(2));
        }
        copiedAtMs = nowMs;
      }
      DurableFiles.replaceSecret(origin, identity + " " + copiedAtMs);
      return copiedAtMs;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

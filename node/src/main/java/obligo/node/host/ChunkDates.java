package obligo.node.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;

/**
 * A file of verdicts is as old as its date says, and the machine's clock gives that. While the
 * clock is far behind, this dates new files by the peers' time, so that they do not seem old
 * afterwards.
 */
final class ChunkDates {
  private static final long FAR_MS = 60_000;

  private final Path folder;

  /** The slow clock's time, as of the last look at which it was slow and files may be left. */
  private long slowMs = Long.MIN_VALUE;

  ChunkDates(Path folder) {
    this.folder = folder;
  }

  /** To be called about once a second. If it throws, the next call makes up for that. */
  void tend(long ownMs, long agreedMs) {
    boolean isSlow = agreedMs - ownMs > 2 * FAR_MS;
    slowMs = isSlow ? Math.max(slowMs, ownMs) : slowMs;
    if (slowMs != Long.MIN_VALUE) {
      dateAgain(slowMs + FAR_MS, FileTime.fromMillis(agreedMs));
      slowMs = isSlow ? ownMs : Long.MIN_VALUE;
    }
  }

  /** Files that are really that old cannot be told apart, and are kept longer. */
  private void dateAgain(long throughMs, FileTime now) {
    try (Stream<Path> chunks =
        Files.find(
            folder,
            3,
            (file, its) ->
                file.toString().endsWith(".chunk")
                    && its.lastModifiedTime().toMillis() <= throughMs)) {
      for (Path chunk : chunks.toList()) {
        Files.setLastModifiedTime(chunk, now);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

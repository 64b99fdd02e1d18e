package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.formats.DurableFiles;
import org.apache.ratis.util.function.CheckedConsumer;

/**
 * Makes files durable that somebody else wrote, such as a restored copy, and never trusts a second
 * try. After a sync has failed, Linux marks the pages clean, so the next succeeds and writes
 * nothing.
 */
final class FileSyncs {
  private final CheckedConsumer<Path, IOException> sync;

  FileSyncs(CheckedConsumer<Path, IOException> sync) {
    this.sync = sync;
  }

  /** {@code content} is what the file holds, as the caller has read and checked it. */
  void makeDurable(Path file, byte[] content) throws IOException {
    // The page cache outlives the process, and so must this mark, but it need not outlive the
    // cache.
    Path mark = file.resolveSibling("syncing-" + file.getFileName());
    if (DurableFiles.exists(mark)) {
      DurableFiles.replace(file, content);
    } else {
      Files.createFile(mark);
      sync.accept(file);
    }
    Files.delete(mark);
  }
}

package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import obligo.formats.DurableFiles;
import org.apache.ratis.util.function.CheckedConsumer;

/**
 * Makes files durable that somebody else wrote, such as a restored copy, and never trusts a second
 * try. After a sync has failed, Linux marks the pages clean, so the next succeeds and writes
 * nothing.
 */
final class FileSyncs {
  private final CheckedConsumer<Path, IOException> sync;
  private final Set<Path> failed = new HashSet<>();

  FileSyncs(CheckedConsumer<Path, IOException> sync) {
    this.sync = sync;
  }

  /** {@code content} is what the file holds, as the caller has read and checked it. */
  void makeDurable(Path file, byte[] content) throws IOException {
    if (failed.add(file)) {
      sync.accept(file);
    } else {
      DurableFiles.replace(file, content);
    }
    failed.remove(file);
  }
}

package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.DurableFiles;

/**
 * A second link to each of Ratis's files, for as long as Ratis is starting. If it cannot list its
 * folder it takes that for a new one, and deletes all that is in it.
 */
final class HeldLog {
  private final Path directory;
  private final Path log;

  HeldLog(Path directory, Path log) {
    this.directory = directory;
    this.log = log;
  }

  void hold() throws IOException {
    linkAll(log, directory);
  }

  /** It must have let go, durably, before anything is acknowledged. */
  void release() throws IOException {
    if (!isAllInTheLog()) {
      throw new IOException("Ratis lost files of " + log + " as it started. They are put back");
    }
    deleteAll(directory);
  }

  /** Undoes a start that lost files. It can be repeated after a crash at any point. */
  void putBack() throws IOException {
    if (!isAllInTheLog()) {
      deleteAll(log);
      linkAll(directory, log);
    }
    deleteAll(directory);
  }

  /** All of them are closed, so a start has no reason to rename one. */
  private boolean isAllInTheLog() throws IOException {
    for (Path held : Salvage.segments(directory)) {
      if (!DurableFiles.exists(log.resolve(held.getFileName()))) {
        return false;
      }
    }
    return true;
  }

  private static void linkAll(Path from, Path to) throws IOException {
    List<Path> files = Salvage.segments(from);
    for (Path file : files) {
      SealedLog.link(file, to);
    }
    if (!files.isEmpty()) {
      DurableFiles.sync(to);
    }
  }

  private static void deleteAll(Path from) throws IOException {
    List<Path> files = Salvage.segments(from);
    for (Path file : files) {
      Files.delete(file);
    }
    if (!files.isEmpty()) {
      DurableFiles.sync(from);
    }
  }
}

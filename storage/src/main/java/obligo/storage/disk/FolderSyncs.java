package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.util.function.CheckedConsumer;

/**
 * Syncs a folder when a name in it has come or gone. Two changes within one tick of the file
 * system's clock leave the same time, so the names are compared too until that tick is surely over.
 */
final class FolderSyncs {
  private static final Duration LONGEST_TICK = Duration.ofSeconds(2);
  private static final Duration LONGEST_TICK_WITH_FRACTIONS = Duration.ofMillis(50);

  private final Path folder;
  private final CheckedConsumer<Path, IOException> sync;
  private FileTime synced = FileTime.fromMillis(0);
  private List<Path> syncedNames = List.of();
  private long tickEndsNanos;
  private boolean isTickOver;

  FolderSyncs(Path folder, CheckedConsumer<Path, IOException> sync) {
    this.folder = folder;
    this.sync = sync;
  }

  synchronized void syncIfChanged() throws IOException {
    FileTime changed = Files.getLastModifiedTime(folder);
    boolean isNew = !changed.equals(synced);
    if (isTickOver && !isNew) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (isNew) {
      boolean hasFractions = changed.toMillis() % 1000 != 0;
      tickEndsNanos =
          nowNanos + (hasFractions ? LONGEST_TICK_WITH_FRACTIONS : LONGEST_TICK).toNanos();
    }
    List<Path> names = ReplicaFolder.list(folder);
    if (isNew || !names.equals(syncedNames)) {
      sync.accept(folder);
      synced = changed;
      syncedNames = names;
    }
    isTickOver = nowNanos - tickEndsNanos > 0;
  }
}

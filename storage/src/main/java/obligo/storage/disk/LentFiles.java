package obligo.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import obligo.formats.DurableFiles;
import obligo.verdicts.shelf.ShelfFile;
import org.apache.ratis.util.FileUtils;

/**
 * Second links to a snapshot and its shelves, for each seat that is fetching them. Over a narrow
 * link that takes longer than a snapshot lasts. Any thread may call this.
 */
public final class LentFiles {
  /** A seat that has asked for nothing in so long has died. One part may take minutes. */
  public static final Duration MOST_IDLE = Duration.ofMinutes(5);

  private final ReplicaFolder disk;
  private final Path folder;
  private final Map<Integer, Long> usedNanos = new ConcurrentHashMap<>();

  LentFiles(ReplicaFolder disk, Path folder) {
    this.disk = disk;
    this.folder = folder;
  }

  /** Lends the latest snapshot, in place of any earlier one. */
  public synchronized void lendTo(int seat) throws IOException {
    end(seat);
    Path loan = Files.createDirectories(folderOf(seat));
    usedNanos.put(seat, System.nanoTime());
    SealedLog.link(disk.snapshotFile(), loan);
    for (ShelfFile file : disk.snapshot().shelf().files()) {
      Path shelved = disk.shelf().pathOf(file);
      // The third seat may have one that is missing here.
      if (DurableFiles.exists(shelved)) {
        SealedLog.link(shelved, loan);
      }
    }
  }

  /** The seat is still fetching. Returns whether it has a loan. */
  public boolean renew(int seat) {
    return usedNanos.replace(seat, System.nanoTime()) != null;
  }

  /** What was lent to a seat in place of that file, or else the file. */
  public Path pathFor(int seat, Path file) throws IOException {
    Path lent = folderOf(seat).resolve(file.getFileName());
    return renew(seat) && DurableFiles.exists(lent) ? lent : file;
  }

  public synchronized void end(int seat) throws IOException {
    usedNanos.remove(seat);
    FileUtils.deleteFully(folderOf(seat));
  }

  public void expire() throws IOException {
    for (var loan : usedNanos.entrySet()) {
      if (System.nanoTime() - loan.getValue() > MOST_IDLE.toNanos()) {
        end(loan.getKey());
      }
    }
  }

  synchronized void endAll() throws IOException {
    usedNanos.clear();
    FileUtils.deleteFully(folder);
  }

  private Path folderOf(int seat) {
    return folder.resolve(Integer.toString(seat));
  }
}

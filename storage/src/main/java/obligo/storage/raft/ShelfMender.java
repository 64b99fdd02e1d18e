package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.ShelfFolder;
import obligo.verdicts.shelf.ShelfFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the files of a snapshot's shelves that have gone bad, and mends them from the other
 * replicas. The state machine cannot do without one, so a replica starts only when it has them all.
 */
final class ShelfMender {
  private static final Logger LOG = LoggerFactory.getLogger(ShelfMender.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Peers peers;
  private final ReplicaFolder disk;
  private final Fetcher fetcher;
  private long dueNanos = System.nanoTime() + INTERVAL_NANOS;
  private long turn;

  ShelfMender(Peers peers, ReplicaFolder disk, Fetcher fetcher) {
    this.peers = peers;
    this.disk = disk;
    this.fetcher = fetcher;
  }

  /**
   * Checks every file, before a start. Returns false if the snapshot must be given up: the others
   * have outlived a file that is bad here. Throws while that is not certain.
   */
  boolean mendAll() throws IOException {
    for (ShelfFile file : disk.snapshot().shelf().files()) {
      try {
        mend(file);
      } catch (IOException e) {
        if (areTheOthersPastTheSnapshot()) {
          return false;
        }
        throw new IOException(
            disk.shelf().pathOf(file)
                + " is missing or damaged, and no other replica has sent a whole one. Start the"
                + " others. If they lack it too, restore a backup",
            e);
      }
    }
    return true;
  }

  /** Now and then checks the next file in turn, so that damage does not wait for a second one. */
  void scrub() {
    List<ShelfFile> files = disk.snapshot().shelf().files();
    if (!files.isEmpty() && System.nanoTime() - dueNanos >= 0) {
      dueNanos = System.nanoTime() + INTERVAL_NANOS;
      ShelfFile file = files.get(Math.floorMod(turn++, files.size()));
      try {
        mend(file);
      } catch (IOException e) {
        LOG.warn("{} is damaged, and {}", disk.shelf().pathOf(file), e.getMessage());
      }
    }
  }

  private void mend(ShelfFile file) throws IOException {
    Path path = disk.shelf().pathOf(file);
    if (!ShelfFolder.isIntactIn(file, path)) {
      fetcher.fetchFile(file);
      disk.shelf().adopt(file);
      LOG.warn("{} was damaged, and is replaced with another replica's copy", path);
    }
  }

  /** A replica answers only once it has started, and so had all of its own files. */
  private boolean areTheOthersPastTheSnapshot() {
    try {
      for (int seat : peers.others()) {
        if (Standing.ask(peers, seat).last().getIndex() < disk.snapshot().last().getIndex()) {
          return false;
        }
      }
      return !peers.others().isEmpty();
    } catch (IOException e) {
      LOG.debug("{} has not heard from both others", peers, e);
      return false;
    }
  }
}

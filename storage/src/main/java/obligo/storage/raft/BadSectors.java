package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Path;
import obligo.storage.ReplicaStatus.Phase;
import obligo.storage.disk.FailedRead;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up a file that start after start has failed to read. The disk may yet recover, so this is
 * done only while both other replicas have read all of theirs. To the barrier it is an old disk.
 */
final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
  private static final int STARTS_TO_GIVE_UP = 10;

  private final Peers peers;
  private final ReplicaFolder disk;
  private @Nullable Path failing;
  private int failures;

  BadSectors(Peers peers, ReplicaFolder disk) {
    this.peers = peers;
    this.disk = disk;
  }

  /** See {@link ReplicaFolder#recover}. It throws even if it has given a file up. */
  Snapshot recover() throws IOException {
    try {
      Snapshot snapshot = disk.recover();
      failing = null;
      return snapshot;
    } catch (FailedRead e) {
      failures = e.file().equals(failing) ? failures + 1 : 1;
      failing = e.file();
      if (failures >= STARTS_TO_GIVE_UP && areTheOthersWhole()) {
        LOG.warn("{} goes on without {}, and catches up. Check the disk", peers, e.file());
        disk.moveToLost(e.file());
      }
      throw e;
    }
  }

  private boolean areTheOthersWhole() {
    try {
      for (int seat : peers.others()) {
        Phase phase = Standing.ask(peers, seat).phase();
        if (phase == Phase.DOWN || phase == Phase.CATCHING_UP) {
          return false;
        }
      }
      return !peers.alone();
    } catch (IOException e) {
      LOG.debug("{} keeps an unreadable file, since another replica is away", peers, e);
      return false;
    }
  }
}

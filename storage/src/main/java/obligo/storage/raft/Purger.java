package obligo.storage.raft;

import java.io.IOException;
import java.util.List;
import obligo.storage.disk.LentFiles;
import obligo.storage.disk.ReplicaFolder;

/**
 * Drops the entries that a snapshot has replaced, but not yet those for a follower that has fetched
 * an earlier one. Installing it takes a second or more. Under load the follower would then find its
 * next entry gone again, and would fetch snapshots for ever.
 */
final class Purger {
  /** A follower that needs more than this allows, or has died, must fetch a later snapshot. */
  private static final int FREE_BYTES_FOR_EACH_HELD = 4;

  private final Member member;
  private final Peers peers;
  private final ReplicaFolder disk;
  private long allowed = -1;
  private long purged = -1;

  Purger(Member member, Peers peers, ReplicaFolder disk) {
    this.member = member;
    this.peers = peers;
    this.disk = disk;
  }

  /** A saved snapshot has replaced the entries up to this one. */
  void allowThrough(long index) throws IOException {
    allowed = index;
    long mostBytes = disk.freeBytes() / FREE_BYTES_FOR_EACH_HELD;
    for (Sender sender : senders()) {
      long held = sender.heldFrom();
      if (held <= index
          && (sender.silentMs() > LentFiles.MOST_IDLE.toMillis()
              || disk.logBytes(held, index) > mostBytes)) {
        sender.holdFrom(Sender.NOTHING_HELD);
      }
    }
  }

  /** A disk that is short of room holds nothing for anybody. */
  void purge(boolean roomy) throws IOException {
    long through = allowed;
    for (Sender sender : roomy ? senders() : List.<Sender>of()) {
      through = Math.min(through, sender.heldFrom() - 1);
    }
    if (through > purged) {
      member.wholeLog().purgeThrough(through);
      purged = through;
    }
  }

  private List<Sender> senders() {
    return peers.others().stream().flatMap(seat -> member.senderTo(seat).stream()).toList();
  }
}

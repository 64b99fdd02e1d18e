package obligo.monitor.owner;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import obligo.verdicts.VerdictProducer;

/**
 * Paces a hub's verdicts for the epochs that its pending set keeps in runs. One event may decide a
 * run of any length, and each of its epochs takes room, here and in the log, until its verdicts are
 * logged. So a group gives only some of them in a turn, and is woken again for the rest.
 */
final class OldVerdictWindow {
  /** A group may always have so many, so one with a long deadline does not wait for a flood. */
  private static final int LEAST_EPOCHS_A_TURN = 16;

  /** An epoch that is out of its run, with its decisions and the evidence of one. */
  private static final int BYTES_AN_EPOCH = 800;

  /** More would keep the log's state machine from the other owners' records for too long. */
  private static final int MOST_BYTES = 8 << 20;

  private final Set<InstanceGroup> waiting = new LinkedHashSet<>();
  private long size;

  /** How many groups were woken to share the window, and one for a group that is yet to come. */
  private int sharers = 1;

  private long unlogged;

  /** So many of {@link #unlogged} had been decided when the producer's news had {@link #stamp}. */
  private long stamped;

  private long stamp;
  private boolean logIsFull;

  /** How many epochs a group may take out of their runs in this turn. */
  long allowance() {
    return Math.max(LEAST_EPOCHS_A_TURN, Math.min(size - unlogged, size / sharers));
  }

  /** A verdict in the middle of a run makes two of it, for which the log must have room. */
  boolean maySplitRuns() {
    return !logIsFull;
  }

  void spend(long epochs) {
    unlogged += epochs;
  }

  /** Has a group woken when it may give more. */
  void await(InstanceGroup group) {
    waiting.add(group);
  }

  /** Forgets what the log has taken, and wakes the groups that waited for that. */
  void update(VerdictProducer producer, long roomBytes, Consumer<InstanceGroup> wake) {
    var pending = producer.pending();
    int rules = pending.triggersAt(pending.next()).onEpoch().length;
    size = Math.min(roomBytes, MOST_BYTES) / (BYTES_AN_EPOCH + (long) Integer.BYTES * rules);
    boolean hasMoreRoom = logIsFull && !producer.logIsFull();
    logIsFull = producer.logIsFull();
    if (stamped == 0 || producer.logged(stamp)) {
      hasMoreRoom |= stamped > 0;
      unlogged -= stamped;
      stamped = unlogged;
      stamp = producer.newsStamp();
    }
    if (hasMoreRoom) {
      List<InstanceGroup> woken = List.copyOf(waiting);
      waiting.clear();
      sharers = woken.size() + 1;
      woken.forEach(wake);
    }
  }
}

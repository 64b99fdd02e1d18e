package obligo.monitor.owner;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import obligo.verdicts.VerdictProducer;

/**
 * Paces a hub's verdicts for the epochs that its pending set keeps in runs. One event may decide a
 * run of any length, for any number of rules. Each of its epochs takes room, here and in the log,
 * until its verdicts are logged, and so does each verdict that is not met. So a group gives only
 * some of them in a turn, and is woken again for the rest.
 */
final class OldVerdictWindow {
  /**
   * A group that owes no more than these gives them even if the window is full, so one with a long
   * deadline does not wait for a flood.
   */
  private static final int FEW_VERDICTS = 16;

  /** An epoch that is out of its run, with its decisions but without its list of rules. */
  private static final int BYTES_AN_EPOCH = 700;

  /** A verdict of broken or undecided, with its evidence. */
  private static final int BYTES_A_FAILURE = 100;

  /** More would keep the log's state machine from the other owners' records for too long. */
  private static final int MOST_BYTES = 8 << 20;

  /** The waiting groups that got no room in their last turn. They are woken first. */
  private final Set<InstanceGroup> passedOver = new LinkedHashSet<>();

  /** The other waiting groups. */
  private final Set<InstanceGroup> served = new LinkedHashSet<>();

  private long sizeBytes;
  private long bytesAnEpoch = BYTES_AN_EPOCH;

  /** How many groups were woken to share the window, and one for a group that is yet to come. */
  private int sharers = 1;

  private long unloggedBytes;

  /** So much of {@link #unloggedBytes} was spent when the producer's news had {@link #stamp}. */
  private long stampedBytes;

  private long stamp;
  private boolean logIsFull;

  /** One group's use of the window, while it gives verdicts once. */
  final class Turn {
    private final boolean owesFew;
    private long failuresLeft = Math.max(FEW_VERDICTS, sizeBytes / BYTES_A_FAILURE / sharers);
    private boolean wasServed;

    private Turn(boolean owesFew) {
      this.owesFew = owesFew;
    }

    /** Charges the window with a verdict for an old epoch, unless that must wait. */
    boolean admit(boolean isInARun, boolean isFailure) {
      long bytes = (isInARun ? bytesAnEpoch : 0) + (isFailure ? BYTES_A_FAILURE : 0);
      if (bytes == 0) {
        return true;
      }
      if (!owesFew && (unloggedBytes > sizeBytes || failuresLeft == 0)) {
        return false;
      }
      unloggedBytes += bytes;
      failuresLeft -= isFailure ? 1 : 0;
      wasServed = true;
      return true;
    }

    /** Has the group woken when it may give more. */
    void await(InstanceGroup group) {
      if (wasServed) {
        passedOver.remove(group);
        served.add(group);
      } else if (!served.contains(group)) {
        passedOver.add(group);
      }
    }
  }

  /** Begins the turn of a group that knows so many verdicts for old epochs. */
  Turn turn(long owed) {
    return new Turn(owed <= FEW_VERDICTS);
  }

  /** A verdict in the middle of a run makes two of it, for which the log must have room. */
  boolean maySplitRuns() {
    return !logIsFull;
  }

  /** Forgets what the log has taken, and wakes the groups that waited for that. */
  void update(VerdictProducer producer, long roomBytes, Consumer<InstanceGroup> wake) {
    var pending = producer.pending();
    int rules = pending.triggersAt(pending.next()).onEpoch(pending.next()).length;
    sizeBytes = Math.min(roomBytes, MOST_BYTES);
    bytesAnEpoch = BYTES_AN_EPOCH + (long) Integer.BYTES * rules;
    boolean hasMoreRoom = logIsFull && !producer.logIsFull();
    logIsFull = producer.logIsFull();
    if (stampedBytes == 0 || producer.logged(stamp)) {
      hasMoreRoom |= stampedBytes > 0;
      unloggedBytes -= stampedBytes;
      stampedBytes = unloggedBytes;
      stamp = producer.newsStamp();
    }
    if (hasMoreRoom) {
      sharers = passedOver.size() + served.size() + 1;
      passedOver.forEach(wake);
      served.forEach(wake);
      passedOver.clear();
      served.clear();
    }
  }
}

package obligo.engine.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;
import obligo.protocol.Coverage;

/**
 * Merges how far each member has answered into one epoch and a few exceptions.
 *
 * <p>Members never answer at the same moment, and to name all that the first one leaves behind
 * would cost members squared. So the common epoch waits for every member that has kept up so far,
 * but only for a while. One that misses it is late, and is not waited for until it has caught up.
 */
final class MergedCoverage {
  /** How long the common epoch waits for the rest once some member is beyond it. */
  static final long PATIENCE_MS = 100;

  /** A longer list of late members is published only once in each such wait. */
  private static final int FEW = 8;

  private final int[] members;
  private final long[] reached;
  private Coverage published;
  private long common;

  /** How many members are exactly at the common epoch, and so keep it from moving. */
  private int awaited;

  /** The last epoch whose silence some member has reported and somebody may be waiting for. */
  private long lead;

  private boolean hasChanged;
  private boolean isWithheld;
  private long deadlineMs = Long.MAX_VALUE;
  private long leadAtDeadline;

  /**
   * Nothing is asked about the epochs through {@code start}, so all members have answered those.
   */
  MergedCoverage(int[] members, long start) {
    this.members = members;
    reached = new long[members.length];
    Arrays.fill(reached, start);
    published = Coverage.of(start);
    common = start;
    lead = start;
    awaited = members.length;
  }

  Coverage published() {
    return published;
  }

  /** When {@link #publish} must be called even if no member has moved. */
  long deadlineMs() {
    return deadlineMs;
  }

  /**
   * @param member its place among the members
   * @param telling the last epoch of its answers that is worth passing on without the others'
   */
  void advance(int member, long through, long telling) {
    if (through > reached[member]) {
      awaited -= reached[member] == common ? 1 : 0;
      hasChanged |= reached[member] < common || awaited == 0;
      reached[member] = through;
      lead = Math.max(lead, telling);
    }
  }

  /** Brings {@link #published} up to date, if it is time to. True if that has changed it. */
  boolean publish(long nowMs) {
    boolean isOverdue = nowMs >= deadlineMs;
    Coverage before = published;
    if (isOverdue) {
      common = Math.max(common, leadAtDeadline);
    }
    if (hasChanged || isOverdue) {
      hasChanged = false;
      Coverage current = merge();
      isWithheld = !isOverdue && current.late().size() > FEW;
      published = isWithheld ? published : current;
    }
    if (!isWithheld && common >= leadAtDeadline) {
      deadlineMs = Long.MAX_VALUE;
    }
    if (deadlineMs == Long.MAX_VALUE && (isWithheld || lead > common)) {
      deadlineMs = nowMs + PATIENCE_MS;
      leadAtDeadline = lead;
    }
    return !published.equals(before);
  }

  private Coverage merge() {
    long least = Epochs.FOREVER;
    List<Coverage.Late> late = new ArrayList<>();
    for (int member = 0; member < members.length; member++) {
      if (reached[member] < common) {
        late.add(new Coverage.Late(members[member], reached[member]));
      } else {
        least = Math.min(least, reached[member]);
      }
    }
    // Members that have ended must not make all the others late for ever.
    common = least < Epochs.FOREVER || late.isEmpty() ? least : Math.max(common, lead);
    awaited = 0;
    for (long epoch : reached) {
      awaited += epoch == common ? 1 : 0;
    }
    return new Coverage(common, List.copyOf(late));
  }
}

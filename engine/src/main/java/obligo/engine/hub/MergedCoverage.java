package obligo.engine.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import obligo.model.Epochs;
import obligo.protocol.Coverage;

/**
 * Merges how far each member has answered into one epoch and a few exceptions.
 *
 * <p>Members never answer at the same moment, and to name all that the first one leaves behind
 * would cost members squared. So the common epoch waits for every member that has kept up so far,
 * but only for a while. One that misses it is late, and is not waited for until it has caught up,
 * neither here nor in later groups.
 */
final class MergedCoverage {
  /** How long the common epoch waits for the rest once some member is beyond it. */
  static final long PATIENCE_MS = 80;

  private static final long EPOCH_MS = 100;

  private final int[] members;
  private final long[] reached;

  /** Members that were late elsewhere, and have yet to answer here. */
  private final boolean[] isExcused;

  /** Members whose last advance left them late. */
  private final BitSet stragglers = new BitSet();

  private final BitSet unended = new BitSet();

  /** Those of them that have ended since. */
  private final BitSet ending = new BitSet(0);

  private final Agenda agenda;
  private Coverage published;
  private long common;

  /** How many members are exactly at the common epoch, and so keep it from moving. */
  private int awaited;

  /** The last epoch whose silence some member has reported and somebody may be waiting for. */
  private long lead;

  private boolean hasChanged;
  private long deadlineMs = Long.MAX_VALUE;
  private long leadAtDeadline;

  /** Nothing is asked about a member's epochs before its first, so it has answered those. */
  MergedCoverage(int[] members, long[] firstEpochs, Agenda agenda) {
    this.members = members;
    this.agenda = agenda;
    common = Arrays.stream(firstEpochs).min().orElse(0) - 1;
    published = Coverage.of(common);
    lead = common;
    reached = new long[members.length];
    isExcused = new boolean[members.length];
    for (int member = 0; member < members.length; member++) {
      reached[member] = firstEpochs[member] - 1;
      unended.set(members[member]);
      isExcused[member] = agenda.rounds().isLate(members[member]);
      awaited += reached[member] == common && !isExcused[member] ? 1 : 0;
    }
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
      awaited -= reached[member] == common && !isExcused[member] ? 1 : 0;
      isExcused[member] = false;
      hasChanged |= reached[member] < common || awaited == 0;
      reached[member] = through;
      stragglers.set(member, through < common);
      ending.set(members[member], through == Epochs.FOREVER);
      lead = Math.max(lead, telling);
    }
  }

  /** The nodes that are published to have more to say. Do not change it. */
  BitSet unended() {
    return unended;
  }

  /** Publishes which nodes have ended since the last call, and returns them. */
  BitSet publishEnds() {
    var ended = (BitSet) ending.clone();
    unended.andNot(ending);
    ending.clear();
    return ended;
  }

  /** Whether more than so many members have got further and stayed late, since it last said so. */
  boolean takeStragglers(int most) {
    boolean areMany = stragglers.cardinality() > most;
    if (areMany) {
      stragglers.clear();
    }
    return areMany;
  }

  long lead() {
    return lead;
  }

  /** Notes that somebody waits for the members to pass an epoch. False if that is no news. */
  boolean urge(long epoch) {
    boolean isNews = epoch > Math.max(lead, common);
    lead = Math.max(lead, epoch);
    return isNews;
  }

  /** Whether some member is beyond the common epoch, so that the others may yet become late. */
  boolean isLed() {
    return lead > common;
  }

  /**
   * Brings what is published up to date, if it is time to.
   *
   * @param horizon no member is late for want of an epoch after this, which no node has reached
   */
  void publish(long nowMs, long horizon) {
    long present = Math.min(lead, horizon);
    boolean isOverdue = nowMs >= deadlineMs;
    if (isOverdue) {
      common = Math.max(common, leadAtDeadline);
    }
    if (hasChanged || isOverdue || (awaited == 0 && present > common)) {
      hasChanged = false;
      published = merge(present, horizon);
    }
    if (common >= leadAtDeadline) {
      deadlineMs = Long.MAX_VALUE;
    }
    if (deadlineMs == Long.MAX_VALUE && present > common) {
      // Nodes tell of an even epoch only with the next, unless they happen to be asked between.
      boolean isEarly = present == common + 1 && present % 2 == 0;
      deadlineMs = nowMs + PATIENCE_MS + (isEarly ? EPOCH_MS : 0);
      leadAtDeadline = present;
    }
  }

  private long leastAwaited() {
    long least = Epochs.FOREVER;
    for (int member = 0; member < members.length; member++) {
      if (reached[member] >= common && !isExcused[member]) {
        least = Math.min(least, reached[member]);
      }
    }
    return least;
  }

  private Coverage merge(long present, long horizon) {
    agenda.chargeLooks(members.length / Agenda.NEIGHBOURS_A_LOOK);
    long least = leastAwaited();
    // Members that have ended must not make all the others late for ever.
    common =
        least < Epochs.FOREVER || Arrays.stream(reached).allMatch(each -> each == least)
            ? least
            : Math.max(common, present);
    awaited = 0;
    List<Coverage.Late> late = new ArrayList<>();
    for (int member = 0; member < members.length; member++) {
      awaited += reached[member] == common && !isExcused[member] ? 1 : 0;
      if (reached[member] < common) {
        late.add(new Coverage.Late(members[member], reached[member]));
      }
    }
    // If most are late then a few are early, and the rest are still worth waiting for.
    for (Coverage.Late each : 2 * late.size() <= members.length ? late : List.<Coverage.Late>of()) {
      if (each.through() < horizon) {
        agenda.rounds().noteLate(each.node());
      }
    }
    return new Coverage(common, List.copyOf(late));
  }
}

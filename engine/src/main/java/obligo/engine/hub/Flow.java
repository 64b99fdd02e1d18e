package obligo.engine.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the route of the obligations about one group that one feed could answer. Forwarding costs
 * a row for each obligation and member, and a {@link Rendezvous} a row for each event.
 *
 * <p>It forwards until that has wasted as much as a rendezvous would cost to start, and gives a
 * rendezvous up if it costs twice what forwarding would. Obligations that are older than the
 * rendezvous count in the same way: a few are forwarded, and a backlog has the members feed its
 * epochs once. Every route gives the same answers.
 */
final class Flow {
  /** A rendezvous is judged after each so many epochs. */
  private static final int TRIAL_EPOCHS = 16;

  /** If it has the room, a rendezvous serves an owner that is so many epochs late. */
  private static final int LATE_EPOCHS = 600;

  private final int members;
  private final long longestPast;
  private final LongFunction<Rendezvous> opener;

  /** All that are open. Those that are not current close when their obligations have ended. */
  private final List<Rendezvous> open = new ArrayList<>();

  private @Nullable Rendezvous current;

  /** Rows for each epoch. Until a rendezvous has measured it, the least that it could be. */
  private double feedRate;

  private double wasted;

  /** The newest epoch of the instances that have asked, by estimate. */
  private long present;

  private long trialStart;

  /** The rate is measured from this epoch on, before which so many rows were fed. */
  private long firstFed;

  private long fedBeforeTrial;
  private long servedInTrial;

  /** The opener starts a rendezvous whose feeds begin at an epoch. */
  Flow(int members, long longestPast, LongFunction<Rendezvous> opener) {
    this.members = members;
    this.longestPast = longestPast;
    this.opener = opener;
    feedRate = members;
  }

  /**
   * Where an obligation with this window goes, or null if it is to be forwarded.
   *
   * @param horizon an epoch that the present is unlikely to have passed, though a window may have
   */
  @Nullable Rendezvous route(long from, long to, long horizon) {
    long epoch = Math.min(horizon, Math.min(to, from + longestPast));
    present = Math.min(present, horizon);
    if (epoch > present) {
      wasted = Math.max(0, wasted - feedRate * (double) (epoch - present));
      present = epoch;
    }
    if (current == null || from < current.first()) {
      wasted += members;
      long age = Math.max(0, present - from);
      if (wasted < feedRate * (double) (TRIAL_EPOCHS + age)) {
        return null;
      }
      // It begins earlier than need be, since older obligations are likely to follow.
      begin(Math.max(0, from - TRIAL_EPOCHS / 2 - Math.min(age, LATE_EPOCHS)));
    }
    servedInTrial++;
    return current;
  }

  int openCount() {
    return open.size();
  }

  /** Joins what has been fed, and closes or trims each rendezvous, which may take so many bytes. */
  void tend(long mostBytes) {
    if (current != null && current.through() - trialStart >= TRIAL_EPOCHS) {
      judge(current);
    }
    for (var each = open.iterator(); each.hasNext(); ) {
      Rendezvous rendezvous = each.next();
      rendezvous.join();
      boolean isCurrent = rendezvous.equals(current);
      rendezvous.trim(LATE_EPOCHS + longestPast, isCurrent ? mostBytes : 0);
      if (!isCurrent && rendezvous.isIdle()) {
        rendezvous.close();
        each.remove();
      }
    }
  }

  private void begin(long from) {
    current = opener.apply(from);
    open.add(current);
    wasted = 0;
    firstFed = from;
    fedBeforeTrial = 0;
    trialStart = present;
    servedInTrial = 0;
  }

  private void judge(Rendezvous rendezvous) {
    long through = rendezvous.through();
    if (through >= Epochs.FOREVER) {
      return;
    }
    feedRate = (rendezvous.rowsFed() - fedBeforeTrial) / (double) (through + 1 - firstFed);
    if (feedRate * (double) (through - trialStart) > 2.0 * members * (double) servedInTrial) {
      current = null;
    }
    fedBeforeTrial = rendezvous.rowsFed();
    firstFed = through + 1;
    trialStart = through;
    servedInTrial = 0;
  }
}

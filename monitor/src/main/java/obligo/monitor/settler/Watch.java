package obligo.monitor.settler;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Set;
import obligo.language.State;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.MatchRoom;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.DigestTable;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/** An obligation of atoms, while a settler looks for its matches. */
final class Watch implements Runnable {
  /** A count of matches takes this many bits of {@link #counts}. Later selectors get no limit. */
  private static final int COUNT_BITS = 3;

  private static final int COUNTED_SELECTORS = Long.SIZE / COUNT_BITS;

  /** A past of so many epochs brings few matches, unless they have fields. */
  private static final long SHORT_PAST_EPOCHS = 256;

  private static final long[] NO_ROW = {};

  /** Old values, up to but not including the epoch {@code next}. */
  private record Replayed(States states, long next) {}

  /**
   * Matches that are not to be sent yet, and where they are counted. The rest is how the watch
   * stood before it found them.
   */
  private record Held(Matches matches, MatchRoom room, long cursor, long counts, int unsatisfied) {}

  final IncomingObligation asked;
  final boolean testsEvents;
  private final int node;
  private long counts;
  private int unsatisfied;

  // Its place in a WatchTable.
  @Nullable DigestTable<Watch> table;
  int handle;

  /** The watches with which it waits for the window of a state to begin, if it does. */
  @Nullable Set<Watch> upcoming;

  /** While it is deferred: what has been found so far, and the first epoch not yet searched. */
  private @Nullable Held held;

  long cursor;

  /** The number of the last sweep that it has been in: see {@link SweepOrder}. */
  int sweep;

  /** While it is deferred: its states as {@link OldStates} has replayed them, if it has. */
  private @Nullable Replayed replayed;

  Watch(IncomingObligation asked, int node) {
    this.asked = asked;
    this.node = node;
    this.testsEvents = asked.template().isTestedAtSettler();
    this.unsatisfied = asked.template().selectors();
    this.cursor = asked.from();
  }

  /** Its obligation has ended. */
  @Override
  public void run() {
    if (table != null) {
      table.remove(handle);
    }
    if (upcoming != null) {
      upcoming.remove(this);
    }
    takeHeld();
  }

  /** Holds its matches back, and counts them here, until it has had all its past. */
  void defer(MatchRoom room) {
    holdAnew(room);
    asked.onEnd(this);
    asked.setStatus(Status.DEFERRED);
  }

  /** Sends what it has held back, if it was deferred. */
  void endDeferral() {
    Matches matches = takeHeld();
    if (matches != null) {
      asked.addMatches(matches);
      asked.setStatus(Status.READY);
    }
  }

  /** Whether what it holds back fills the room for that by itself. */
  boolean holdsTooMuch() {
    return held != null && held.room.isFilledBy(MatchRoom.weigh(held.matches));
  }

  /** Sends what it has found so far, and stays deferred. */
  void sendSlice() {
    MatchRoom room = requireNonNull(held).room;
    asked.addMatches(requireNonNull(takeHeld()));
    holdAnew(room);
  }

  /**
   * Forgets what it holds back, if that is much and others alone fill the room for it. So at least
   * one of them always goes on. Returns whether it did.
   */
  boolean giveWay() {
    long bytes = held == null ? 0 : MatchRoom.weigh(held.matches);
    if (held == null || bytes == 0 || !held.room.isFullWithout(bytes)) {
      return false;
    }
    held.room.add(-bytes);
    cursor = held.cursor;
    counts = held.counts;
    unsatisfied = held.unsatisfied;
    holdAnew(held.room);
    return true;
  }

  /**
   * Whether the epochs before {@code next} may bring it many matches that must be sent as they are.
   * Those with fields need not be: see {@link Status#TOO_LARGE}.
   */
  boolean mayNeedMuchRoom(long next) {
    Template template = asked.template();
    for (int slot = 0; slot < template.selectors() && !template.bringsFields(); slot++) {
      Selector selector = template.selector(slot);
      int limit = asked.limit(selector);
      if ((limit == 0 || limit > MatchRoom.FEW)
          && Math.min(next, asked.last(selector)) - asked.first(selector) > SHORT_PAST_EPOCHS) {
        return true;
      }
    }
    return false;
  }

  /** Searches these epochs of a history for one of its selectors. Returns its work. */
  int search(History history, int slot, long from, long to, IntArrayList found) {
    Selector selector = asked.template().selector(slot);
    long first = Math.max(from, asked.first(selector));
    long last = Math.min(to, asked.last(selector));
    if (first > last || hasEnough(slot) || asked.isOver()) {
      return 0;
    }
    int limit = asked.limit(selector);
    int withKey =
        history.find(
            asked,
            first,
            last,
            limit > 0 && selector.wantsLatest() ? limit : Integer.MAX_VALUE,
            found);
    for (int i = found.size() - 1; i >= 0 && !hasEnough(slot) && !asked.isOver(); i--) {
      report(history, found.getInt(i), slot);
    }
    return 1 + withKey;
  }

  /** Takes an event of the epoch that has just been saved, whose key it may have. */
  void offer(History history, int entry) {
    int slot = asked.template().slotOf(history.index());
    if (slot < 0 || asked.isOver() || !asked.mayHaveKey(history.high(entry), history.low(entry))) {
      return;
    }
    Selector selector = asked.template().selector(slot);
    long epoch = history.epoch(entry);
    if (epoch >= asked.first(selector)
        && epoch <= asked.last(selector)
        && !hasEnough(slot)
        && asked.accepts(history.rows(), history.rowAt(entry))) {
      asked.bindTo(history.high(entry), history.low(entry));
      report(history, entry, slot);
      finishIfSatisfied();
    }
  }

  /** Takes a key that has just changed. Its value at the start of a window is read, not offered. */
  void offer(States.Key key, long epoch) {
    Template template = asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      Selector selector = template.selector(slot);
      if (selector.index().ofState()
          && selector.index().state().id() == key.state.id()
          && epoch > asked.first(selector)
          && epoch <= asked.last(selector)
          && asked.mayHaveKey(key.high, key.low)) {
        asked.bindTo(key.high, key.low);
        reportState(slot, epoch, key.value());
      }
    }
  }

  void setReplayed(States states, long next) {
    replayed = new Replayed(states, next);
  }

  boolean hasReplayed(long epoch) {
    return replayed != null && epoch < replayed.next;
  }

  /** The first epoch after this one in which the window of a state begins, or {@code FOREVER}. */
  long nextWindowAfter(long epoch) {
    long next = FOREVER;
    for (int slot = 0; slot < asked.template().selectors(); slot++) {
      Selector selector = asked.template().selector(slot);
      if (selector.index().ofState() && asked.first(selector) > epoch) {
        next = Math.min(next, asked.first(selector));
      }
    }
    return next;
  }

  /**
   * Reports all that its states have been so far, in the windows that begin in these epochs. The
   * settler must have reached them: a key's present value says nothing of a later epoch.
   */
  void readStates(States present, long from, long through) {
    Template template = asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      Selector selector = template.selector(slot);
      long first = asked.first(selector);
      if (selector.index().ofState() && first >= from && first <= through) {
        long last = asked.last(selector);
        if (replayed != null
            && first < present.firstHeld()
            && hasReplayed(Math.min(last, present.firstHeld()))) {
          // Both know the value in the epoch of the seam, so a change just after it is not lost.
          long seam = Math.min(last, replayed.next - 1);
          readState(replayed.states, slot, first, seam, first);
          if (seam < last) {
            readState(present, slot, seam, last, seam + 1);
          }
        } else {
          readState(present, slot, first, last, first);
        }
      }
    }
    replayed = null;
  }

  /** Returns whether it wants no more. */
  boolean finishIfSatisfied() {
    boolean satisfied = unsatisfied == 0 && asked.template().selectors() > 0;
    if (satisfied) {
      asked.setStatus(Status.FINISHED);
    }
    return satisfied;
  }

  private void readState(States states, int slot, long first, long last, long reportFrom) {
    State state = asked.template().selector(slot).index().state();
    States.Key key = first > last ? null : states.find(state, asked, first, last);
    if (key != null) {
      asked.bindTo(key.high, key.low);
      key.read(
          first,
          last,
          (epoch, value) -> {
            if (epoch >= reportFrom) {
              reportState(slot, epoch, value);
            }
          });
    }
  }

  private void reportState(int slot, long epoch, int value) {
    add(epoch, slot, value, NO_ROW, 0);
  }

  private void report(History history, int entry, int slot) {
    add(history.epoch(entry), slot, 1, history.rows(), history.rowAt(entry));
    if (countsDown(slot)) {
      counts += 1L << (COUNT_BITS * slot);
      unsatisfied -= hasEnough(slot) ? 1 : 0;
    }
  }

  private void add(long epoch, int slot, int amount, long[] rows, int at) {
    if (held == null) {
      asked.addMatch(epoch, node, slot, amount, rows, at);
      return;
    }
    long before = MatchRoom.weigh(held.matches);
    held.matches.add(epoch, node, slot, amount, rows, at);
    long growth = MatchRoom.weigh(held.matches) - before;
    held.room.add(growth);
    if (growth > 0 && asked.template().bringsFields() && held.room.isFull()) {
      asked.setStatus(Status.TOO_LARGE);
    }
  }

  private void holdAnew(MatchRoom room) {
    held = new Held(new Matches(asked.template()), room, cursor, counts, unsatisfied);
  }

  private @Nullable Matches takeHeld() {
    Held taken = held;
    held = null;
    if (taken == null) {
      return null;
    }
    taken.room.add(-MatchRoom.weigh(taken.matches));
    return taken.matches;
  }

  /** The latest matches are never all in before the window ends, so only the earliest count. */
  private boolean countsDown(int slot) {
    Selector selector = asked.template().selector(slot);
    int limit = asked.limit(selector);
    return limit > 0
        && limit < 1 << COUNT_BITS
        && slot < COUNTED_SELECTORS
        && !selector.wantsLatest();
  }

  private boolean hasEnough(int slot) {
    return counts != 0
        && countsDown(slot)
        && ((counts >>> (COUNT_BITS * slot)) & ((1 << COUNT_BITS) - 1))
            >= asked.template().selector(slot).limit();
  }
}

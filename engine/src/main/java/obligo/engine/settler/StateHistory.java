package obligo.engine.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.State;
import obligo.language.StateStart;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.Prefetch;
import obligo.protocol.Feed;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The values of one state's keys at one node, in the epochs from {@code first} until {@link #next}.
 *
 * <p>A gap or a {@code restate} sets all keys at once, and is kept once, as a <b>reset</b>. A key's
 * value is that of its own last event or of the last reset, whichever came later.
 *
 * <p>When the heap is short it <b>sheds</b> its older epochs to its {@link StatePast}. A reader
 * asks for the {@linkplain #partWith part} that has an epoch, which is a history too.
 */
final class StateHistory {
  /** Takes a key's value from an epoch on. It may be the value that the key had before. */
  interface Sink {
    void value(long epoch, int value);
  }

  /** A row of a {@link Feed}. */
  record Change(long epoch, long keyHigh, int keyLow, int value) {}

  /** A key is busy once it has been set so often within so many epochs. */
  private static final int BUSY_CHANGES = 6;

  private static final int BUSY_EPOCHS = 24;

  private StateLog log = new StateLog();

  /** It always has an entry before {@code first}. */
  private final Timeline resets;

  private long first;
  private long next;

  /** Its epochs before this one were {@linkplain #shedBefore shed}, and so are not unknown. */
  private long shedUntil;

  private StatePast past = new StatePast();

  /** No more keys than this differ from the last reset. */
  private long mostSetKeys = Integer.MAX_VALUE;

  private long countedAt = -1;

  private StateHistory(long first, long next, Timeline resets) {
    this.first = first;
    this.next = next;
    this.resets = resets;
  }

  /** A history in which all keys have one value just before its first epoch. */
  static StateHistory startingAt(long first, int value) {
    var resets = new Timeline();
    resets.set(first - 1, value);
    return new StateHistory(first, first, resets);
  }

  long first() {
    return first;
  }

  long next() {
    return next;
  }

  /** Whether its keys have no more than so many values in all. */
  boolean holdsAtMost(int values) {
    return log.size() <= values;
  }

  /** It is another object after a checkpoint. */
  StateLog log() {
    return log;
  }

  /** Nobody else changes them. */
  Timeline resets() {
    return resets;
  }

  /**
   * Takes what it lacks of these epochs, unless it lacks earlier ones too.
   *
   * @param added null if the first version of the rules has the state
   */
  void follow(Batch whole, State state, @Nullable StateStart added, KeyDigest digest) {
    Batch epochs = whole.forStates();
    if (next < epochs.epoch() || next > epochs.through()) {
      return;
    }
    if (epochs.end() != Batch.End.SEAL) {
      reset(Matches.UNKNOWN);
    } else if (next == epochs.epoch()) {
      if (epochs.restate()) {
        reset(added == null || added.isCoveredBy(epochs, state) ? Matches.OFF : Matches.UNKNOWN);
      }
      turn(epochs.events(), state, digest);
      mostSetKeys += epochs.events().size();
    }
    next = epochs.through() + 1;
  }

  /**
   * Takes an epoch as a gap if it has a late event of the state, since later events of its key may
   * have come before that. A source ends such an epoch as one, but may not have heard of an added
   * state.
   */
  void followALateTurn(Batch whole, State state) {
    List<Batch.Delay> delays = whole.marks().delays();
    for (int at = 0; at < delays.size() && next == whole.epoch(); at++) {
      int type = whole.events().get(at).type();
      if (delays.get(at).least() > 0 && (type == state.from().id() || type == state.to().id())) {
        reset(Matches.UNKNOWN);
        next++;
      }
    }
  }

  /** An upper bound on the keys that differ from the last reset, and so cannot be forgotten. */
  long mostSetKeys() {
    return Math.min(mostSetKeys, log.keys());
  }

  /** Makes that bound exact, by a walk through all rows. */
  void countSetKeys() {
    if (countedAt != next) {
      countedAt = next;
      int reset = resets.size() - 1;
      mostSetKeys =
          log.inForceBefore(log.size()).stream()
              .filter(row -> outlasts(row, reset) && log.value(row) != resets.value(reset))
              .count();
    }
  }

  /** Whether a key that has not been set is off, so that turning one off takes no room. */
  boolean isOffByDefault() {
    return resets.value(resets.size() - 1) == Matches.OFF;
  }

  private void reset(int value) {
    int last = resets.size() - 1;
    if (resets.value(last) == value
        && (log.size() == 0 || log.epoch(log.size() - 1) < resets.epoch(last))) {
      return;
    }

    resets.set(next, value);
  }

  /** The keys are digested first, so that their cache misses can overlap. */
  private void turn(List<Event> events, State state, KeyDigest digest) {
    int on = state.from().id();
    int off = state.to().id();
    var turns = new LongArrayList();
    for (int from = 0; from < events.size(); from += Prefetch.BUNCH) {
      turns.clear();
      for (Event event : events.subList(from, Math.min(events.size(), from + Prefetch.BUNCH))) {
        if (event.type() == on || event.type() == off) {
          List<Field> key = event.type() == on ? state.fromKey() : state.toKey();
          digest.beginKeyOfState();
          for (int i = 0; i < key.size(); i++) {
            digest.field(event, key.get(i));
          }
          digest.finish();
          turns.add(digest.high());
          turns.add(digest.low() << 1 | (event.type() == on ? Matches.ON : Matches.OFF));
        }
      }
      long sum = 0;
      for (int at = 0; at < turns.size(); at += 2) {
        sum += log.touch(turns.getLong(at));
      }
      Prefetch.keep(sum);
      for (int at = 0; at < turns.size(); at += 2) {
        long rest = turns.getLong(at + 1);
        log.set(turns.getLong(at), (int) (rest >>> 1), next, (int) rest & 1);
      }
    }
  }

  int size() {
    return log.keys();
  }

  /** Gives a key's value in the epoch {@code from}, and wherever it is set through {@code to}. */
  void read(long keyHigh, long keyLow, long from, long to, Sink sink) {
    readFrom(log.newest(keyHigh, (int) keyLow), from, to, sink);
  }

  /** The same for the key whose newest row in the log is this, if it has any. */
  void readFrom(int newest, long from, long to, Sink sink) {
    if (to >= next || (Math.max(from, first) < shedUntil && to >= first)) {
      throw new IllegalArgumentException("epochs %d to %d are not all held".formatted(from, to));
    }
    if (from < first) {
      sink.value(from, Matches.UNKNOWN);
    }
    long start = Math.max(from, first);
    var later = new IntArrayList();
    int row = log.lastThrough(newest, to);
    for (; row != StateLog.NONE && log.epoch(row) > start; row = log.earlier(row)) {
      later.push(row);
    }
    for (long epoch = start; epoch <= to; ) {
      row = !later.isEmpty() && log.epoch(later.topInt()) == epoch ? later.popInt() : row;
      int reset = resets.lastThrough(epoch);
      sink.value(epoch, outlasts(row, reset) ? log.value(row) : resets.value(reset));
      epoch =
          Math.min(
              later.isEmpty() ? Long.MAX_VALUE : log.epoch(later.topInt()),
              resets.epoch(reset + 1));
    }
  }

  /**
   * What a feed tells of some epochs, for the keys that it has chosen.
   *
   * @param isNew whether the reader knows nothing yet, and so needs the values at {@code from}
   */
  List<Change> changes(long from, long to, boolean isNew, LongPredicate chosen) {
    return changes(from, to, isNew, chosen, /* namesBusyKeys= */ false);
  }

  private List<Change> changes(
      long from, long to, boolean isNew, LongPredicate chosen, boolean namesBusyKeys) {
    List<Change> changes = new ArrayList<>();
    if (from < first) {
      changes.add(new Change(from, 0, 0, Feed.RESET + Matches.UNKNOWN));
      changes.addAll(to < first ? List.of() : changes(first, to, true, chosen, namesBusyKeys));
      return changes;
    }
    // A reader that comes from the forgotten epochs has been told that every key is unknown.
    boolean isStart = isNew || from == first;
    int reset = resets.lastThrough(from);
    for (int at = isStart ? reset : resets.lastThrough(from - 1) + 1;
        resets.epoch(at) <= to;
        at++) {
      changes.add(
          new Change(Math.max(from, resets.epoch(at)), 0, 0, Feed.RESET + resets.value(at)));
    }
    int later = log.firstRowFrom(isStart ? from + 1 : from);
    IntStream inForce =
        isStart
            ? log.inForceBefore(later).stream().filter(row -> outlasts(row, reset))
            : IntStream.empty();
    IntConsumer telling =
        row -> {
          if (chosen.test(log.high(row))) {
            int value =
                namesBusyKeys && row >= later && isBusyAndOff(row) ? Feed.BUSY : log.value(row);
            changes.add(
                new Change(Math.max(from, log.epoch(row)), log.high(row), log.low(row), value));
          }
        };
    inForce.forEach(telling);
    for (int row = later; row < log.size() && log.epoch(row) <= to; row++) {
      telling.accept(row);
    }
    changes.sort(Comparator.comparingLong(Change::epoch));
    return changes;
  }

  /** The same from whichever part has these epochs. See {@link Feed#namesBusyKeys}. */
  List<Change> changesInPart(
      long from, long to, boolean isNew, LongPredicate chosen, boolean namesBusyKeys) {
    return partWith(from).changes(from, to, isNew || from == first, chosen, namesBusyKeys);
  }

  /**
   * Whether a row's key is busy, and was off until then. An answer about it from there on, which
   * takes it to be off unless it says otherwise, then continues the feed.
   */
  private boolean isBusyAndOff(int row) {
    int oldest = log.earlierBy(row, BUSY_CHANGES - 1);
    return oldest != StateLog.NONE
        && log.epoch(row) - log.epoch(oldest) < BUSY_EPOCHS
        && log.value(log.earlier(row)) == Matches.OFF
        && outlasts(log.earlier(row), resets.lastThrough(log.epoch(row)));
  }

  boolean outlasts(int row, int reset) {
    return row != StateLog.NONE && log.epoch(row) >= resets.epoch(reset);
  }

  /** The epoch after which a key's value may first change again, as far as this part can tell. */
  long quietThrough(int newest, long epoch) {
    if (epoch < first) {
      return first - 1;
    }
    long reset = resets.epoch(resets.lastThrough(epoch) + 1);
    return Math.min(next, Math.min(reset, log.firstEpochAfter(newest, epoch))) - 1;
  }

  /** Its log has no epoch before this one. It is 0 if it has shed none that is still known. */
  long shedUntil() {
    return shedUntil;
  }

  /** Has it shed to the same past as another history of its state. */
  void shareThePastOf(StateHistory other) {
    past = other.past;
  }

  StatePast past() {
    return past;
  }

  /** Moves the epochs before one to the disk. If that has no room, only a replay can tell them. */
  void shedBefore(long epoch, Scratch scratch) {
    if (epoch > Math.max(first, shedUntil)) {
      past.add(
          shedUntil,
          epoch,
          () -> {
            StateHistory page = before(epoch);
            return page.log.moveTo(scratch) ? page : null;
          });
      dropRowsBefore(epoch);
      shedUntil = epoch;
    }
  }

  /** A copy that has not taken the epochs from this one on. */
  StateHistory before(long epoch) {
    var copy =
        new StateHistory(first, Math.max(first, epoch), resets.before(Math.max(first, epoch)));
    int end = log.firstRowFrom(copy.next);
    copy.log = log.with(row -> row < end);
    copy.shedUntil = shedUntil;
    return copy;
  }

  /**
   * The first epoch from this one on that was shed and is not kept, or else the greatest number.
   */
  long endOfKept(long epoch) {
    long end = Math.max(epoch, first);
    end = end < shedUntil ? past.endOfKept(end) : end;
    return end < shedUntil ? end : Long.MAX_VALUE;
  }

  /**
   * The history to read an epoch from, and those after it up to {@link #endOfPart}. It is an error
   * if that is not {@linkplain #endOfKept kept}.
   */
  StateHistory partWith(long epoch) {
    return epoch < first || epoch >= shedUntil ? this : Objects.requireNonNull(past.holding(epoch));
  }

  /** The end of what one part has from an epoch on. It is that epoch if it is not kept. */
  long endOfPart(long epoch) {
    if (epoch >= shedUntil) {
      return Long.MAX_VALUE;
    }
    StateHistory part = epoch < first ? null : past.holding(epoch);
    return part == null ? Math.max(epoch, first) : part.next;
  }

  /**
   * The last epoch that one reading from another may cover, if it is to meet about so many changes
   * at most. It is before that other if that is not kept.
   */
  long lastToRead(long from, int mostChanges) {
    long last = endOfPart(from) - 1;
    if (last < from || from < first) {
      return last;
    }
    StateLog rows = partWith(from).log;
    int beyond = rows.size() <= mostChanges ? rows.size() : rows.firstRowFrom(from) + mostChanges;
    return beyond < rows.size() ? Math.min(last, rows.epoch(beyond)) : last;
  }

  /** Keeps only the last values from before an epoch, which must not be after {@link #next}. */
  void forgetBefore(long epoch) {
    if (epoch <= first) {
      return;
    }
    first = epoch;
    if (epoch >= shedUntil) {
      shedUntil = 0;
      dropRowsBefore(epoch);
    }
  }

  private void dropRowsBefore(long epoch) {
    resets.dropFirst(resets.lastThrough(epoch - 1));
    int later = log.firstRowFrom(epoch);
    StateLog all = log;
    BitSet inForce = all.inForceBefore(later);
    IntPredicate matters =
        row ->
            row >= later
                || (inForce.get(row) && outlasts(row, 0) && all.value(row) != resets.value(0));
    log = IntStream.range(0, later).allMatch(matters) ? all : all.with(matters);
  }

  /** Whether it has shed the values that a checkpoint would begin with, and they are not kept. */
  boolean lacksACheckpointAt(long keepFrom) {
    long start = Math.max(first, keepFrom);
    return start < shedUntil && past.reaching(start) == null;
  }

  /**
   * Forgets the epochs before one, and writes what a successor needs. If later ones were shed too,
   * that is only the values at that epoch, and it is an error if those are not kept.
   */
  void checkpoint(long keepFrom, ByteWriter out) {
    long start = Math.max(first, Math.min(keepFrom, next));
    StateHistory written =
        start < shedUntil ? Objects.requireNonNull(past.reaching(start)).before(start) : this;
    written.forgetBefore(start);
    written.write(out);
    forgetBefore(start);
    past.dropBefore(shedUntil == 0 ? Long.MAX_VALUE : start);
  }

  /** Undoes the epochs from this one on, as far back as it can, so as to take them again. */
  void rewindTo(long epoch) {
    next = Math.clamp(epoch, first, next);
    resets.dropFrom(next);
    int end = log.firstRowFrom(next);
    log = end == log.size() ? log : log.with(row -> row < end);
  }

  /**
   * <pre>
   * | first | next | resets | count of keys | for each: digest, high 64 | low 32 | its events |
   * </pre>
   */
  private void write(ByteWriter out) {
    out.writeVarint(first);
    out.writeVarint(next - first);
    resets.write(out);
    out.writeVarint(log.keys());
    var rows = new IntArrayList();
    var own = new Timeline();
    BitSet newest = log.inForceBefore(log.size());
    for (int last = newest.nextSetBit(0); last >= 0; last = newest.nextSetBit(last + 1)) {
      for (int row = last; row != StateLog.NONE; row = log.earlier(row)) {
        rows.push(row);
      }
      own.clear();
      while (!rows.isEmpty()) {
        int row = rows.popInt();
        own.set(log.epoch(row), log.value(row));
      }
      out.writeLong(log.high(last));
      out.writeZigzag(log.low(last));
      own.write(out);
    }
  }

  static StateHistory load(ByteReader in) {
    return load(in, _ -> true);
  }

  static StateHistory load(ByteReader in, Predicate<StateKey> chosen) {
    long first = in.readAtMost(Epochs.MAX + 1);
    long next = first + in.readAtMost(Epochs.FOREVER + 1 - first);
    var history = new StateHistory(first, next, Timeline.read(in));
    if (history.resets.epoch(0) >= first) {
      throw in.bad("a state has no first value");
    }
    List<Change> changes = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      var key = new StateKey(in.readLong(), (int) in.readZigzag());
      Timeline own = Timeline.read(in);
      for (int at = 0; at < own.size() && chosen.test(key); at++) {
        changes.add(new Change(own.epoch(at), key.high(), key.low(), own.value(at)));
      }
    }
    changes.sort(Comparator.comparingLong(Change::epoch));
    changes.forEach(each -> history.log.set(each.keyHigh, each.keyLow, each.epoch, each.value));
    return history;
  }
}

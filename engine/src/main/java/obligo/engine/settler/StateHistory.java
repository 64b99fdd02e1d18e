package obligo.engine.settler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import obligo.protocol.Feed;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * The values of one state's keys at one node, in the epochs from {@code first} until {@link #next}.
 *
 * <p>A gap or a {@code restate} sets all keys at once, and is kept once, as a <b>reset</b>. A key's
 * value is that of its own last event or of the last reset, whichever came later.
 */
final class StateHistory {
  /** Takes a key's value from an epoch on. It may be the value that the key had before. */
  interface Sink {
    void value(long epoch, int value);
  }

  /** A row of a {@link Feed}. */
  record Change(long epoch, long keyHigh, int keyLow, int value) {}

  private static final Timeline NO_EVENTS = new Timeline();

  /** In the order of their last events, so that recent changes are found at the end. */
  private final SequencedMap<StateKey, Timeline> keys = new LinkedHashMap<>();

  private final PrefixTable prefixes = new PrefixTable();

  /** It always has an entry before {@code first}. */
  private final Timeline resets;

  private long first;
  private long next;
  private long lastChange;

  private StateHistory(long first, long next, Timeline resets) {
    this.first = first;
    this.next = next;
    this.resets = resets;
    lastChange = next - 1;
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
    return keys.size() <= values
        && keys.values().stream().mapToLong(Timeline::size).sum() <= values;
  }

  /** No key has changed after this epoch. */
  long lastChange() {
    return Math.max(lastChange, first);
  }

  /** Takes what it lacks of these epochs, unless it lacks earlier ones too. */
  void follow(Batch epochs, State state, KeyDigest digest) {
    if (next < epochs.epoch() || next > epochs.through()) {
      return;
    }
    if (epochs.end() != Batch.End.SEAL) {
      reset(Matches.UNKNOWN);
    } else if (next == epochs.epoch()) {
      if (epochs.restate()) {
        reset(Matches.OFF);
      }
      int on = state.from().id();
      int off = state.to().id();
      for (Event event : epochs.events()) {
        if (event.type() == on) {
          turn(event, state.fromKey(), Matches.ON, digest);
        } else if (event.type() == off) {
          turn(event, state.toKey(), Matches.OFF, digest);
        }
      }
    }
    next = epochs.through() + 1;
  }

  private void reset(int value) {
    int last = resets.size() - 1;
    if (resets.value(last) == value
        && (keys.isEmpty() || keys.lastEntry().getValue().lastEpoch() < resets.epoch(last))) {
      return;
    }

    resets.set(next, value);
    lastChange = next;
  }

  private void turn(Event event, List<Field> key, int value, KeyDigest digest) {
    digest.beginKeyOfState();
    for (int i = 0; i < key.size(); i++) {
      digest.field(event, key.get(i));
    }
    digest.finish();
    int known = keys.size();
    var digested = new StateKey(digest.high(), (int) digest.low());
    Timeline own = keys.computeIfAbsent(digested, _ -> new Timeline());
    if (keys.size() > known) {
      prefixes.add(digested, keys.keySet());
    }
    own.set(next, value);
    keys.putLast(digested, own);
    lastChange = next;
  }

  int size() {
    return keys.size();
  }

  /** Any key that begins so. If there is none, all that do have only the values of the resets. */
  @Nullable StateKey keyWithPrefix(long prefix, int bits) {
    return prefixes.find(prefix, bits);
  }

  /** Gives a key's value in the epoch {@code from}, and wherever it is set through {@code to}. */
  void read(long keyHigh, long keyLow, long from, long to, Sink sink) {
    if (to >= next) {
      throw new IllegalArgumentException("epoch " + to + " is not before " + next);
    }
    if (from < first) {
      sink.value(from, Matches.UNKNOWN);
    }
    Timeline own = keys.getOrDefault(new StateKey(keyHigh, (int) keyLow), NO_EVENTS);
    for (long epoch = Math.max(from, first); epoch <= to; ) {
      int event = own.lastThrough(epoch);
      int reset = resets.lastThrough(epoch);
      sink.value(epoch, outlasts(own, event, reset) ? own.value(event) : resets.value(reset));
      epoch = Math.min(own.epoch(event + 1), resets.epoch(reset + 1));
    }
  }

  /**
   * What a feed tells of some epochs, for the keys that it has chosen.
   *
   * @param isNew whether the reader knows nothing yet, and so needs the values at {@code from}
   */
  List<Change> changes(long from, long to, boolean isNew, LongPredicate chosen) {
    List<Change> changes = new ArrayList<>();
    if (from < first) {
      changes.add(new Change(from, 0, 0, Feed.RESET + Matches.UNKNOWN));
      changes.addAll(to < first ? List.of() : changes(first, to, true, chosen));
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
    for (var entry : keys.reversed().entrySet()) {
      StateKey key = entry.getKey();
      Timeline own = entry.getValue();
      if (!isStart && own.lastEpoch() < from) {
        break;
      }
      if (chosen.test(key.high())) {
        int inForce = own.lastThrough(from);
        int at = isStart && outlasts(own, inForce, reset) ? inForce : own.lastThrough(from - 1) + 1;
        for (; own.epoch(at) <= to; at++) {
          changes.add(
              new Change(Math.max(from, own.epoch(at)), key.high(), key.low(), own.value(at)));
        }
      }
    }
    changes.sort(Comparator.comparingLong(Change::epoch));
    return changes;
  }

  private boolean outlasts(Timeline own, int event, int reset) {
    return event >= 0 && own.epoch(event) >= resets.epoch(reset);
  }

  /** Keeps only the last values from before an epoch, which must not be after {@link #next}. */
  void forgetBefore(long epoch) {
    if (epoch <= first) {
      return;
    }
    first = epoch;
    resets.dropFirst(resets.lastThrough(epoch - 1));
    for (Timeline own : keys.values()) {
      int last = own.lastThrough(epoch - 1);
      boolean matters = outlasts(own, last, 0) && own.value(last) != resets.value(0);
      own.dropFirst(matters ? last : last + 1);
    }
    if (keys.values().removeIf(own -> own.size() == 0)) {
      prefixes.fill(keys.keySet());
    }
  }

  /** Undoes the epochs from this one on, as far back as it can, so as to take them again. */
  void rewindTo(long epoch) {
    next = Math.clamp(epoch, first, next);
    resets.dropFrom(next);
    keys.values().forEach(own -> own.dropFrom(next));
    keys.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getValue().lastEpoch()))
        .toList()
        .forEach(entry -> keys.putLast(entry.getKey(), entry.getValue()));
    lastChange = next - 1;
  }

  /**
   * <pre>
   * | first | next | resets | count of keys | for each: digest, high 64 | low 32 | its events |
   * </pre>
   */
  void write(ByteWriter out) {
    out.writeVarint(first);
    out.writeVarint(next - first);
    resets.write(out);
    out.writeVarint(keys.size());
    keys.forEach(
        (key, own) -> {
          out.writeLong(key.high());
          out.writeZigzag(key.low());
          own.write(out);
        });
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
    for (int left = in.readCount(); left > 0; left--) {
      var key = new StateKey(in.readLong(), (int) in.readZigzag());
      Timeline own = Timeline.read(in);
      if (chosen.test(key)) {
        history.keys.put(key, own);
      }
    }
    history.prefixes.fill(history.keys.keySet());
    return history;
  }
}

package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Literal;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.StateValues;
import obligo.monitor.plan.DigestTable;
import obligo.monitor.plan.Digests;
import org.jspecify.annotations.Nullable;

/**
 * The value of every key of every state at one node, in each epoch that may still be asked about,
 * and that node's gaps. A key that is not held has the default value: off, or after a gap unknown.
 */
public final class States {
  /** One key of a state, and its changes. */
  static final class Key {
    final State state;
    final long high;
    final int low;

    /** Each is an epoch, shifted left by two, plus the value from then on. */
    private final LongArrayList changes = new LongArrayList(2);

    private int handle;

    private int upcoming = UNTOUCHED;

    private Key(State state, long high, int low) {
      this.state = state;
      this.high = high;
      this.low = low;
    }

    int value() {
      return changes.isEmpty() ? Matches.DEFAULT : valueOf(changes.size() - 1);
    }

    /** Whether it has had a value of its own in any of these epochs. */
    boolean isSetIn(long from, long to) {
      for (int i = Math.max(0, lastChangeBy(from)); i < changes.size() && epochOf(i) <= to; i++) {
        if (valueOf(i) != Matches.DEFAULT) {
          return true;
        }
      }
      return false;
    }

    /**
     * Tells of its value in the first of these epochs, unless that is the default, and then of each
     * change.
     */
    void read(long from, long to, ChangeReader reader) {
      int i = lastChangeBy(from);
      if (i >= 0 && valueOf(i) != Matches.DEFAULT) {
        reader.accept(from, valueOf(i));
      }
      for (i++; i < changes.size() && epochOf(i) <= to; i++) {
        reader.accept(epochOf(i), valueOf(i));
      }
    }

    private int lastChangeBy(long epoch) {
      int found = Arrays.binarySearch(changes.elements(), 0, changes.size(), epoch << 2 | 3);
      return -found - 2;
    }

    private long epochOf(int i) {
      return changes.getLong(i) >> 2;
    }

    private int valueOf(int i) {
      return (int) changes.getLong(i) & 3;
    }
  }

  /** Takes a key's value from an epoch on: one of those that {@link Matches} names. */
  interface ChangeReader {
    void accept(long epoch, int value);
  }

  /** Takes the value that an event gives a key. */
  interface TurnReader {
    void accept(State state, long high, int low, int value);
  }

  /** Whatever can visit a state's keys in the order of their digests. */
  interface Keys {
    void forEach(State state, Consumer<Key> visitor);
  }

  private static final int UNTOUCHED = -1;

  // The flags of a checkpoint.
  private static final int UNKNOWN_BY_DEFAULT = 1;
  private static final int HAS_PAST = 2;
  private static final int HAS_GAPS_THAT_KEEP_STATES = 4;

  // About what each takes of the heap, with its share of the tables and of a checkpoint.
  private static final int BYTES_A_KEY = 200;
  private static final int BYTES_A_CHANGE = 16;
  static final int BYTES_A_KEY_THAT_IS_SET = BYTES_A_KEY + BYTES_A_CHANGE;

  private final List<State> declared;
  private final IntSet fromTypes = new IntOpenHashSet();
  private final IntSet allTypes = new IntOpenHashSet();
  private final List<DigestTable<Key>> byState = new ArrayList<>();

  /** The keys that do not have the default value now. A gap or a restate resets just these. */
  private final Set<Key> set = new LinkedHashSet<>();

  private final Digests digests;
  private final long[] words;
  private final boolean hasPast;
  private Gaps gaps = Gaps.NONE;
  private boolean unknownByDefault;
  private LongPredicate isKept = _ -> true;
  private long firstHeld;
  private long keyCount;
  private long changeCount;

  /** With every key off. */
  public States(List<State> declared, Digests digests) {
    this(declared, digests, false);
  }

  /** With {@code hasPast}, a gap comes before epoch 0, and so every key starts unknown. */
  public States(List<State> declared, Digests digests, boolean hasPast) {
    this.hasPast = hasPast;
    this.unknownByDefault = hasPast;
    this.declared = declared;
    this.digests = digests;
    for (State state : declared) {
      byState.add(new DigestTable<>());
      fromTypes.add(state.from().id());
      allTypes.addAll(IntList.of(state.from().id(), state.to().id()));
    }
    words =
        new long[2 * declared.stream().mapToInt(state -> state.fromKey().size()).max().orElse(0)];
  }

  public Digests digests() {
    return digests;
  }

  /** With the epochs that have been forgotten as unreadable. */
  public Gaps gaps() {
    return gaps;
  }

  /** Takes the next epoch, and returns the keys whose values it changed. */
  List<Key> apply(EventsByType events) {
    Batch whole = events.batch();
    if (whole.marks().equals(Batch.Marks.NONE)) {
      return turn(events);
    }
    List<Key> changed = turn(new EventsByType(whole.forStates(), digests));
    if (whole.marks().keepsStates()) {
      EpochSet epochs = EpochSet.of(whole.epoch(), whole.through() + 1);
      gaps = gaps.union(new Gaps(EpochSet.NONE, EpochSet.NONE, epochs, 0));
    }
    return changed;
  }

  private List<Key> turn(EventsByType events) {
    Batch epoch = events.batch();
    if (epoch.end() != Batch.End.SEAL) {
      return addGap(epoch.epoch(), epoch.through() + 1);
    }
    List<Key> touched = new ArrayList<>(0);
    if (epoch.restate()) {
      set.forEach(key -> touch(key, Matches.DEFAULT, touched));
      if (unknownByDefault) {
        gaps =
            gaps.union(
                new Gaps(
                    gaps.declared(),
                    EpochSet.of(epoch.epoch(), epoch.epoch() + 1),
                    EpochSet.NONE,
                    0));
      }
      unknownByDefault = false;
    }
    readTurns(
        events,
        (state, high, low, value) -> {
          if (isKept.test(high)) {
            touch(getOrAdd(state, high, low), value, touched);
          }
        });
    return commit(touched, epoch.epoch());
  }

  /** Takes epochs that are over but not complete, and returns the keys that this changed. */
  List<Key> addGap(long start, long end) {
    List<Key> touched = new ArrayList<>(0);
    set.forEach(key -> touch(key, Matches.DEFAULT, touched));
    unknownByDefault = true;
    gaps =
        new Gaps(
            gaps.declared().union(EpochSet.of(start, end)),
            gaps.restates(),
            gaps.keepingStates(),
            gaps.firstReadable());
    return commit(touched, start);
  }

  /** Takes the next epoch. */
  public void follow(Batch epoch) {
    apply(new EventsByType(epoch, digests));
  }

  /** The node has closed before this epoch. */
  public void close(long next) {
    addGap(next, FOREVER);
  }

  /** A key's value in the first of these epochs and its later changes, for {@code explain}. */
  public MatchSeries changesOf(State state, List<Literal> key, long from, long to) {
    long[] values = wordsOf(key, digests);
    Key found = get(state, digests.high(values, values.length), digests.low(values, values.length));
    var changes = new MatchSeries();
    if (found != null) {
      found.read(from, to, (epoch, value) -> StateValues.gather(changes, epoch, 0, value));
    }
    StateValues.fillInDefaults(changes, 0, gaps.unknownStates(hasPast), from);
    return changes;
  }

  /** Chooses these keys for {@link #onlyKeys}. */
  public static LongPredicate among(List<List<Literal>> keys, Digests digests) {
    var highs = new LongOpenHashSet();
    for (List<Literal> key : keys) {
      long[] values = wordsOf(key, digests);
      highs.add(digests.high(values, values.length));
    }
    return highs::contains;
  }

  private static long[] wordsOf(List<Literal> key, Digests digests) {
    return key.stream().map(digests::wordsOf).flatMapToLong(Arrays::stream).toArray();
  }

  /** A key that may be an obligation's, and that has had a value of its own in these epochs. */
  @Nullable Key find(State state, IncomingObligation asked, long from, long to) {
    return byState
        .get(state.id())
        .find(
            asked.keyHigh(),
            asked.keyBits(),
            key -> asked.mayHaveKey(key.high, key.low) && key.isSetIn(from, to));
  }

  /** Visits a state's keys in the order of their digests. */
  void forEach(State state, Consumer<Key> visitor) {
    List<Key> keys = new ArrayList<>();
    byState.get(state.id()).forEach(keys::add);
    keys.sort(Comparator.comparingLong(key -> key.high));
    keys.forEach(visitor);
  }

  void forEachUnordered(Consumer<Key> visitor) {
    byState.forEach(keys -> keys.forEach(visitor));
  }

  /** How many keys do not have the default value now. */
  int keysSet() {
    return set.size();
  }

  /** The first epoch that it holds and after which no key has changed. */
  long lastChange() {
    long[] last = {firstHeld};
    forEachUnordered(key -> last[0] = Math.max(last[0], key.epochOf(key.changes.size() - 1)));
    return last[0];
  }

  /** An estimate of the heap that it takes. A key counts the same however long its fields are. */
  long bytes() {
    return BYTES_A_KEY * keyCount + BYTES_A_CHANGE * changeCount;
  }

  /** The part of that which tells only of the past. */
  long pastBytes() {
    return bytes() - (long) BYTES_A_KEY_THAT_IS_SET * set.size();
  }

  /** It has the values from this epoch on. Those of earlier ones may be with {@link OldStates}. */
  long firstHeld() {
    return firstHeld;
  }

  /** A copy that has taken the epochs up to this one, and knows no earlier values. */
  States at(long epoch) {
    return between(epoch, epoch, epoch);
  }

  /** A copy that has taken only the epochs before this one. */
  States before(long epoch) {
    return between(firstHeld, epoch - 1, gaps.firstReadable());
  }

  private States between(long from, long to, long firstReadable) {
    var copy = new States(declared, digests, hasPast);
    EpochSet taken = EpochSet.of(0, to + 1);
    copy.gaps =
        new Gaps(
            gaps.declared().intersection(taken),
            gaps.restates().intersection(taken),
            gaps.keepingStates().intersection(taken),
            firstReadable);
    copy.unknownByDefault = copy.gaps.unknownStates(hasPast).contains(to);
    copy.firstHeld = from;
    copy.isKept = isKept;
    forEachUnordered(key -> copy.copy(key, from, to));
    return copy;
  }

  /** A copy that ignores all keys but some, which are chosen by the high word of their digests. */
  public States onlyKeys(LongPredicate chosen) {
    var copy = new States(declared, digests, hasPast);
    copy.gaps = gaps;
    copy.unknownByDefault = unknownByDefault;
    copy.firstHeld = firstHeld;
    copy.isKept = chosen;
    forEachUnordered(
        key -> {
          if (chosen.test(key.high)) {
            copy.add(key);
          }
        });
    return copy;
  }

  /** Takes a copy of a key that it does not have yet. */
  void add(Key other) {
    copy(other, firstHeld, FOREVER);
  }

  /** A key that is not one of its own, and has one value in all the epochs that it holds. */
  Key keyHeldThroughout(int state, long high, int low, int value) {
    var key = new Key(declared.get(state), high, low);
    key.changes.add(firstHeld << 2 | value);
    return key;
  }

  /** After a gap, a key that is turned off differs from the default too. The set never changes. */
  IntSet typesThatAddKeys() {
    return unknownByDefault ? allTypes : fromTypes;
  }

  /** How many keys the largest state has. */
  int mostKeys() {
    return byState.stream().mapToInt(DigestTable::size).max().orElse(0);
  }

  /** Gives up the epochs before this one for good. */
  void forgetBefore(long epoch) {
    if (epoch > gaps.firstReadable()) {
      gaps = gaps.readableFrom(epoch);
      dropBefore(epoch);
    }
  }

  /** Keeps only what gives the values from this epoch on. */
  void dropBefore(long epoch) {
    if (epoch <= firstHeld) {
      return;
    }
    firstHeld = epoch;
    for (DigestTable<Key> keys : byState) {
      keys.forEach(
          key -> {
            int last = key.lastChangeBy(epoch);
            int old = last >= 0 && key.valueOf(last) != Matches.DEFAULT ? last : last + 1;
            key.changes.removeElements(0, old);
            changeCount -= old;
            if (key.changes.isEmpty()) {
              remove(key);
            }
          });
    }
  }

  /** The keys are saved as digests, and so with the secret that they were made with. */
  void save(ByteWriter out) {
    save(this::forEach, out);
  }

  /** The same with other keys in place of its own. */
  void save(Keys keys, ByteWriter out) {
    out.writeLong(digests.secret());
    boolean hasKeeping = !gaps.keepingStates().isEmpty();
    out.writeByte(
        (unknownByDefault ? UNKNOWN_BY_DEFAULT : 0)
            | (hasPast ? HAS_PAST : 0)
            | (hasKeeping ? HAS_GAPS_THAT_KEEP_STATES : 0));
    save(gaps.declared(), out);
    save(gaps.restates(), out);
    if (hasKeeping) {
      save(gaps.keepingStates(), out);
    }
    out.writeVarint(gaps.firstReadable());
    out.writeVarint(firstHeld);
    for (State state : declared) {
      keys.forEach(
          state,
          key -> {
            out.writeBool(true);
            out.writeLong(key.high);
            out.writeZigzag(key.low);
            out.writeVarint(key.changes.size());
            key.changes.forEach(out::writeVarint);
          });
      out.writeBool(false);
    }
  }

  /** See {@link #onlyKeys} for {@code chosen}, which is given the digests that were saved. */
  static States load(List<State> declared, ByteReader in, Function<Digests, LongPredicate> chosen) {
    var digests = new Digests(in.readLong());
    int flags = in.readBelow(2 * HAS_GAPS_THAT_KEEP_STATES);
    var states = new States(declared, digests, (flags & HAS_PAST) != 0);
    states.isKept = chosen.apply(states.digests);
    states.unknownByDefault = (flags & UNKNOWN_BY_DEFAULT) != 0;
    states.gaps =
        new Gaps(
            loadEpochs(in),
            loadEpochs(in),
            (flags & HAS_GAPS_THAT_KEEP_STATES) != 0 ? loadEpochs(in) : EpochSet.NONE,
            in.readAtMost(FOREVER));
    states.firstHeld = in.readAtMost(FOREVER);
    for (State state : declared) {
      while (in.readBool()) {
        states.loadKey(state, in);
      }
    }
    return states;
  }

  private void loadKey(State state, ByteReader in) {
    long high = in.readLong();
    int low = (int) in.readZigzag();
    Key key = isKept.test(high) ? getOrAdd(state, high, low) : null;
    for (int left = in.readCount(); left > 0; left--) {
      long change = in.readVarint();
      if (key != null) {
        key.changes.add(change);
        changeCount++;
      }
    }
    if (key != null && key.value() != Matches.DEFAULT) {
      set.add(key);
    }
  }

  /** Takes another's key, with its values in these epochs. */
  private void copy(Key other, long from, long to) {
    if (other.isSetIn(from, to)) {
      Key key = getOrAdd(other.state, other.high, other.low);
      other.read(from, to, (epoch, value) -> key.changes.add(epoch << 2 | value));
      changeCount += key.changes.size();
      if (key.value() != Matches.DEFAULT) {
        set.add(key);
      }
    }
  }

  /** Reads the events that turn each state on and those that turn it off, in their order. */
  void readTurns(EventsByType epoch, TurnReader reader) {
    List<Event> events = epoch.batch().events();
    for (State state : declared) {
      IntList ons = epoch.places(state.from());
      IntList offs = epoch.places(state.to());
      for (int on = 0, off = 0; on < ons.size() || off < offs.size(); ) {
        boolean isOn = off == offs.size() || (on < ons.size() && ons.getInt(on) < offs.getInt(off));
        Event event = events.get(isOn ? ons.getInt(on++) : offs.getInt(off++));
        int width = digests.put(event, isOn ? state.fromKey() : state.toKey(), words, 0);
        int value = isOn ? Matches.ON : unknownByDefault ? Matches.OFF : Matches.DEFAULT;
        reader.accept(state, digests.high(words, width), digests.low(words, width), value);
      }
    }
  }

  private static void touch(Key key, int value, List<Key> touched) {
    if (key.upcoming == UNTOUCHED) {
      touched.add(key);
    }
    key.upcoming = value;
  }

  /** Within an epoch the last event wins, so only the net change of each key is kept. */
  private List<Key> commit(List<Key> touched, long epoch) {
    List<Key> changed = new ArrayList<>(touched.size());
    for (Key key : touched) {
      if (key.upcoming != key.value()) {
        key.changes.add(epoch << 2 | key.upcoming);
        changeCount++;
        changed.add(key);
        var _ = key.upcoming == Matches.DEFAULT ? set.remove(key) : set.add(key);
      } else if (key.changes.isEmpty()) {
        remove(key);
      }
      key.upcoming = UNTOUCHED;
    }
    return changed;
  }

  private @Nullable Key get(State state, long high, int low) {
    return byState.get(state.id()).find(high, Long.SIZE, key -> key.high == high && key.low == low);
  }

  private Key getOrAdd(State state, long high, int low) {
    Key key = get(state, high, low);
    if (key == null) {
      key = new Key(state, high, low);
      key.handle = byState.get(state.id()).add(high, key);
      keyCount++;
    }
    return key;
  }

  private void remove(Key gone) {
    byState.get(gone.state.id()).remove(gone.handle);
    keyCount--;
  }

  private static void save(EpochSet epochs, ByteWriter out) {
    out.writeVarint(epochs.runs());
    for (int run = 0; run < epochs.runs(); run++) {
      out.writeVarint(epochs.start(run));
      out.writeVarint(epochs.end(run));
    }
  }

  private static EpochSet loadEpochs(ByteReader in) {
    EpochSet.Builder epochs = new EpochSet.Builder();
    for (int runs = in.readCount(); runs > 0; runs--) {
      epochs.add(in.readVarint(), in.readVarint());
    }
    return epochs.build();
  }
}

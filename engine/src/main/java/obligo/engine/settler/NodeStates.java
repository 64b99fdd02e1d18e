package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.State;
import obligo.language.StateStart;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The histories of all declared states at one node, whether or not a rule reads them. They are the
 * only thing that a settler cannot work out again from a trimmed journal.
 */
final class NodeStates {
  /** A history of no more values is small, and may be kept for longer than monitors need it. */
  private static final int FEW_VALUES = 4096;

  private record Followed(State state, StateHistory history) {}

  private final SavedEpochs journal;
  private final KeyDigest digest;
  private final boolean hasPast;
  private final Scratch scratch;
  private final Map<String, State> declared = new LinkedHashMap<>();
  private final Map<String, StateStart> addedAt = new HashMap<>();
  private final BitSet eventTypes = new BitSet();

  /** After a restart this may have states whose declarations have not come yet. */
  private final SortedMap<String, StateHistory> histories = new TreeMap<>();

  /** Each version of the rules has its own object for a state. */
  private final IdentityHashMap<State, StateHistory> byObject = new IdentityHashMap<>();

  final UnheardStates unheard = new UnheardStates();

  /** The added states whose event types the last checkpoint has. */
  private final Set<String> noted = new HashSet<>();

  private Followed[] followed = {};
  private long next = Long.MAX_VALUE;
  private long shedUntil;
  private long bytesAfterShedding;

  NodeStates(SavedEpochs journal, KeyDigest digest, boolean hasPast, Scratch scratch) {
    this.scratch = scratch;
    this.journal = journal;
    this.digest = digest;
    this.hasPast = hasPast;
  }

  /** Notes that a state was added to a running cluster. */
  void beginAt(String state, StateStart start) {
    if (!declared.containsKey(state)) {
      addedAt.put(state, start);
    }
  }

  /**
   * Any other state begins where the journal does. It is unknown there if anything came earlier.
   */
  void declare(State state) {
    declared.put(state.name(), state);
    unheard.noteDeclared(state.name());
    eventTypes.set(state.from().id());
    eventTypes.set(state.to().id());
    StateStart added = addedAt.get(state.name());
    long first = Math.max(added == null ? 0 : added.epoch(), journal.first());
    int value = hasPast || first > 0 || added != null ? Matches.UNKNOWN : Matches.OFF;
    histories.computeIfAbsent(state.name(), _ -> StateHistory.startingAt(first, value));
    followed =
        declared.values().stream()
            .map(each -> new Followed(each, historyOf(each)))
            .toArray(Followed[]::new);
    next = Math.min(next, historyOf(state).next());
  }

  /** Another of the same node and declarations, as it stood at a checkpoint. Both have one past. */
  NodeStates asOf(byte @Nullable [] checkpoint) {
    var earlier = new NodeStates(journal, digest, hasPast, scratch);
    if (checkpoint != null) {
      earlier.restore(checkpoint);
    }
    addedAt.forEach(earlier::beginAt);
    declared.values().forEach(earlier::declare);
    declared.values().forEach(state -> earlier.historyOf(state).shareThePastOf(historyOf(state)));
    return earlier;
  }

  /** Lets readers of the past read what it has in the heap, until that is taken back. */
  void lendToThePast() {
    Stream.of(followed).forEach(each -> each.history.past().lend(each.history));
  }

  void takeBackFromThePast() {
    Stream.of(followed).forEach(each -> each.history.past().takeBack(each.history));
  }

  /** Gives back all its room on the disk. */
  void leaveTheDisk() {
    Stream.of(followed).forEach(each -> each.history.past().dropBefore(Long.MAX_VALUE));
  }

  /** The first epoch from this one on that some state has shed and lacks, or else the greatest. */
  long endOfKept(long epoch) {
    long end = Long.MAX_VALUE;
    for (int i = 0; epoch < shedUntil && i < followed.length; i++) {
      end = Math.min(end, followed[i].history.endOfKept(epoch));
    }
    return end;
  }

  /** It has shed the epochs before this one. */
  long shedUntil() {
    return shedUntil;
  }

  /** If it is too large, sheds about the older half of its past, but nothing from an epoch on. */
  void shed(long mostBytes, long keepFrom) {
    long bytes = bytes();
    bytesAfterShedding = Math.min(bytes, bytesAfterShedding);
    if (bytes <= Math.max(mostBytes, bytesAfterShedding * 3 / 2)) {
      return;
    }
    for (Followed each : followed) {
      StateLog log = each.history.log();
      int past = log.size() - log.keys();
      // A state with a small past is not worth a page.
      if (past > 0 && (long) past * StateLog.ROW_BYTES * 2 * followed.length >= mostBytes) {
        long epoch = Math.min(keepFrom, log.epoch(log.size() - 1 - past / 2));
        each.history.shedBefore(epoch, scratch);
        shedUntil = Math.max(shedUntil, epoch);
      }
    }
    bytesAfterShedding = bytes();
  }

  /** The event types that could set further keys, if more than so many are set. Otherwise none. */
  Set<Integer> typesBeyond(long mostKeys) {
    if (mostSetKeys() > mostKeys) {
      Stream.of(followed).forEach(each -> each.history.countSetKeys());
    }
    if (mostSetKeys() <= mostKeys) {
      return Set.of();
    }
    Set<Integer> types = new HashSet<>();
    unheard.addTypesTo(types);
    for (Followed each : followed) {
      types.add(each.state.from().id());
      if (!each.history.isOffByDefault()) {
        types.add(each.state.to().id());
      }
    }
    return types;
  }

  private long mostSetKeys() {
    long keys = unheard.mostKeys();
    for (Followed each : followed) {
      keys += each.history.mostSetKeys();
    }
    return keys;
  }

  private long bytes() {
    long rows = 0;
    for (Followed each : followed) {
      rows += each.history.log().size();
    }
    return rows * StateLog.ROW_BYTES;
  }

  /** Takes the epochs before one that it lacks, up to about so much work, and returns how much. */
  long catchUp(JournalReader reader, long until, long budget) {
    long work = 0;
    while (next < until && work < budget) {
      Batch epochs = reader.read(next, until - 1);
      follow(epochs);
      work += 1L + epochs.events().size();
    }
    return work;
  }

  boolean areAllDeclared() {
    return declared.size() == histories.size();
  }

  StateHistory historyOf(State state) {
    return byObject.computeIfAbsent(state, _ -> requireNonNull(histories.get(state.name())));
  }

  /** How many keys its largest state has. */
  int mostKeys() {
    int most = 0;
    for (Followed each : followed) {
      most = Math.max(most, each.history.size());
    }
    return most;
  }

  /** The first epoch that some declared state lacks. */
  long next() {
    return next;
  }

  /** Gives the first half of each key that an epoch sets, in any state that has taken it. */
  void forEachKeySetIn(long epoch, LongConsumer keys) {
    for (Followed each : followed) {
      StateLog log = each.history.log();
      for (int row = log.firstRowFrom(epoch); row < log.size() && log.epoch(row) == epoch; row++) {
        keys.accept(log.high(row));
      }
    }
  }

  void follow(Batch whole) {
    if (declared.isEmpty()) {
      return;
    }
    Batch epochs = whole.forStates();
    List<Event> turns = new ArrayList<>();
    for (Event event : epochs.events()) {
      if (event.type() >= 0 && eventTypes.get(event.type())) {
        turns.add(event);
      }
    }
    Batch narrowed = epochs.narrowedTo(turns);
    next = Long.MAX_VALUE;
    for (Followed each : followed) {
      StateStart added = addedAt.get(each.state.name());
      if (added != null) {
        each.history.followALateTurn(whole, each.state);
      }
      each.history.follow(narrowed, each.state, added, digest);
      next = Math.min(next, each.history.next());
    }
  }

  boolean lackACheckpointAt(long keepFrom) {
    return Stream.of(followed).anyMatch(each -> each.history.lacksACheckpointAt(keepFrom));
  }

  /** Whether a successor would know nothing of some added state until it has heard the rules. */
  boolean hasUnnotedStates() {
    return !noted.containsAll(addedAt.keySet());
  }

  /**
   * Forgets what no epoch from this one on needs, and writes the rest.
   *
   * <pre>
   * checkpoint = count (name history)... added...
   * added      = name, its first epoch, the types of its two events      from version 2
   * </pre>
   */
  byte[] checkpoint(long keepFrom, long ifSmallFrom) {
    shedUntil = shedUntil <= keepFrom ? 0 : shedUntil;
    var out = new ByteWriter();
    Format.NODE_CHECKPOINT.writeHeader(out);
    // A restore may yet undo a state that has not begun, and then nothing would declare its
    // history.
    var begun = new TreeMap<>(histories);
    addedAt.forEach(
        (name, start) ->
            begun.computeIfPresent(name, (_, its) -> its.next() > start.epoch() ? its : null));
    out.writeVarint(begun.size());
    begun.forEach(
        (name, history) -> {
          boolean isSmall = history.shedUntil() == 0 && history.holdsAtMost(FEW_VALUES);
          out.writeText(name);
          history.checkpoint(isSmall ? Math.min(keepFrom, ifSmallFrom) : keepFrom, out);
        });
    for (State state : declared.values()) {
      StateStart start = addedAt.get(state.name());
      if (start != null) {
        noted.add(state.name());
        out.writeText(state.name());
        out.writeVarint(start.epoch());
        out.writeVarint(state.from().id());
        out.writeVarint(state.to().id());
      }
    }
    return out.toByteArray();
  }

  void restore(byte[] checkpoint) {
    restore(checkpoint, _ -> true);
  }

  void restore(byte[] checkpoint, Predicate<StateKey> chosen) {
    ByteReader in = Format.NODE_CHECKPOINT.open(checkpoint);
    for (int left = in.readCount(); left > 0; left--) {
      histories.put(in.readText(), StateHistory.load(in, chosen));
    }
    long trusted = journal.mayCheckpointBeAhead() ? journal.first() : journal.next();
    histories.values().forEach(history -> history.rewindTo(trusted));
    while (in.hasMore()) {
      String name = in.readText();
      long start = in.readAtMost(Epochs.FOREVER);
      Set<Integer> types = Set.copyOf(List.of(in.readInt(), in.readInt()));
      StateHistory saved = histories.get(name);
      noted.add(name);
      unheard.add(
          name,
          types,
          saved == null ? start : saved.next(),
          saved == null ? 0 : saved.mostSetKeys());
    }
  }
}

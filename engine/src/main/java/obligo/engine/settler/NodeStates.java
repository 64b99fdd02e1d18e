package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;

/**
 * The histories of all declared states at one node, whether or not a rule reads them. They are the
 * only thing that a settler cannot work out again from a trimmed journal.
 */
final class NodeStates {
  /** A history of no more values is small, and may be kept for longer than monitors need it. */
  private static final int FEW_VALUES = 4096;

  private final SavedEpochs journal;
  private final KeyDigest digest;
  private final boolean hasPast;
  private final Map<String, State> declared = new LinkedHashMap<>();
  private final BitSet eventTypes = new BitSet();

  /** After a restart this may have states whose declarations have not come yet. */
  private final SortedMap<String, StateHistory> histories = new TreeMap<>();

  NodeStates(SavedEpochs journal, KeyDigest digest, boolean hasPast) {
    this.journal = journal;
    this.digest = digest;
    this.hasPast = hasPast;
  }

  /** A new state begins where the journal does. It is unknown there if anything came earlier. */
  void declare(State state) {
    declared.put(state.name(), state);
    eventTypes.set(state.from().id());
    eventTypes.set(state.to().id());
    long first = Math.max(0, journal.first());
    int value = hasPast || first > 0 ? Matches.UNKNOWN : Matches.OFF;
    histories.computeIfAbsent(state.name(), _ -> StateHistory.startingAt(first, value));
  }

  boolean areAllDeclared() {
    return declared.size() == histories.size();
  }

  StateHistory historyOf(State state) {
    return requireNonNull(histories.get(state.name()));
  }

  /** How many keys its largest state has. */
  int mostKeys() {
    int most = 0;
    for (StateHistory history : histories.values()) {
      most = Math.max(most, history.size());
    }
    return most;
  }

  /** The first epoch that some declared state lacks. */
  long next() {
    long next = Long.MAX_VALUE;
    for (State state : declared.values()) {
      next = Math.min(next, historyOf(state).next());
    }
    return next;
  }

  void follow(Batch epochs) {
    if (declared.isEmpty()) {
      return;
    }
    List<Event> turns =
        epochs.events().stream()
            .filter(event -> event.type() >= 0 && eventTypes.get(event.type()))
            .toList();
    var narrowed =
        new Batch(
            epochs.epoch(), 0, turns, epochs.end(), epochs.through(), epochs.restate(), false);
    declared.values().forEach(state -> historyOf(state).follow(narrowed, state, digest));
  }

  /** Forgets what no epoch from this one on needs, and writes each history after its name. */
  byte[] checkpoint(long keepFrom, long ifSmallFrom) {
    var out = new ByteWriter();
    Format.NODE_CHECKPOINT.writeHeader(out);
    out.writeVarint(histories.size());
    histories.forEach(
        (name, history) -> {
          long first = history.holdsAtMost(FEW_VALUES) ? Math.min(keepFrom, ifSmallFrom) : keepFrom;
          history.forgetBefore(Math.min(first, history.next()));
          out.writeText(name);
          history.write(out);
        });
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
    in.expectEnd();
    long trusted = journal.mayCheckpointBeAhead() ? journal.first() : journal.next();
    histories.values().forEach(history -> history.rewindTo(trusted));
  }
}

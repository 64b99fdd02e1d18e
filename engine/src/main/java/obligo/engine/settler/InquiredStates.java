package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.explain.StateReader;
import obligo.language.Literal;
import obligo.language.State;
import obligo.language.StateStart;
import obligo.migration.OldStates;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.SavedEpochs;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.state.Scratch;

/**
 * A few keys of a node's states, for an explanation. Where the checkpoint has forgotten epochs that
 * the journal still has, those are read again.
 */
public final class InquiredStates implements StateReader {
  /** {@code early} serves for the epochs that {@code saved} has forgotten. */
  private record Histories(StateHistory early, StateHistory saved) {
    long next() {
      return early.next() < saved.first() ? early.next() : saved.next();
    }
  }

  private final KeyDigest digest;
  private final List<Key> keys;
  private final Map<String, StateStart> addedAt;
  private final Map<State, Histories> histories = new LinkedHashMap<>();
  private final boolean isTrimmed;
  private long closedFrom = Epochs.FOREVER;

  public static Opener opener(long digestSecret) {
    return opener(digestSecret, Map.of());
  }

  /** The same, with the start of each state that was added to the running cluster. */
  public static Opener opener(long digestSecret, Map<String, StateStart> addedAt) {
    return (declared, keys, journal, hasPast) ->
        new InquiredStates(digestSecret, declared.states(), addedAt, keys, journal, hasPast);
  }

  private InquiredStates(
      long secret,
      List<State> declared,
      Map<String, StateStart> addedAt,
      List<Key> keys,
      SavedEpochs journal,
      boolean hasPast) {
    digest = new KeyDigest(secret);
    this.keys = keys;
    this.addedAt = addedAt;
    isTrimmed = journal.first() > 0;
    var saved = new NodeStates(journal, digest, hasPast, Scratch.NONE);
    var none = new NodeStates(journal, digest, hasPast, Scratch.NONE);
    addedAt.forEach(saved::beginAt);
    addedAt.forEach(none::beginAt);
    Set<StateKey> chosen = Set.copyOf(keys.stream().map(this::digestOf).toList());
    journal
        .checkpoint()
        .map(bytes -> OldStates.translate(bytes, declared, secret, journal.first()))
        .ifPresent(bytes -> saved.restore(bytes, chosen::contains));
    for (Key key : keys.stream().sorted(Comparator.comparingLong(Key::from)).toList()) {
      saved.declare(key.state());
      none.declare(key.state());
      StateHistory history = saved.historyOf(key.state());
      StateHistory early = key.from() < history.first() ? none.historyOf(key.state()) : history;
      histories.putIfAbsent(key.state(), new Histories(early, history));
    }
  }

  @Override
  public long next() {
    return histories.values().stream().mapToLong(Histories::next).min().orElseThrow();
  }

  @Override
  public void follow(Batch whole) {
    Batch epochs = whole.forStates();
    histories.forEach(
        (state, both) -> {
          StateStart added = addedAt.get(state.name());
          if (added != null) {
            both.early.followALateTurn(whole, state);
            both.saved.followALateTurn(whole, state);
          }
          List<Event> turns = epochs.events().stream().filter(it -> turns(it, state)).toList();
          Batch narrowed = epochs.narrowedTo(turns);
          both.early.follow(narrowed, state, added, digest);
          both.saved.follow(narrowed, state, added, digest);
        });
  }

  private boolean turns(Event event, State state) {
    if (event.type() != state.from().id() && event.type() != state.to().id()) {
      return false;
    }
    List<Field> fields = event.type() == state.from().id() ? state.fromKey() : state.toKey();
    List<Literal> values = fields.stream().map(field -> Literal.of(event, field)).toList();
    return keys.stream().anyMatch(key -> key.values().equals(values));
  }

  @Override
  public void close(long epoch) {
    closedFrom = epoch;
  }

  @Override
  public long firstKept() {
    long[] first = {0};
    for (Key key : keys) {
      Histories both = requireNonNull(histories.get(key.state()));
      read(
          key,
          key.from(),
          (_, value) -> {
            if (isTrimmed && value == Matches.UNKNOWN && key.from() < both.saved.first()) {
              first[0] = Math.max(first[0], both.saved.first());
            }
          });
    }
    return first[0];
  }

  @Override
  public void read(Key key, long to, Changes changes) {
    Histories both = requireNonNull(histories.get(key.state()));
    StateKey own = digestOf(key);
    int[] last = {Matches.OFF};
    StateHistory.Sink sink =
        (epoch, value) -> {
          if (value != last[0]) {
            last[0] = value;
            changes.accept(epoch, value == Matches.ON ? ON : value == Matches.OFF ? OFF : UNKNOWN);
          }
        };
    long through = Math.min(to, both.next() - 1);
    long seam = Math.max(key.from(), both.saved.first());
    if (key.from() <= Math.min(through, seam - 1)) {
      both.early.read(own.high(), own.low(), key.from(), Math.min(through, seam - 1), sink);
    }
    if (seam <= through) {
      both.saved.read(own.high(), own.low(), seam, through, sink);
    }
    if (closedFrom < Epochs.FOREVER && Math.max(closedFrom, key.from()) <= to) {
      sink.value(Math.max(closedFrom, key.from()), Matches.UNKNOWN);
    }
  }

  private StateKey digestOf(Key key) {
    digest.beginKeyOfState();
    key.values().forEach(digest::literal);
    digest.finish();
    return new StateKey(digest.high(), (int) digest.low());
  }
}

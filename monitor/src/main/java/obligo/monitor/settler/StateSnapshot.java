package obligo.monitor.settler;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import obligo.formats.ByteWriter;
import obligo.language.State;
import obligo.model.Batch;
import obligo.monitor.obligation.Matches;

/**
 * The values of a node's states after all epochs before {@link #next}. It keeps no changes, so a
 * key takes far less than in {@link States}, and a node has room for both.
 */
final class StateSnapshot {
  /** With its share of the table and of a checkpoint. */
  static final int BYTES_A_KEY = 64;

  private record Name(int state, long high, int low) {}

  /** It holds no keys, and follows the gaps and the restates. */
  private final States keyless;

  /** The keys that do not have the default value. */
  private final Object2IntOpenHashMap<Name> values = new Object2IntOpenHashMap<>();

  private long next;

  /**
   * Takes the values that these states have in all epochs from {@code first} until {@code next}.
   */
  StateSnapshot(States states, long first, long next) {
    this.next = next;
    keyless = states.onlyKeys(_ -> false).before(next);
    keyless.forgetBefore(first);
    states.forEachUnordered(
        key -> key.read(first, first, (_, value) -> put(key.state, key.high, key.low, value)));
  }

  long next() {
    return next;
  }

  /** Its values hold from this epoch on. */
  long firstHeld() {
    return keyless.firstHeld();
  }

  long bytes() {
    return (long) BYTES_A_KEY * values.size();
  }

  /** Takes the next epoch. If empty ones come with it, those from {@code wanted} on matter. */
  void follow(Batch whole, long wanted) {
    keyless.follow(whole);
    Batch epoch = whole.forStates();
    if (epoch.end() != Batch.End.SEAL || epoch.restate()) {
      values.clear();
      values.trim();
    }
    if (epoch.end() == Batch.End.SEAL) {
      keyless.readTurns(new EventsByType(epoch, keyless.digests()), this::put);
    }
    next = epoch.through() + 1;
    keyless.forgetBefore(Math.clamp(wanted, epoch.epoch(), epoch.through()));
  }

  /** See {@link States#onlyKeys}. */
  States onlyKeys(LongPredicate chosen) {
    States some = keyless.onlyKeys(chosen);
    for (Name name : values.keySet()) {
      if (chosen.test(name.high)) {
        some.add(keyOf(name));
      }
    }
    return some;
  }

  /** Visits a state's keys in the order of their digests. */
  void forEach(State state, Consumer<States.Key> visitor) {
    List<Name> names = new ArrayList<>(values.keySet());
    names.removeIf(name -> name.state != state.id());
    names.sort(Comparator.comparingLong(Name::high));
    names.forEach(name -> visitor.accept(keyOf(name)));
  }

  /** {@link States#load} reads this. */
  void save(ByteWriter out) {
    keyless.save(this::forEach, out);
  }

  private States.Key keyOf(Name name) {
    return keyless.keyHeldThroughout(name.state, name.high, name.low, values.getInt(name));
  }

  private void put(State state, long high, int low, int value) {
    var name = new Name(state.id(), high, low);
    var _ = value == Matches.DEFAULT ? values.removeInt(name) : values.put(name, value);
  }
}

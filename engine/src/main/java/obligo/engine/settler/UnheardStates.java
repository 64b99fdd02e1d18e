package obligo.engine.settler;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import obligo.model.Batch;
import obligo.model.Event;

/**
 * The added states that a checkpoint names, while their declarations have not come from the log.
 * Their keys will have to fit in the heap then, so it counts each event that could set one.
 */
final class UnheardStates {
  private static final class Count {
    final Set<Integer> types;
    final long from;
    long keys;

    Count(Set<Integer> types, long from, long keys) {
      this.types = types;
      this.from = from;
      this.keys = keys;
    }
  }

  private final Map<String, Count> counts = new HashMap<>();
  private long next = Long.MAX_VALUE;

  /** It had so many keys before an epoch. */
  void add(String state, Set<Integer> types, long from, long keys) {
    counts.put(state, new Count(types, from, keys));
    next = Math.min(next, from);
  }

  void noteDeclared(String state) {
    counts.remove(state);
  }

  /** A restore can have undone a state, and then its declaration never comes. */
  void clear() {
    counts.clear();
  }

  /** Whether it has yet to count some epoch before this one. */
  boolean isBehind(long until) {
    return !counts.isEmpty() && next < until;
  }

  /**
   * Counts the epochs before one, up to about so much work, and returns how much.
   *
   * @param knownTypes an event of a later type reads as undeclared
   */
  long catchUp(JournalReader journal, long until, int knownTypes, long budget) {
    long work = 0;
    while (isBehind(until) && work < budget) {
      Batch epochs = journal.read(next, until - 1);
      for (Count count : counts.values()) {
        boolean hasLaterType = count.types.stream().anyMatch(type -> type >= knownTypes);
        for (Event event : epochs.events()) {
          boolean maySet = event.type() < 0 ? hasLaterType : count.types.contains(event.type());
          count.keys += maySet && epochs.epoch() >= count.from ? 1 : 0;
        }
      }
      next = epochs.through() + 1;
      work += 1L + epochs.events().size();
    }
    return work;
  }

  /** An upper bound on their keys. */
  long mostKeys() {
    return counts.isEmpty() ? 0 : counts.values().stream().mapToLong(count -> count.keys).sum();
  }

  void addTypesTo(Set<Integer> types) {
    counts.values().forEach(count -> types.addAll(count.types));
  }
}

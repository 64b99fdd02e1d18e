package obligo.monitor.settler;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import obligo.monitor.logic.Sightings;
import obligo.monitor.plan.KeyOfState;
import obligo.monitor.plan.Probe;

/**
 * The watches on states. Each is told its key's value in its first epoch, and every change after.
 */
final class StateWatches {
  private final States states;

  /** For each key, its watches and the value that each was last told. */
  private final Map<KeyOfState, Map<Watch, Integer>> byKey = new LinkedHashMap<>();

  StateWatches(States states) {
    this.states = states;
  }

  /** Tells a watch of all epochs up to {@code through}, and keeps it for later ones. */
  void add(Watch watch, long through) {
    KeyOfState key = keyOf(watch);
    int told = Sightings.OFF;
    long epoch = Math.min(watch.asked.first(), Math.max(through, 0));
    for (; epoch <= Math.min(through, watch.asked.last()); epoch = states.nextChange(key, epoch)) {
      told = tell(watch, told, epoch, states.valueAt(key, epoch));
    }
    byKey.computeIfAbsent(key, _ -> new LinkedHashMap<>()).put(watch, told);
  }

  void remove(Watch watch) {
    byKey.computeIfPresent(
        keyOf(watch),
        (_, watches) -> {
          watches.remove(watch);
          return watches.isEmpty() ? null : watches;
        });
  }

  Set<KeyOfState> keys() {
    return new LinkedHashSet<>(byKey.keySet());
  }

  /** These keys may have changed in this epoch. */
  void review(Collection<KeyOfState> keys, long epoch) {
    for (KeyOfState key : keys) {
      Map<Watch, Integer> watches = byKey.get(key);
      if (watches != null) {
        int value = states.valueAt(key, epoch);
        watches.replaceAll((watch, told) -> tell(watch, told, epoch, value));
      }
    }
  }

  private static int tell(Watch watch, int told, long epoch, int value) {
    if (value != told) {
      watch.changed(Math.max(epoch, watch.asked.first()), value);
    }
    return value;
  }

  private static KeyOfState keyOf(Watch watch) {
    var target = (Probe.StateKey) watch.asked.question().probes().getFirst().target();
    return new KeyOfState(target.state().id(), target.values(watch.trigger));
  }
}

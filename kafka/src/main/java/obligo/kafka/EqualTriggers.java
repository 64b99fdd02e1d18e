package obligo.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import obligo.kafka.Instances.Instance;
import obligo.storage.state.ScratchMap;

/**
 * Pairs the restored log's verdicts with those that a topic has for the same rule, node, epoch and
 * trigger. Each of the topic's stands for only one, so equal events all keep their verdicts.
 */
final class EqualTriggers {
  /** The topic's verdict at {@code oldIndex} stands for that of an instance of the restored log. */
  record Pair(Instance instance, int oldIndex) {}

  /** For each trigger, a stack of the topic's indexes, and both sides of each pair. */
  private final ScratchMap map;

  private final List<Pair> unsaved = new ArrayList<>();

  EqualTriggers(ScratchMap map) {
    this.map = map;
  }

  void addWritten(Instance it) {
    int size = size(it);
    map.put(key(it, "at " + size), it.index());
    map.put(key(it, "size"), size + 1);
  }

  /** Returns false if the topic's verdict stands for another already. */
  boolean add(Pair pair) {
    Instance it = pair.instance;
    return map.add(key(it, "old " + pair.oldIndex), 0) && map.add(key(it, "new " + it.index()), 0);
  }

  /** Whether a verdict of the topic stands for this one from now on. */
  boolean pairOff(Instance it, boolean isWrittenAtItsIndex, BooleanSupplier mayHaveMoved) {
    if (map.get(key(it, "new " + it.index())).isPresent()
        || (isWrittenAtItsIndex && pair(it, it.index()))) {
      return true;
    }
    for (int top = size(it) - 1; top >= 0 && mayHaveMoved.getAsBoolean(); top--) {
      map.put(key(it, "size"), top);
      if (pair(it, map.get(key(it, "at " + top)).orElseThrow())) {
        return true;
      }
    }
    return false;
  }

  /** The pairs that have been made since this list was last cleared. */
  List<Pair> unsaved() {
    return unsaved;
  }

  private boolean pair(Instance it, int oldIndex) {
    var pair = new Pair(it, oldIndex);
    return add(pair) && unsaved.add(pair);
  }

  private int size(Instance it) {
    return map.get(key(it, "size")).orElse(0);
  }

  private static String key(Instance it, String what) {
    return it.rule() + " " + it.node() + " trigger " + it.digest() + " " + what;
  }
}

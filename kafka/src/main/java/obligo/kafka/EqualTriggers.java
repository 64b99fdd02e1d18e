package obligo.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import obligo.kafka.Instances.Instance;
import obligo.storage.state.ScratchMap;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the restored log's verdicts with those that a topic has for the same rule, node, own epoch
 * and trigger. Each of the topic's stands for only one, so equal events all keep their verdicts.
 */
final class EqualTriggers {
  /**
   * The topic's verdict at {@code oldIndex} stands for that of an instance of the restored log.
   *
   * @param oldDelay so many epochs after its trigger's own. Null if that is none
   */
  record Pair(Instance instance, int oldIndex, @Nullable Integer oldDelay) {}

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
    if (it.delay() != null) {
      map.put(key(it, "delay " + size), it.delay());
    }
    if (it.fields() != null) {
      map.put(key(it, "fields"), it.fields());
    }
  }

  /** The {@link Instance#fields} of the topic's verdicts with that trigger, if they are known. */
  OptionalInt fieldsOfWritten(Instance it) {
    return map.get(key(it, "fields"));
  }

  /** Returns false if the topic's verdict stands for another already. */
  boolean add(Pair pair) {
    Instance it = pair.instance;
    return map.add(key(it, "old " + pair.oldDelay + " " + pair.oldIndex), 0)
        && map.add(keyOfNew(it), 0);
  }

  /** Whether a verdict of the topic stands for this one from now on. */
  boolean pairOff(Instance it, boolean isWrittenAtItsIndex, BooleanSupplier mayHaveMoved) {
    if (map.get(keyOfNew(it)).isPresent()
        || (isWrittenAtItsIndex && pair(it, it.index(), it.delay()))) {
      return true;
    }
    for (int top = size(it) - 1; top >= 0 && mayHaveMoved.getAsBoolean(); top--) {
      map.put(key(it, "size"), top);
      int index = map.get(key(it, "at " + top)).orElseThrow();
      OptionalInt delay = map.get(key(it, "delay " + top));
      if (pair(it, index, delay.isPresent() ? delay.getAsInt() : null)) {
        return true;
      }
    }
    return false;
  }

  /** The pairs that have been made since this list was last cleared. */
  List<Pair> unsaved() {
    return unsaved;
  }

  private boolean pair(Instance it, int oldIndex, @Nullable Integer oldDelay) {
    var pair = new Pair(it, oldIndex, oldDelay);
    return add(pair) && unsaved.add(pair);
  }

  private int size(Instance it) {
    return map.get(key(it, "size")).orElse(0);
  }

  private static String keyOfNew(Instance it) {
    return key(it, "new " + it.delay() + " " + it.index());
  }

  private static String key(Instance it, String what) {
    return it.rule() + " " + it.node() + " trigger " + it.digest() + " " + what;
  }
}

package obligo.engine.settler;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Finds a state's keys by their first bits. It is an open hash table in the order of those. */
final class PrefixTable {
  private @Nullable StateKey[] slots = new StateKey[2];
  private int size;

  /** Forgets all, and takes these. */
  void fill(Collection<StateKey> keys) {
    slots = new StateKey[4 * Integer.highestOneBit(keys.size() + 1)];
    size = 0;
    keys.forEach(this::put);
  }

  /** Takes the newest of these keys. It has all the others. */
  void add(StateKey newest, Collection<StateKey> keys) {
    if (2 * (size + 1) > slots.length) {
      fill(keys);
    } else {
      put(newest);
    }
  }

  private void put(StateKey key) {
    int at = slotOf(key.high());
    while (slots[at] != null) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = key;
    size++;
  }

  /** Any key that begins with so many first bits of this word. */
  @Nullable StateKey find(long prefix, int bits) {
    long rest = -1L >>> bits;
    int last = slotOf(prefix | rest);
    for (int at = slotOf(prefix & ~rest); ; at++) {
      StateKey key = slots[at & (slots.length - 1)];
      if (key == null ? at >= last : ((key.high() ^ prefix) & ~rest) == 0) {
        return key;
      }
    }
  }

  private int slotOf(long high) {
    return (int) Math.unsignedMultiplyHigh(high, slots.length);
  }
}

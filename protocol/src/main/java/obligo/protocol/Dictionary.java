package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Things that a session spells out once and then names by number. Both ends begin afresh when it is
 * full.
 *
 * <pre>
 * entry = 1: what followed the last entry last time | 0, its number | 0, the next number, spelling
 * </pre>
 */
final class Dictionary<T> {
  private final int capacity;
  private final List<T> entries = new ArrayList<>();
  private final Object2IntOpenHashMap<T> numbers = new Object2IntOpenHashMap<>();
  private final IntArrayList successors = new IntArrayList();
  private int last = -1;

  Dictionary(int capacity) {
    this.capacity = capacity;
  }

  /** The number of the entry that was last written or read. */
  int last() {
    return last;
  }

  void write(MessageWriter out, T entry, Consumer<T> spell) {
    int number = expected();
    if (!out.flag(number >= 0 && entries.get(number).equals(entry))) {
      number = numbers.getOrDefault(entry, entries.size());
      out.choice(number, entries.size() + 1);
      if (number == entries.size()) {
        numbers.put(entry, number);
        add(entry);
        spell.accept(entry);
      }
    }
    follow(number);
  }

  T read(MessageReader in, Supplier<T> spelt) {
    int number = expected();
    number = in.flag() ? (int) in.within(number, 0, capacity) : in.choice(entries.size() + 1);
    if (number == entries.size()) {
      add(spelt.get());
    }
    follow(number);
    return entries.get(number);
  }

  private int expected() {
    if (entries.size() == capacity) {
      entries.clear();
      numbers.clear();
      successors.clear();
      last = -1;
    }
    return last < 0 ? -1 : successors.getInt(last);
  }

  private void add(T entry) {
    entries.add(entry);
    successors.add(-1);
  }

  private void follow(int number) {
    if (last >= 0) {
      successors.set(last, number);
    }
    last = number;
  }
}

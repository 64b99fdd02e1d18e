package obligo.monitor.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Codes a value that has come before by its rank, and a new one in full. Frequent values rise to
 * the low ranks. When the dictionary is full, a new value replaces the rarest.
 */
final class DictionaryCoder<T> {
  /** One value, with two numbers that the caller may keep beside it at both ends. */
  static final class Entry<T> {
    final T value;
    int note;
    int hint = -1;
    private int rank;

    private Entry(T value) {
      this.value = value;
    }

    int rank() {
      return rank;
    }
  }

  /** Codes a value in full. It is given null when it is to read one. */
  interface Spelling<T> {
    T code(@Nullable T value);
  }

  private static final int MOST_USES = 1 << 14;

  private final MessageModel model;
  private final MessageModel.Field field;
  private final int capacity;
  private final Consumer<Entry<T>> onEvict;
  private final List<Entry<T>> byRank = new ArrayList<>();
  private final IntArrayList usesByRank = new IntArrayList(0);
  private final Map<T, Entry<T>> byValue = new HashMap<>();

  DictionaryCoder(MessageModel model, MessageModel.Field field, int capacity) {
    this(model, field, capacity, _ -> {});
  }

  DictionaryCoder(
      MessageModel model, MessageModel.Field field, int capacity, Consumer<Entry<T>> onEvict) {
    this.onEvict = onEvict;
    this.model = model;
    this.field = field;
    this.capacity = capacity;
  }

  Entry<T> code(int context, @Nullable T value, Spelling<T> spelling) {
    Entry<T> known = value == null ? null : byValue.get(value);
    int code = model.atMost(field, context, byRank.size(), known == null ? 0 : known.rank + 1);
    Entry<T> entry = code > 0 ? byRank.get(code - 1) : add(spelling.code(value));
    promote(entry);
    return entry;
  }

  private Entry<T> add(T value) {
    if (byRank.size() == capacity) {
      Entry<T> rarest = byRank.removeLast();
      usesByRank.popInt();
      byValue.remove(rarest.value);
      onEvict.accept(rarest);
    }
    Entry<T> entry = new Entry<>(value);
    entry.rank = byRank.size();
    byRank.add(entry);
    usesByRank.add(0);
    if (!model.reading()) {
      byValue.put(value, entry);
    }
    return entry;
  }

  /** Swaps it with the first of those that have been used less, which keeps the order by use. */
  private void promote(Entry<T> entry) {
    int[] uses = usesByRank.elements();
    int rank = entry.rank;
    if (rank > 0 && uses[rank - 1] == uses[rank]) {
      int low = 0;
      for (int high = rank; low < high; ) {
        int middle = (low + high) >>> 1;
        if (uses[middle] > uses[rank]) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      Entry<T> passed = byRank.set(low, entry);
      byRank.set(rank, passed);
      passed.rank = rank;
      entry.rank = low;
    }
    if (++uses[entry.rank] == MOST_USES) {
      Arrays.setAll(uses, each -> uses[each] / 2);
    }
  }
}

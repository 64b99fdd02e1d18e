package obligo.verdicts;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * One owner's instances of one epoch. An <b>entry</b> is a triggering event with at least one rule,
 * and a <b>slot</b> is a place among those rules. A hub's page has one entry, with no index.
 */
public final class Page {
  /** The key of the page of {@code on start} rules that shares epoch 0 with another. */
  static final long START = -1;

  private static final int MAX_INSTANCES = 1 << 30;

  private final long key;
  private final int[] indices;
  private final int[][] rules;

  /** The instances are numbered through the page. This is each entry's first, then their count. */
  private final int[] firstInstance;

  /** A bit for each instance. */
  final long[] open;

  private final int[] outlooks;
  private int openEntries;

  /** On the owner's side, what was decided since the last record. */
  @Nullable Decisions unreported;

  private Page(long key, int[] indices, int[][] rules) {
    this.key = key;
    this.indices = indices;
    this.rules = rules;
    firstInstance = new int[indices.length + 1];
    for (int entry = 0; entry < indices.length; entry++) {
      firstInstance[entry + 1] = firstInstance[entry] + rules[entry].length;
    }
    int instances = instances();
    open = Bits.row(instances);
    Arrays.fill(open, 0, instances >>> 6, -1L);
    open[instances >>> 6] = (1L << instances) - 1;
    outlooks = new int[indices.length];
    openEntries = indices.length;
  }

  public long epoch() {
    return Math.max(key, 0);
  }

  /** The number of entries, open or not. */
  public int size() {
    return indices.length;
  }

  /** The index of the entry's event in its epoch. */
  public int index(int entry) {
    return indices[entry];
  }

  /** Ascending rule numbers in the edition in force at the epoch. Shared: never change them. */
  public int[] rules(int entry) {
    return rules[entry];
  }

  public boolean isOpen(int entry, int slot) {
    return Bits.get(open, instance(entry, slot));
  }

  public boolean isOpen(int entry) {
    return Bits.any(open, firstInstance[entry], firstInstance[entry + 1]);
  }

  public boolean isOpen() {
    return openEntries > 0;
  }

  /** The epoch, or {@link #START}. */
  long key() {
    return key;
  }

  int instances() {
    return firstInstance[indices.length];
  }

  int firstInstance(int entry) {
    return firstInstance[entry];
  }

  int instance(int entry, int slot) {
    int first = firstInstance[entry];
    return first + Objects.checkIndex(slot, firstInstance[entry + 1] - first);
  }

  /** What the {@link DecisionCodec} remembers of each entry. It can always be worked out anew. */
  int[] outlooks() {
    return outlooks;
  }

  int openEntries() {
    return openEntries;
  }

  int openInstances() {
    return Arrays.stream(open).mapToInt(Long::bitCount).sum();
  }

  /** Clears an open instance's bit, and says whether it was the last of its entry. */
  boolean close(int entry, int instance) {
    Bits.flip(open, instance);
    // Slots are mostly decided in order, so the next one is nearly always still open.
    boolean nextIsOpen = instance + 1 < firstInstance[entry + 1] && Bits.get(open, instance + 1);
    return !nextIsOpen && retireIfClosed(entry);
  }

  /** Counts an entry as closed if its last bit has just been cleared, and says whether it was. */
  boolean retireIfClosed(int entry) {
    if (isOpen(entry)) {
      return false;
    }
    openEntries--;
    return true;
  }

  /** Gathers the entries of a page, by ascending index. */
  static final class Builder {
    private final IntArrayList indices = new IntArrayList();
    private final List<int[]> rules = new ArrayList<>();
    private long instances;

    Builder add(int index, int[] triggered) {
      instances += triggered.length;
      if (instances > MAX_INSTANCES) {
        throw new BadInput("One epoch of a node starts over " + MAX_INSTANCES + " instances");
      }
      indices.add(index);
      rules.add(triggered);
      return this;
    }

    boolean isEmpty() {
      return instances == 0;
    }

    Page build(long key) {
      return new Page(key, indices.toIntArray(), rules.toArray(int[][]::new));
    }
  }
}

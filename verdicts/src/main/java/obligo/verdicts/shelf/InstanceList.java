package obligo.verdicts.shelf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * Instances by ascending {@link ShelfKey}, each with the index of its triggering event.
 *
 * <pre>
 * list     = count instance...
 * instance = (4 * entry-step + 2 * has-epoch + has-rule) [epoch-step] [rule] index-step
 * </pre>
 *
 * The steps of entry and index start from 0 in each epoch.
 */
public final class InstanceList {
  static final int BYTES_AN_INSTANCE = Long.BYTES + 3 * Integer.BYTES;

  private static final int HAS_RULE = 1;
  private static final int HAS_EPOCH = 2;
  private static final int FLAG_BITS = 2;

  private final LongArrayList epochs = new LongArrayList();
  private final IntArrayList entries = new IntArrayList();
  private final IntArrayList rules = new IntArrayList();
  private final IntArrayList indices = new IntArrayList();

  void reserve(int instances) {
    epochs.ensureCapacity(instances);
    entries.ensureCapacity(instances);
    rules.ensureCapacity(instances);
    indices.ensureCapacity(instances);
  }

  public int size() {
    return epochs.size();
  }

  public long epoch(int place) {
    return epochs.getLong(place);
  }

  public int entry(int place) {
    return entries.getInt(place);
  }

  public int rule(int place) {
    return rules.getInt(place);
  }

  public int index(int place) {
    return indices.getInt(place);
  }

  public ShelfKey key(int place) {
    return new ShelfKey(epoch(place), entry(place), rule(place));
  }

  /** It must sort after all that are here. */
  public void add(long epoch, int entry, int rule, int index) {
    epochs.add(epoch);
    entries.add(entry);
    rules.add(rule);
    indices.add(index);
  }

  void addAll(InstanceList other, int from, int to) {
    epochs.addElements(epochs.size(), other.epochs.elements(), from, to - from);
    entries.addElements(entries.size(), other.entries.elements(), from, to - from);
    rules.addElements(rules.size(), other.rules.elements(), from, to - from);
    indices.addElements(indices.size(), other.indices.elements(), from, to - from);
  }

  void remove(int place) {
    epochs.removeLong(place);
    entries.removeInt(place);
    rules.removeInt(place);
    indices.removeInt(place);
  }

  /** Gives back its spare room. */
  InstanceList trimmed() {
    epochs.trim();
    entries.trim();
    rules.trim();
    indices.trim();
    return this;
  }

  /** The place of the first instance that is not before this key, or else the size. */
  int ceiling(ShelfKey key) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (key.compareTo(epoch(middle), entry(middle), rule(middle)) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The place of an instance, or -1. */
  int find(ShelfKey key) {
    int place = ceiling(key);
    return place < size() && key.equals(key(place)) ? place : -1;
  }

  /** The same for equal lists, in every release. */
  public long digest() {
    long digest = 0;
    for (int place = 0; place < size(); place++) {
      digest = (((digest * 31 + epoch(place)) * 31 + entry(place)) * 31 + rule(place)) * 31;
      digest += index(place);
    }
    return digest;
  }

  public void write(ByteWriter out) {
    write(0, size(), out);
  }

  void write(int from, int to, ByteWriter out) {
    out.writeVarint(to - from);
    long epoch = 0;
    int entry = 0;
    int rule = 0;
    int index = 0;
    for (int place = from; place < to; place++) {
      int flags = (epoch(place) == epoch ? 0 : HAS_EPOCH) | (rule(place) == rule ? 0 : HAS_RULE);
      if ((flags & HAS_EPOCH) != 0) {
        entry = 0;
        index = 0;
      }
      out.writeVarint((long) (entry(place) - entry) << FLAG_BITS | flags);
      if ((flags & HAS_EPOCH) != 0) {
        out.writeVarint(epoch(place) - epoch);
      }
      if ((flags & HAS_RULE) != 0) {
        out.writeVarint(rule(place));
      }
      out.writeZigzag((long) index(place) - index);
      epoch = epoch(place);
      entry = entry(place);
      rule = rule(place);
      index = index(place);
    }
  }

  /** Adds the instances of a list that was written. */
  public InstanceList read(ByteReader in) {
    for (var reader = new Reader(in); reader.next(); ) {
      reader.addTo(this);
    }
    return this;
  }

  /** Goes through a list that was written, and keeps only the instance in hand. */
  static final class Reader {
    private final ByteReader in;
    private final int size;
    private int place = -1;
    private long epoch;
    private int entry;
    private int rule;
    private int index;

    Reader(ByteReader in) {
      this.in = in;
      size = in.readCount();
    }

    int place() {
      return place;
    }

    int index() {
      return index;
    }

    /** Negative if the key is before the instance in hand. */
    int compareKey(ShelfKey key) {
      return key.compareTo(epoch, entry, rule);
    }

    /** Returns false, and stays where it is, if the list has ended. */
    boolean next() {
      if (place + 1 == size) {
        return false;
      }
      place++;
      long head = in.readVarint();
      if ((head & HAS_EPOCH) != 0) {
        epoch += in.readAtMost(Epochs.FOREVER - epoch);
        entry = 0;
        index = 0;
      }
      entry += (int) (head >>> FLAG_BITS);
      rule = (head & HAS_RULE) == 0 ? rule : in.readInt();
      index += (int) in.readZigzag();
      return true;
    }

    /** Goes on to the first instance that is not before a key. Returns false if there is none. */
    boolean skipTo(ShelfKey key) {
      boolean isThere = place >= 0 || next();
      while (isThere && compareKey(key) > 0) {
        isThere = next();
      }
      return isThere;
    }

    void addTo(InstanceList list) {
      list.add(epoch, entry, rule, index);
    }
  }
}

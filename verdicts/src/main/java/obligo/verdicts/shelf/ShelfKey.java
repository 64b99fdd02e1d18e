package obligo.verdicts.shelf;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/** Names a shelved instance by the place that it had in the pending set. Older ones sort first. */
public record ShelfKey(long epoch, int entry, int rule) implements Comparable<ShelfKey> {
  public static final ShelfKey FIRST = firstOf(0);

  /** Sorts at or before every instance of an epoch. */
  public static ShelfKey firstOf(long epoch) {
    return new ShelfKey(epoch, 0, 0);
  }

  public static ShelfKey max(ShelfKey one, ShelfKey other) {
    return one.isBefore(other) ? other : one;
  }

  public static ShelfKey min(ShelfKey one, ShelfKey other) {
    return one.isBefore(other) ? one : other;
  }

  public static ShelfKey read(ByteReader in) {
    return new ShelfKey(in.readAtMost(Epochs.FOREVER), in.readInt(), in.readInt());
  }

  /** The first key after this one. */
  public ShelfKey next() {
    return new ShelfKey(epoch, entry, rule + 1);
  }

  public boolean isBefore(ShelfKey other) {
    return compareTo(other) < 0;
  }

  public void write(ByteWriter out) {
    out.writeVarint(epoch);
    out.writeVarint(entry);
    out.writeVarint(rule);
  }

  @Override
  public int compareTo(ShelfKey other) {
    return compareTo(other.epoch, other.entry, other.rule);
  }

  int compareTo(long otherEpoch, int otherEntry, int otherRule) {
    if (epoch != otherEpoch) {
      return Long.compare(epoch, otherEpoch);
    }
    return entry != otherEntry
        ? Integer.compare(entry, otherEntry)
        : Integer.compare(rule, otherRule);
  }
}

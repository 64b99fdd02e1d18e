package obligo.verdicts.shelf;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/** Names a shelved instance by the place that it had in the pending set. Older ones sort first. */
public record ShelfKey(long epoch, int entry, int rule) implements Comparable<ShelfKey> {
  /** Sorts at or before every instance of an epoch. */
  public static ShelfKey firstOf(long epoch) {
    return new ShelfKey(epoch, 0, 0);
  }

  public static ShelfKey read(ByteReader in) {
    return new ShelfKey(in.readAtMost(Epochs.FOREVER), in.readInt(), in.readInt());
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

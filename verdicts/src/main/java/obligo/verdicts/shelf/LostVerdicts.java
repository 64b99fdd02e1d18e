package obligo.verdicts.shelf;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * What the verdicts can have been that a partition has lost. Its owners put the long-lived
 * instances before the cut back on their shelves, and retract those that may have had one. See
 * journal/instances-that-outlive-their-partition.md.
 *
 * @param cut each was for an instance of an earlier epoch
 * @param readThrough none rested on an event of a later epoch
 */
public record LostVerdicts(long cut, long readThrough) {
  /** There was no loss, or nothing may be put back. */
  public static final LostVerdicts NONE = new LostVerdicts(0, 0);

  /** Reads what ends a snapshot or a lease. */
  public static LostVerdicts read(ByteReader in) {
    return in.hasMore()
        ? new LostVerdicts(in.readAtMost(Epochs.FOREVER), in.readAtMost(Epochs.FOREVER))
        : NONE;
  }

  public void write(ByteWriter out) {
    if (!equals(NONE)) {
      out.writeVarint(cut);
      out.writeVarint(readThrough);
    }
  }

  /** Whether an instance of this epoch may have had one. */
  public boolean mayInclude(long epoch) {
    return epoch < cut;
  }
}

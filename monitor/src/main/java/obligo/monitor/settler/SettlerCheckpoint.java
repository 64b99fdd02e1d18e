package obligo.monitor.settler;

import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.State;
import org.jspecify.annotations.Nullable;

/**
 * What a settler cannot work out again from the epochs that its journal retains.
 *
 * @param next the epoch after the last one that it had taken
 * @param ended the last epoch that a batch had ended, or -1
 * @param older an earlier snapshot, if the states do not hold all their past
 */
public record SettlerCheckpoint(
    long next, long ended, States states, @Nullable SettlerCheckpoint older) {
  public static SettlerCheckpoint read(List<State> declared, ByteReader in) {
    return new SettlerCheckpoint(
        in.readVarint(),
        in.readVarint() - 1,
        States.load(declared, in),
        in.readBool() ? read(declared, in) : null);
  }

  /** Where to begin, in order to learn the values in every epoch that can still be read. */
  public SettlerCheckpoint oldest() {
    return older == null ? this : older;
  }

  void write(ByteWriter out) {
    out.writeVarint(next);
    out.writeVarint(ended + 1);
    states.save(out);
    out.writeBool(older != null);
    if (older != null) {
      older.write(out);
    }
  }
}

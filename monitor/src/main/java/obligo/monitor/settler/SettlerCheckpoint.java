package obligo.monitor.settler;

import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.State;

/**
 * What a settler cannot work out again from the epochs that its journal retains.
 *
 * @param next the epoch after the last one that it had taken
 * @param ended the last epoch that a batch had ended, or -1
 */
public record SettlerCheckpoint(long next, long ended, States states) {
  public static SettlerCheckpoint read(List<State> declared, ByteReader in) {
    return new SettlerCheckpoint(in.readVarint(), in.readVarint() - 1, States.load(declared, in));
  }

  void write(ByteWriter out) {
    out.writeVarint(next);
    out.writeVarint(ended + 1);
    states.save(out);
  }
}

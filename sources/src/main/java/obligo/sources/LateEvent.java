package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/** The flag of an event that came after its own epoch was sealed: where it is, and its own time. */
public record LateEvent(long epoch, int index, long timeMs) {
  /** Those in the batches that a {@linkplain LiveSource.Seal#position position} was saved with. */
  public static List<LateEvent> allIn(byte[] position) {
    return readAll(new ByteReader(position));
  }

  static List<LateEvent> readAll(ByteReader in) {
    List<LateEvent> all = new ArrayList<>();
    for (int count = in.readCount(); count > 0; count--) {
      all.add(new LateEvent(in.readVarint(), in.readInt(), in.readVarint()));
    }
    return all;
  }

  static void writeAll(List<LateEvent> all, ByteWriter out) {
    out.writeVarint(all.size());
    for (LateEvent late : all) {
      out.writeVarint(late.epoch);
      out.writeVarint(late.index);
      out.writeVarint(late.timeMs);
    }
  }
}

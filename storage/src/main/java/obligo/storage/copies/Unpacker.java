package obligo.storage.copies;

import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.model.BadInput;
import obligo.storage.disk.Pieces;
import org.jspecify.annotations.Nullable;

/**
 * The follower's end of a {@link Packer}'s stream. It gives the bytes that were packed, or throws
 * {@link BadInput}. From then on it takes nothing but the beginning of a stream.
 */
public final class Unpacker {
  private final CRC32C sum = new CRC32C();
  private @Nullable EventModel model;
  private long nextIndex;

  /** The index is the entry's in its log. */
  public byte[] unpack(long index, byte[] packed) {
    EventModel reader = model;
    model = null;
    var in = new ByteReader(packed);
    int head = in.readBelow((Pieces.ENTRY_BYTES + 1) << 2);
    if ((head & 3) >= Packer.Form.values().length) {
      throw in.bad("no entry is packed that way");
    }
    Packer.Form form = Packer.Form.values()[head & 3];
    long expected = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      expected |= (long) in.readByte() << shift;
    }
    if (form != Packer.Form.CONTINUES) {
      reader = form == Packer.Form.BEGINS ? new EventModel() : null;
      sum.reset();
    } else if (reader == null || index != nextIndex) {
      throw new BadInput("entry " + index + " was packed after one that did not come");
    }
    byte[] entry = reader == null ? in.readRaw(head >> 2) : reader.read(head >> 2, new Coder(in));
    in.expectEnd();
    sum.update(entry);
    if (sum.getValue() != expected) {
      throw new BadInput("entry " + index + " is not what was packed");
    }
    model = reader;
    nextIndex = index + 1;
    return entry;
  }
}

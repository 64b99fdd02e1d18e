package obligo.protocol;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/** Writes an epoch from -1 to {@link Epochs#FOREVER}, of which the latter takes one byte. */
final class EpochCoding {
  private EpochCoding() {}

  static void write(ByteWriter out, long epoch) {
    out.writeVarint(epoch == Epochs.FOREVER ? 0 : epoch + 2);
  }

  static long read(ByteReader in) {
    long code = in.readAtMost(Epochs.FOREVER + 1);
    return code == 0 ? Epochs.FOREVER : code - 2;
  }

  /** Writes the last epoch of a range by its distance from the first. */
  static void writeEnd(ByteWriter out, long from, long to) {
    out.writeVarint(to == Epochs.FOREVER ? 0 : to - from + 1);
  }

  static long readEnd(ByteReader in, long from) {
    long length = in.readAtMost(Epochs.FOREVER - from);
    return length == 0 ? Epochs.FOREVER : from + length - 1;
  }

  /** Reads an epoch that was written as its signed distance from another. */
  static long readNear(ByteReader in, long other) {
    long epoch = other + in.readZigzag();
    if (epoch < 0 || epoch >= Epochs.FOREVER) {
      throw in.bad("an epoch is out of range");
    }
    return epoch;
  }
}

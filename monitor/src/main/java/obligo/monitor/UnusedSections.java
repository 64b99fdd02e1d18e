package obligo.monitor;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/** Two lists in a node's checkpoint, which format levels 1 and 2 filled for restores of the log. */
final class UnusedSections {
  private UnusedSections() {}

  static void writeEmpty(ByteWriter out) {
    out.writeVarint(0);
  }

  static void skipLowWatermarks(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      var _ = in.readVarint();
      var _ = in.readVarint();
    }
  }

  static void skipDecidedInstances(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      var _ = in.readVarint();
      var _ = in.readBytes();
    }
  }
}

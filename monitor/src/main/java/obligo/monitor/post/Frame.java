package obligo.monitor.post;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * One item of a packet. It names only those ends that are not the packet's own.
 *
 * <pre>
 * varint: participant * 4 + kind | [varint: destination, if kind is BOTH] | varint: length | body
 * </pre>
 *
 * @param forLog whether the body is between an owner and its registrar, and not a parcel
 */
record Frame(int origin, int destination, boolean forLog, byte[] body) {
  private static final int NEITHER = 0;
  private static final int ORIGIN = 1;
  private static final int DESTINATION = 2;
  private static final int BOTH = 3;

  void write(int sender, int receiver, ByteWriter out) {
    int kind = (origin == sender ? 0 : ORIGIN) | (destination == receiver ? 0 : DESTINATION);
    int named = kind == NEITHER ? (forLog ? 1 : 0) : kind == DESTINATION ? destination : origin;
    out.writeVarint(4L * named + kind);
    if (kind == BOTH) {
      out.writeVarint(destination);
    }
    out.writeBytes(body);
  }

  static List<Frame> readAll(int sender, int receiver, int participants, byte[] packet) {
    List<Frame> frames = new ArrayList<>();
    for (ByteReader in = new ByteReader(packet); in.hasMore(); ) {
      int tag = in.readBelow(4 * participants);
      int named = tag / 4;
      frames.add(
          switch (tag % 4) {
            case NEITHER -> new Frame(sender, receiver, named != 0, in.readBytes());
            case ORIGIN -> new Frame(named, receiver, false, in.readBytes());
            case DESTINATION -> new Frame(sender, named, false, in.readBytes());
            default -> new Frame(named, in.readBelow(participants), false, in.readBytes());
          });
    }
    return frames;
  }
}

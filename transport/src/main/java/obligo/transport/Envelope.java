package obligo.transport;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;

/**
 * What two monitors send to find a way round a lost link, and to use it.
 *
 * <pre>
 * envelope = mark leg kind participant replica+1 [packet]
 * </pre>
 *
 * @param other the receiver on the way to a relay, and the sender on the way from it
 */
record Envelope(Leg leg, Kind kind, Address other, byte[] packet) {
  /** No {@link Packet} has these flags. */
  private static final byte MARK = 0x60;

  enum Leg {
    DIRECT,
    TO_RELAY,
    FROM_RELAY
  }

  enum Kind {
    PACKET,
    /** Asks for a {@link #PONG} by the way that it came. */
    PING,
    PONG
  }

  static boolean isOne(byte[] bytes) {
    return bytes.length > 1 && bytes[0] == MARK;
  }

  static boolean isForARelay(byte[] bytes) {
    return isOne(bytes) && bytes[1] == Leg.TO_RELAY.ordinal();
  }

  byte[] toBytes() {
    var out = new ByteWriter(8 + packet.length);
    out.writeByte(MARK);
    out.writeByte(leg.ordinal());
    out.writeByte(kind.ordinal());
    out.writeVarint(other.participant());
    out.writeVarint(other.replica() + 1);
    out.writeRaw(packet, 0, packet.length);
    return out.toByteArray();
  }

  /**
   * Reads one.
   *
   * @throws BadInput if it is malformed
   */
  static Envelope parse(byte[] bytes, int participants) {
    var in = new ByteReader(bytes);
    var _ = in.readByte();
    return new Envelope(
        Leg.values()[(int) in.readAtMost(Leg.values().length - 1)],
        Kind.values()[(int) in.readAtMost(Kind.values().length - 1)],
        new Address(
            (int) in.readAtMost(participants - 1), (int) in.readAtMost(Address.REPLICAS) - 1),
        in.readRaw(in.remaining()));
  }
}

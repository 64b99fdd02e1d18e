package obligo.monitor.post;

import java.util.Arrays;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;

/**
 * What travels from one monitor to another, whatever the route.
 *
 * <pre>
 * urgent? | detour? | sender's incarnation | receiver's | ack? [ack] | piece? [last? number] | padding | piece
 * </pre>
 *
 * @param receiver 0 if the sender does not know it
 * @param urgent whether it has no time left to wait at a hub
 * @param detour whether the sender has given up on the usual route for now
 * @param acknowledged how many of the receiver's pieces the sender has read, or {@link #ABSENT}
 * @param number the number of this piece of a letter, or {@link #ABSENT}
 */
record Parcel(
    int sender,
    int receiver,
    boolean urgent,
    boolean detour,
    long acknowledged,
    long number,
    boolean endsLetter,
    byte[] piece) {
  static final long ABSENT = -1;

  /** Most pairs of nodes exchange a few letters, and some exchange thousands. */
  private static void writeCount(long count, BitWriter out) {
    int nibbles = (Long.SIZE - Long.numberOfLeadingZeros(count) + 3) / 4;
    out.writeNear(Math.max(0, nibbles - 1), 1);
    out.write(count, 4 * Math.max(1, nibbles));
  }

  private static long readCount(BitReader in) {
    long nibbles = in.readNear(1) + 1;
    in.require(nibbles <= 15);
    return in.read(4 * (int) nibbles);
  }

  byte[] encode() {
    BitWriter out = new BitWriter();
    out.write(urgent);
    out.write(detour);
    out.writeSmall(sender - 1);
    out.writeSmall(receiver == 0 ? 1 : receiver == 1 ? 0 : receiver);

    out.write(acknowledged != ABSENT);
    if (acknowledged != ABSENT) {
      writeCount(acknowledged, out);
    }
    out.write(number != ABSENT);
    if (number != ABSENT) {
      out.write(endsLetter);
      writeCount(number, out);
    }
    byte[] header = out.finish();
    byte[] all = Arrays.copyOf(header, header.length + piece.length);
    System.arraycopy(piece, 0, all, header.length, piece.length);
    return all;
  }

  /** All that a hub reads of a parcel. */
  record Label(boolean urgent, boolean detour) {
    static Label of(byte[] parcel) {
      BitReader in = new BitReader(parcel);
      return new Label(in.readBit(), in.readBit());
    }
  }

  static Parcel decode(byte[] bytes) {
    BitReader in = new BitReader(bytes);
    boolean urgent = in.readBit();
    boolean detour = in.readBit();
    int sender = in.readAtMost(Integer.MAX_VALUE - 1) + 1;
    int coded = in.readAtMost(Integer.MAX_VALUE);

    long acknowledged = in.readBit() ? readCount(in) : ABSENT;
    boolean hasPiece = in.readBit();
    boolean endsLetter = hasPiece && in.readBit();
    long number = hasPiece ? readCount(in) : ABSENT;
    byte[] piece = Arrays.copyOfRange(bytes, in.position(), bytes.length);
    return new Parcel(
        sender,
        coded < 2 ? 1 - coded : coded,
        urgent,
        detour,
        acknowledged,
        number,
        endsLetter,
        piece);
  }
}

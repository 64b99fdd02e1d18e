package obligo.monitor.post;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.bits.Deltas;

/**
 * Packs the packets that go one way between two neighbours. Most parcels weigh less than twenty
 * bytes, so their labels are counted in bits. Each packet can be read without any other.
 *
 * <pre>
 * packet  = number? [number], receipts, receipt*, turn? [turn], log messages, (length, bytes)*, parcels, [ends, parcel*]
 * ends    = some origin is not the packet's? some destination is not?
 * parcel  = step to its ends, handling, sender, receiver, ack? [count], piece? [count, length, bytes]
 * </pre>
 */
record PacketCodec(int participants, int from, int to) {
  private static final int LOG_MESSAGE_LENGTH_BITS = 4;
  private static final int USUAL_PIECE_BYTES = 12;

  /**
   * Numbers the pairs of ends that a packet's parcels may have, naming only those ends that are not
   * the packet's own. In that order, each parcel is a short step from the last.
   */
  private final class Ends {
    final boolean origins;
    final boolean destinations;

    Ends(boolean origins, boolean destinations) {
      this.origins = origins;
      this.destinations = destinations;
    }

    long count() {
      return (long) (origins ? participants : 1) * (destinations ? participants : 1);
    }

    long of(Parcel parcel) {
      long destination = destinations ? parcel.destination() : 0;
      return origins ? destination * participants + parcel.origin() : destination;
    }

    int origin(long pair) {
      return origins ? (int) (pair % participants) : from;
    }

    int destination(long pair) {
      return destinations ? (int) (origins ? pair / participants : pair) : to;
    }
  }

  byte[] write(Packet packet) {
    BitWriter out = new BitWriter();
    out.write(packet.number() != Packet.UNNUMBERED);
    if (packet.number() != Packet.UNNUMBERED) {
      out.write(packet.number(), Packet.NUMBER_BITS);
    }
    writeReceipts(packet.receipts(), out);
    out.write(packet.turn() != Turn.UNTOLD);
    if (packet.turn() != Turn.UNTOLD) {
      out.write(packet.turn(), Turn.BITS);
    }
    out.writeSmall(packet.logMessages().size());
    for (byte[] message : packet.logMessages()) {
      out.writeNear(message.length, LOG_MESSAGE_LENGTH_BITS);
      out.writeBytes(message);
    }
    out.writeSmall(packet.parcels().size());
    if (!packet.parcels().isEmpty()) {
      writeParcels(packet.parcels(), out);
    }
    return out.finish();
  }

  Packet read(byte[] bytes) {
    BitReader in = new BitReader(bytes);
    int number = in.readBit() ? (int) in.read(Packet.NUMBER_BITS) : Packet.UNNUMBERED;
    List<Integer> receipts = readReceipts(in);
    int turn = in.readBit() ? (int) in.read(Turn.BITS) : Turn.UNTOLD;
    List<byte[]> logMessages = new ArrayList<>(0);
    for (int left = in.readCount(); left > 0; left--) {
      logMessages.add(in.readBytes(in.readNear(LOG_MESSAGE_LENGTH_BITS)));
    }
    int count = in.readCount();
    return new Packet(
        number, receipts, turn, logMessages, count == 0 ? List.of() : readParcels(count, in));
  }

  private static void writeReceipts(List<Integer> receipts, BitWriter out) {
    out.writeSmall(receipts.size());
    for (int i = 0; i < receipts.size(); i++) {
      if (i == 0) {
        out.write(receipts.get(i), Packet.NUMBER_BITS);
      } else {
        out.writeSmall(Packet.wrap(receipts.get(i) - receipts.get(i - 1) - 1));
      }
    }
  }

  private static List<Integer> readReceipts(BitReader in) {
    List<Integer> receipts = new ArrayList<>(0);
    for (int left = in.readCount(); left > 0; left--) {
      long number =
          receipts.isEmpty()
              ? in.read(Packet.NUMBER_BITS)
              : receipts.getLast() + 1 + in.readSmall();
      receipts.add(Packet.wrap((int) number));
    }
    return receipts;
  }

  private void writeParcels(List<Parcel> parcels, BitWriter out) {
    Ends ends =
        new Ends(
            parcels.stream().anyMatch(parcel -> parcel.origin() != from),
            parcels.stream().anyMatch(parcel -> parcel.destination() != to));
    out.write(ends.origins);
    out.write(ends.destinations);
    Parcel[] sorted = parcels.toArray(Parcel[]::new);
    Arrays.sort(sorted, Comparator.comparingLong(ends::of));
    Deltas steps = new Deltas(ends.count() / (sorted.length + 1));
    Deltas lengths = new Deltas(USUAL_PIECE_BYTES);
    long pair = 0;
    for (Parcel parcel : sorted) {
      steps.write(ends.of(parcel) - pair, out);
      pair = ends.of(parcel);
      write(parcel, lengths, out);
    }
  }

  private List<Parcel> readParcels(int count, BitReader in) {
    Ends ends = new Ends(in.readBit(), in.readBit());
    Deltas steps = new Deltas(ends.count() / (count + 1));
    Deltas lengths = new Deltas(USUAL_PIECE_BYTES);
    List<Parcel> parcels = new ArrayList<>();
    for (long pair = 0; parcels.size() < count; ) {
      long step = steps.read(in);
      in.require(step < ends.count() - pair);
      pair += step;
      parcels.add(read(ends.origin(pair), ends.destination(pair), lengths, in));
    }
    return parcels;
  }

  private static void write(Parcel parcel, Deltas lengths, BitWriter out) {
    Parcel.Handling handling = parcel.handling();
    Stream.Piece piece = parcel.piece();
    boolean continued = piece != null && !piece.endsLetter();
    boolean plain = handling.equals(Parcel.Handling.PLAIN) && !continued;
    out.write(plain);
    if (!plain) {
      out.write(handling.urgent());
      out.write(handling.detour());
      out.write(handling.inKind());
      out.write(handling.prompt());
      out.write(continued);
    }
    out.writeSmall(parcel.sender() - 1);
    out.writeSmall(unknownSecond(parcel.receiver()));
    out.write(parcel.acknowledged() != Parcel.ABSENT);
    if (parcel.acknowledged() != Parcel.ABSENT) {
      writeCount(parcel.acknowledged(), out);
    }
    out.write(piece != null);
    if (piece != null) {
      writeCount(piece.number(), out);
      lengths.write(piece.bytes().length, out);
      out.writeBytes(piece.bytes());
    }
  }

  private static Parcel read(int origin, int destination, Deltas lengths, BitReader in) {
    boolean plain = in.readBit();
    Parcel.Handling handling =
        plain
            ? Parcel.Handling.PLAIN
            : new Parcel.Handling(in.readBit(), in.readBit(), in.readBit(), in.readBit());
    boolean continued = !plain && in.readBit();
    int sender = in.readAtMost(Integer.MAX_VALUE - 1) + 1;
    int receiver = unknownSecond(in.readAtMost(Integer.MAX_VALUE));
    long acknowledged = in.readBit() ? readCount(in) : Parcel.ABSENT;
    Stream.Piece piece =
        in.readBit()
            ? new Stream.Piece(readCount(in), !continued, in.readBytes(lengths.read(in)))
            : null;
    return new Parcel(origin, destination, sender, receiver, handling, acknowledged, piece);
  }

  /** Gives the shortest code to the first incarnation, and not to an unknown one. Undoes itself. */
  private static int unknownSecond(int incarnation) {
    return incarnation < 2 ? 1 - incarnation : incarnation;
  }

  /**
   * Counts go in full, since the network may bring back a parcel of any age. Most pairs of nodes
   * exchange a few letters, and some exchange millions.
   */
  private static void writeCount(long count, BitWriter out) {
    int nibbles = Math.max(1, (Long.SIZE - Long.numberOfLeadingZeros(count) + 3) / 4);
    out.write(Math.min(nibbles - 1, 3), 2);
    if (nibbles > 3) {
      out.writeSmall(nibbles - 4);
    }
    out.write(count, 4 * nibbles);
  }

  private static long readCount(BitReader in) {
    int nibbles = (int) in.read(2) + 1;
    return in.read(4 * (nibbles > 3 ? nibbles + in.readAtMost(11) : nibbles));
  }
}

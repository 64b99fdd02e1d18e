package obligo.transport;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * What goes on the wire.
 *
 * <pre>
 * packet = flags [log] [stream (segment | confirmed)]
 * log    = count bytes...             messages to and from the verdict log, which resends for itself
 * stream = from to [generation] acknowledged digest
 * segment = number digest payload     the rest of the packet
 * </pre>
 *
 * @param stream null in a packet that has only messages of the log
 */
record Packet(List<byte[]> logMessages, @Nullable Header stream, @Nullable Segment segment) {
  /**
   * Names the stream, and says how far its sender has come.
   *
   * @param from the sender's fencing token
   * @param to the receiver's, or 0 if the sender has yet to learn it
   * @param generation rises when either end gives up on the stream and starts anew
   * @param acknowledged how many segments the sender has taken in, which is also its credit
   * @param digest of those segments
   * @param confirmed how many of its own it knows to be taken. A packet with a segment says 0
   */
  record Header(
      long from,
      long to,
      int generation,
      long acknowledged,
      int digest,
      long confirmed,
      Request request) {}

  /** What a packet asks its receiver to do at once. */
  enum Request {
    NOTHING,
    /** Say how far you have come. */
    REPLY,
    /** Send again what I have not acknowledged, since I do not have it. */
    RESEND
  }

  /**
   * A message, or a part of a long one.
   *
   * @param follows the digest of all segments before it
   * @param isGossip whether the message is for the {@link Gossip}, and not for the listener
   */
  record Segment(long number, int follows, boolean endsMessage, boolean isGossip, byte[] payload) {
    Segment(long number, int follows, boolean endsMessage, byte[] payload) {
      this(number, follows, endsMessage, false, payload);
    }
  }

  private static final int HAS_LOG = 1;
  private static final int HAS_STREAM = 2;
  private static final int HAS_GENERATION = 4;
  private static final int HAS_SEGMENT = 8;
  private static final int ENDS_MESSAGE = 16;
  private static final int REQUEST_SHIFT = 5;
  private static final int IS_GOSSIP = 128;
  private static final Request[] REQUESTS = Request.values();
  private static final int LOG_BYTES_A_PACKET = 1 << 20;

  /** Removes the first of these messages, as many as one packet takes. */
  static List<byte[]> takeLogMessages(List<byte[]> waiting) {
    int count = 0;
    for (long bytes = 0; count < waiting.size() && bytes < LOG_BYTES_A_PACKET; count++) {
      bytes += waiting.get(count).length;
    }
    List<byte[]> taken = List.copyOf(waiting.subList(0, count));
    waiting.subList(0, count).clear();
    return taken;
  }

  byte[] toBytes() {
    var out = new ByteWriter(32 + (segment == null ? 0 : segment.payload.length));
    int flags = logMessages.isEmpty() ? 0 : HAS_LOG;
    if (stream != null) {
      flags |= HAS_STREAM | stream.request.ordinal() << REQUEST_SHIFT;
      flags |= stream.generation == 0 ? 0 : HAS_GENERATION;
      flags |= segment == null ? 0 : HAS_SEGMENT | (segment.endsMessage ? ENDS_MESSAGE : 0);
      flags |= segment != null && segment.isGossip ? IS_GOSSIP : 0;
    }
    out.writeByte(flags);
    if (!logMessages.isEmpty()) {
      out.writeVarint(logMessages.size());
      logMessages.forEach(out::writeBytes);
    }
    if (stream != null) {
      out.writeVarint(stream.from);
      out.writeVarint(stream.to);
      if (stream.generation != 0) {
        out.writeVarint(stream.generation);
      }
      out.writeVarint(stream.acknowledged);
      writeDigest(stream.digest, out);
      if (segment == null) {
        out.writeVarint(stream.confirmed);
      } else {
        out.writeZigzag(segment.number - stream.acknowledged);
        writeDigest(segment.follows, out);
        out.writeRaw(segment.payload, 0, segment.payload.length);
      }
    }
    return out.toByteArray();
  }

  /**
   * Reads one.
   *
   * @throws BadInput if it is malformed
   */
  static Packet parse(byte[] bytes) {
    var in = new ByteReader(bytes);
    int flags = in.readByte() & 0xFF;
    int request = (flags & ~IS_GOSSIP) >>> REQUEST_SHIFT;
    if (request >= REQUESTS.length || (flags & (IS_GOSSIP | HAS_SEGMENT)) == IS_GOSSIP) {
      throw in.bad("a packet has unknown flags");
    }
    List<byte[]> log = new ArrayList<>(0);
    for (int left = (flags & HAS_LOG) == 0 ? 0 : in.readCount(); left > 0; left--) {
      log.add(in.readBytes());
    }
    Header stream = null;
    Segment segment = null;
    if ((flags & HAS_STREAM) != 0) {
      stream =
          new Header(
              in.readAtMost(Long.MAX_VALUE / 2),
              in.readAtMost(Long.MAX_VALUE / 2),
              (flags & HAS_GENERATION) == 0 ? 0 : in.readInt(),
              in.readAtMost(Epochs.FOREVER),
              readDigest(in),
              (flags & HAS_SEGMENT) == 0 ? in.readAtMost(Epochs.FOREVER) : 0,
              REQUESTS[request]);
      if ((flags & HAS_SEGMENT) != 0) {
        long number = stream.acknowledged + in.readZigzag();
        segment =
            new Segment(
                number,
                readDigest(in),
                (flags & ENDS_MESSAGE) != 0,
                (flags & IS_GOSSIP) != 0,
                in.readRaw(in.remaining()));
      }
    }
    in.expectEnd();
    return new Packet(log, stream, segment);
  }

  private static void writeDigest(int digest, ByteWriter out) {
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      out.writeByte(digest >> shift);
    }
  }

  private static int readDigest(ByteReader in) {
    int digest = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      digest = digest << Byte.SIZE | (in.readByte() & 0xFF);
    }
    return digest;
  }
}

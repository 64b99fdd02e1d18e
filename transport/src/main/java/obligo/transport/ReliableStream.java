package obligo.transport;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * Numbered segments in both directions between two monitors. A segment is acknowledged only when
 * its message has been taken, so a slow receiver slows its sender down. Nothing is sent again on a
 * timeout: the sender only asks, and the receiver says what it lacks. So overload adds no traffic.
 *
 * <p>A monitor that is put back with its memory gives the same numbers to other segments, and
 * cannot know it. So each end keeps a digest of all that it has written and of all that it has
 * taken, and a number counts only with the right digest.
 */
final class ReliableStream {
  private static final int SEGMENT_BYTES = 128 << 10;

  /** With this much unacknowledged, the sender waits. */
  private static final int WINDOW_SEGMENTS = 48;

  private static final int WINDOW_BYTES = 1 << 20;

  /** A longer message can only be a fault of its sender. */
  private static final int LONGEST_MESSAGE = 1 << 30;

  private final ArrayDeque<Packet.Segment> unacknowledged = new ArrayDeque<>();
  private final ArrayDeque<Packet.Segment> unsent = new ArrayDeque<>();
  private final NavigableMap<Long, Packet.Segment> arrived = new TreeMap<>();
  private final ByteWriter partial = new ByteWriter(0);

  /** When each segment that is unacknowledged or unsent was written. */
  private final LongArrayFIFOQueue writtenMs = new LongArrayFIFOQueue();

  private long written;
  private long bytesInFlight;
  private long taken;
  private long writtenDigest;
  private long takenDigest;
  private long takenWhenTold;
  private long bytesSinceTold;

  /** Whether another message would leave at once. */
  boolean hasRoom() {
    return unsent.isEmpty() && windowIsOpen();
  }

  void write(byte[] message, long nowMs) {
    write(message, /* isGossip= */ false, nowMs);
  }

  void write(byte[] message, boolean isGossip, long nowMs) {
    int from = 0;
    do {
      int to = Math.min(message.length, from + SEGMENT_BYTES);
      byte[] payload =
          to - from == message.length ? message : Arrays.copyOfRange(message, from, to);
      unsent.add(
          new Packet.Segment(
              written++, (int) writtenDigest, to == message.length, isGossip, payload));
      writtenDigest = extend(writtenDigest, payload);
      writtenMs.enqueue(nowMs);
      from = to;
    } while (from < message.length);
  }

  boolean hasSegmentToSend() {
    return !unsent.isEmpty() && windowIsOpen();
  }

  Packet.@Nullable Segment nextSegment() {
    if (!hasSegmentToSend()) {
      return null;
    }
    Packet.Segment next = unsent.remove();
    unacknowledged.add(next);
    bytesInFlight += next.payload().length;
    return next;
  }

  long acknowledged() {
    return written - unacknowledged.size() - unsent.size();
  }

  boolean awaitsAcknowledgement() {
    return !unacknowledged.isEmpty();
  }

  long bytesInFlight() {
    return bytesInFlight;
  }

  /** Whether the peer has taken other segments than were written here, or knows of more taken. */
  boolean isContradictedBy(Packet.Header header) {
    long count = header.acknowledged();
    // A count below the last is a late packet, or a peer that will find our own count too high.
    return count > written
        || header.confirmed() > taken
        || (count >= acknowledged() && header.digest() != digestBefore(count));
  }

  /** Whether the next segment is the sequel of others than were taken here. */
  boolean nextIsOfAnotherHistory() {
    Packet.Segment next = arrived.get(taken);
    return next != null && next.follows() != takenDigest();
  }

  int takenDigest() {
    return (int) takenDigest;
  }

  /** Returns whether this is news. */
  boolean acknowledge(long count) {
    boolean news = false;
    while (!unacknowledged.isEmpty() && unacknowledged.element().number() < count) {
      bytesInFlight -= unacknowledged.remove().payload().length;
      news = true;
    }
    while (!unsent.isEmpty() && unsent.element().number() < count) {
      unsent.remove(); // It was about to be sent again.
    }
    while (writtenMs.size() > unacknowledged.size() + unsent.size()) {
      writtenMs.dequeueLong();
    }
    return news;
  }

  /** When the first message that is not acknowledged was written, or {@code Long.MAX_VALUE}. */
  long oldestWrittenMs() {
    return writtenMs.isEmpty() ? Long.MAX_VALUE : writtenMs.firstLong();
  }

  /** Sends all that is not acknowledged again. */
  void rewind() {
    while (!unacknowledged.isEmpty()) {
      unsent.addFirst(unacknowledged.removeLast());
    }
    bytesInFlight = 0;
  }

  void receive(Packet.Segment segment) {
    if (segment.number() >= taken && segment.number() < taken + 2L * WINDOW_SEGMENTS) {
      arrived.put(segment.number(), segment);
    }
  }

  /** Whether the next segment is here, and only waits to be taken. */
  boolean hasNext() {
    return arrived.containsKey(taken);
  }

  /** Whether a segment has come before an earlier one. */
  boolean hasHole() {
    return !arrived.isEmpty() && !hasNext();
  }

  /** Offers each whole message in turn, until one is declined. That one is offered again later. */
  void deliver(Predicate<byte[]> receiver, Gossip gossip, int mostMessages) {
    int left = mostMessages;
    for (Packet.Segment next = arrived.get(taken);
        next != null && left > 0 && next.follows() == takenDigest();
        next = arrived.get(taken)) {
      byte[] payload = next.payload();
      if (partial.size() + (long) payload.length > LONGEST_MESSAGE) {
        throw new BadInput("A message is too long");
      }
      if (!next.endsMessage()) {
        partial.writeRaw(payload, 0, payload.length);
      } else if (next.isGossip()) {
        gossip.hear(joined(payload));
        partial.clear();
        left--;
      } else if (receiver.test(partial.size() == 0 ? payload : joined(payload))) {
        partial.clear();
        left--;
      } else {
        return;
      }
      arrived.remove(taken++);
      takenDigest = extend(takenDigest, payload);
      bytesSinceTold += payload.length;
    }
  }

  boolean owesAcknowledgement() {
    return taken > takenWhenTold;
  }

  /** Whether the sender may soon run out of credit. */
  boolean owesMuch() {
    return taken - takenWhenTold >= WINDOW_SEGMENTS / 3 || bytesSinceTold >= WINDOW_BYTES / 3;
  }

  /** The count for a packet that is leaving. */
  long tellTaken() {
    takenWhenTold = taken;
    bytesSinceTold = 0;
    return taken;
  }

  private int digestBefore(long number) {
    for (Packet.Segment each : number < written - unsent.size() ? unacknowledged : unsent) {
      if (each.number() == number) {
        return each.follows();
      }
    }
    return (int) writtenDigest;
  }

  static long extend(long digest, byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return HashCommon.murmurHash3(digest + checksum.getValue() + 1);
  }

  private boolean windowIsOpen() {
    return unacknowledged.size() < WINDOW_SEGMENTS && bytesInFlight < WINDOW_BYTES;
  }

  private byte[] joined(byte[] last) {
    byte[] whole = Arrays.copyOf(partial.toByteArray(), partial.size() + last.length);
    System.arraycopy(last, 0, whole, partial.size(), last.length);
    return whole;
  }
}

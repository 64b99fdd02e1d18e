package obligo.monitor.post;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The parcels that one neighbour has been given, kept until its receipt says that it has passed
 * them on or read them. One receipt serves a whole packet, and one missing receipt tells of a
 * silence, so the ends of a thin flow need not acknowledge each other often.
 */
final class Custody {
  /** A receipt waits this long for a packet to ride on. */
  static final int RECEIPT_MS = 300;

  private static final int PATIENCE_MS = RECEIPT_MS + 200;

  /** A monitor that looks this late was held up itself, maybe before it had sent the packet. */
  private static final int HELD_UP_MS = 100;

  /** By then the parcels' senders have missed their acknowledgements, and taken over. */
  private static final int MOST_PROBES = 8;

  private static final class Entrusted {
    final int number;
    final List<Parcel> parcels;
    long overdueMs;
    boolean excused;

    Entrusted(int number, List<Parcel> parcels, long overdueMs) {
      this.number = number;
      this.parcels = parcels;
      this.overdueMs = overdueMs;
    }
  }

  private final Deque<Entrusted> packets = new ArrayDeque<>(2);
  private int nextNumber;
  private int probes;

  /** Returns the number for their packet. */
  int entrust(List<Parcel> parcels, long nowMs) {
    int number = nextNumber;
    nextNumber = Packet.wrap(number + 1);
    packets.add(new Entrusted(number, parcels, nowMs + PATIENCE_MS));
    return number;
  }

  /** Takes a receipt. Returns the parcels of earlier packets, which cannot have arrived. */
  List<Parcel> release(int number) {
    List<Parcel> lost = new ArrayList<>(0);
    probes = 0;
    if (packets.stream().anyMatch(packet -> packet.number == number)) {
      for (Entrusted next = packets.remove(); next.number != number; next = packets.remove()) {
        lost.addAll(next.parcels);
      }
    }
    return lost;
  }

  long overdueMs() {
    return packets.isEmpty() ? Peer.NEVER : packets.element().overdueMs;
  }

  boolean isOverdue(long nowMs) {
    Entrusted oldest = packets.peek();
    if (oldest != null && !oldest.excused && nowMs > oldest.overdueMs + HELD_UP_MS) {
      oldest.excused = true;
      oldest.overdueMs = nowMs + PATIENCE_MS;
    }
    return nowMs >= overdueMs();
  }

  /**
   * Takes back only the oldest packet's parcels, since the neighbour may just be slow. If it is
   * not, the receipt for them will show that the rest were lost.
   */
  List<Parcel> takeProbe(long nowMs) {
    if (++probes > MOST_PROBES) {
      probes = 0;
      packets.clear();
      return List.of();
    }
    List<Parcel> oldest = packets.remove().parcels;
    packets.forEach(packet -> packet.overdueMs = nowMs + PATIENCE_MS);
    return oldest;
  }

  List<Parcel> takeBack() {
    List<Parcel> all = packets.stream().flatMap(packet -> packet.parcels.stream()).toList();
    packets.clear();
    return all;
  }
}

package obligo.cli.traffic;

import java.util.HashMap;
import java.util.Map;
import obligo.node.link.WireCosts;

/**
 * Estimates which packets would be datagrams, and which would draw a bare receipt. It leaves out
 * handshakes and losses, and takes the path to carry each packet whole.
 */
final class DatagramLinks {
  /** About how busy a link must be before it agrees on keys for datagrams. */
  private static final int MOST_MS_A_PACKET = 1000;

  /** Hears of bare receipts, some time after they would have left. */
  @FunctionalInterface
  interface Receipts {
    void sent(int from, int to);
  }

  private record Ends(int from, int to) {}

  private final Map<Ends, Way> ways = new HashMap<>();
  private final Receipts receipts;

  DatagramLinks(Receipts receipts) {
    this.receipts = receipts;
  }

  /** Counts a packet, and says whether it is a datagram. */
  boolean send(int from, int to, int length, long nowMs, long arrivalMs) {
    Way there = ways.computeIfAbsent(new Ends(from, to), Way::new);
    Way back = ways.computeIfAbsent(new Ends(to, from), Way::new);
    back.answer(nowMs);
    there.packets++;
    boolean busy = (there.packets + back.packets) * MOST_MS_A_PACKET >= nowMs;
    if (!busy || length > WireCosts.LONGEST_BY_DATAGRAM) {
      return false;
    }
    there.arrive(arrivalMs);
    return true;
  }

  /** One direction of a link, and the receipt that its receiver owes. */
  private final class Way {
    final Ends ends;
    long packets;
    boolean owed;
    long firstOwedMs;
    long lastOwedMs;

    Way(Ends ends) {
      this.ends = ends;
    }

    void arrive(long atMs) {
      catchUp(atMs);
      firstOwedMs = owed ? firstOwedMs : atMs;
      lastOwedMs = atMs;
      owed = true;
    }

    /** A packet the other way speaks for all but one that is still under way. */
    void answer(long nowMs) {
      catchUp(nowMs);
      owed &= lastOwedMs > nowMs;
      firstOwedMs = lastOwedMs;
    }

    private void catchUp(long nowMs) {
      if (owed && WireCosts.receiptDueMs(firstOwedMs, lastOwedMs) < nowMs) {
        owed = false;
        receipts.sent(ends.to(), ends.from());
      }
    }
  }
}

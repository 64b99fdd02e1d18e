package obligo.monitor.post;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The packet that is being filled for one neighbour. */
final class Hop {
  static final int LONGEST_INTERVAL_MS = 300;
  private static final int FULL_BYTES = 1 << 20;

  /** It must not leave before the parcels that it speaks of have. */
  private record Receipt(int number, long ripeMs, long dueMs) {}

  final int participant;
  final Custody custody = new Custody();
  boolean toEverySeat;

  /** When a packet must leave to be there just before the neighbour's turn, if it has told us. */
  long beforeTurnMs = Long.MIN_VALUE;

  private final Deque<Receipt> receipts = new ArrayDeque<>(0);
  private List<byte[]> logMessages = new ArrayList<>(0);
  private List<Parcel> parcels = new ArrayList<>(0);
  private int bytes;
  private long dueMs = Peer.NEVER;
  private long sentMs;
  private long intervalMs = LONGEST_INTERVAL_MS;

  Hop(int participant) {
    this.participant = participant;
  }

  long dueMs() {
    return dueMs;
  }

  /** When it next needs attention, for any reason. */
  long wakeMs() {
    return Math.min(dueMs, custody.overdueMs());
  }

  /** What is due later than this can most likely ride on the packet after this one. */
  long nextChanceMs(long nowMs) {
    return nowMs + intervalMs;
  }

  void hurry(long deadlineMs) {
    dueMs = Math.min(dueMs, deadlineMs);
  }

  void add(Parcel parcel) {
    parcels.add(parcel);
    bytes += parcel.weight();
  }

  void add(byte[] logMessage) {
    logMessages.add(logMessage);
    bytes += logMessage.length;
  }

  /** Returns when it is due. */
  long oweReceipt(int number, long ripeMs, long nowMs) {
    receipts.add(new Receipt(number, ripeMs, Math.max(ripeMs, nowMs + Custody.RECEIPT_MS)));
    return receiptDueMs();
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  /** Whether a packet would carry nothing that could not wait. */
  boolean isEmpty(long nowMs) {
    return parcels.isEmpty() && logMessages.isEmpty() && receiptDueMs() > nowMs;
  }

  Packet take(int turn, long nowMs) {
    List<Integer> ripe = new ArrayList<>(0);
    while (!receipts.isEmpty() && receipts.element().ripeMs <= nowMs) {
      ripe.add(receipts.remove().number);
    }
    List<Parcel> kept =
        parcels.stream()
            .filter(parcel -> parcel.destination() != participant || parcel.isVouchedFor())
            .toList();
    int number = kept.isEmpty() ? Packet.UNNUMBERED : custody.entrust(kept, nowMs);
    Packet packet = new Packet(number, ripe, turn, logMessages, parcels);
    logMessages = new ArrayList<>(0);
    parcels = new ArrayList<>(0);
    bytes = 0;
    intervalMs = (3 * intervalMs + Math.clamp(nowMs - sentMs, 0, LONGEST_INTERVAL_MS)) / 4;
    sentMs = nowMs;
    return packet;
  }

  /** All that was due has left. */
  void rest() {
    dueMs = receiptDueMs();
    toEverySeat = false;
  }

  private long receiptDueMs() {
    return receipts.isEmpty() ? Peer.NEVER : receipts.element().dueMs;
  }
}

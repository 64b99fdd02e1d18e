package obligo.monitor.post;

import obligo.formats.ByteWriter;

/** The packet that is being filled for one neighbour. */
final class Hop {
  private static final int LONGEST_INTERVAL_MS = 300;

  final int participant;
  final ByteWriter packet = new ByteWriter();
  long dueMs = Peer.NEVER;
  boolean toEverySeat;
  private long sentMs;
  private long intervalMs = LONGEST_INTERVAL_MS;

  Hop(int participant) {
    this.participant = participant;
  }

  /** What is due later than this can most likely ride on the packet after this one. */
  long nextChanceMs(long nowMs) {
    return nowMs + intervalMs;
  }

  byte[] take(long nowMs) {
    byte[] bytes = packet.toByteArray();
    packet.clear();
    intervalMs = (3 * intervalMs + Math.clamp(nowMs - sentMs, 0, LONGEST_INTERVAL_MS)) / 4;
    sentMs = nowMs;
    return bytes;
  }
}

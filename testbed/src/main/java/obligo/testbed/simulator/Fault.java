package obligo.testbed.simulator;

import java.util.List;

/** Something that goes wrong at one moment, and is over some time later. */
record Fault(long atMs, long forMs, Kind kind) {
  long overAtMs() {
    return atMs + forMs;
  }

  /** What goes wrong. Participants are given by number. */
  sealed interface Kind {}

  /** The leader dies. At the end a new one starts, in any seat. */
  record Crash(int participant) implements Kind {}

  /** The leader dies in the middle of a step, with only some of its packets and records sent. */
  record TornStep(int participant) implements Kind {}

  /** A node dies, and its successor lacks up to so many of the newest checkpoints. */
  record OldCheckpoint(int node, int checkpoints) implements Kind {}

  /**
   * A node's local journal and store are copied. At the end it restarts from that copy, and its
   * ledger sends everything again.
   */
  record OldDisk(int node) implements Kind {}

  /** As {@link DiskLoss}, but the ledger cannot send its epochs again, and ends them as a gap. */
  record LossForGood(int node) implements Kind {}

  /** From now on a ledger sends every batch so late. It never catches up. */
  record Lag(int node, int byMs) implements Kind {}

  /** Every packet to or from a participant takes so much longer. */
  record FarAway(int participant, int byMs) implements Kind {}

  /** Every leader dies at once. */
  record Blackout() implements Kind {}

  /** Another seat takes the lead, and the deposed leader runs on until the end. */
  record Failover(int participant) implements Kind {}

  /** The leader freezes. Another seat may take over meanwhile; the old one wakes up unaware. */
  record Pause(int participant, boolean takenOver) implements Kind {}

  /** What these send to the others is lost; and what the others send them, unless it is one way. */
  record Partition(List<Integer> side, boolean oneWay) implements Kind {}

  /** A node with a local journal dies and comes back empty. Its ledger sends everything again. */
  record DiskLoss(int node) implements Kind {}

  /** No message that a participant is sent can be read. */
  record Garble(int receiver) implements Kind {}

  /** A ledger sends nothing, and then catches up. */
  record Stall(int node) implements Kind {}

  /** A ledger sends its batches as fast as they are taken, far ahead of the others. */
  record Rush(int node) implements Kind {}
}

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

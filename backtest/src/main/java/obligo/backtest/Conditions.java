package obligo.backtest;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import obligo.engine.LaneHost;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.durable.rows.Durability;
import obligo.engine.parallel.Workers;
import obligo.engine.paths.PathMeter;
import obligo.engine.session.SessionMeter;
import obligo.state.MemoryScratch;
import obligo.state.MemoryStateStore;
import obligo.state.Scratch;
import obligo.state.StateStore;
import obligo.transport.Address;
import obligo.transport.Wire;

/** How the network, the processors, the disks and the clocks of a {@link VirtualCluster} behave. */
public interface Conditions {
  /** Nothing takes time, and nothing is lost. */
  Conditions IDEAL = new Conditions() {};

  /** A machine's clock, which reads {@code offsetMs} at the start and runs at its own rate. */
  record Clock(long offsetMs, double rate) {
    long readAt(long timeMs) {
      return offsetMs + (long) (timeMs * rate);
    }
  }

  /**
   * Takes a packet as it leaves its sender's link, and calls {@code arriveAfterMs} once for each
   * copy of it that arrives.
   */
  default void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    arriveAfterMs.accept(0);
  }

  /** The same for a hub's report to the control log, or for the answer to it. */
  default void carryControl(Address hub, boolean isReport, LongConsumer arriveAfterMs) {
    arriveAfterMs.accept(0);
  }

  /** See {@link LaneHost#lanesSet}. Monitors may ask at the same time. */
  default int lanesSet(Address hub, long nowMs) {
    return LaneHost.AS_NEEDED;
  }

  /** See {@link LaneHost#rowsASecond}. */
  default long rowsALane() {
    return LaneHost.USUAL_ROWS_A_SECOND;
  }

  /** How long the control log takes to commit a command. */
  default long controlCommitMs() {
    return 0;
  }

  /** See {@link Wire#overheadBytes}. */
  default int overheadBytes() {
    return Wire.USUAL_OVERHEAD_BYTES;
  }

  /** How long a hub's partition takes to commit a command. */
  default long commitMs(int hub, byte[] command) {
    return 0;
  }

  /** How long a partition takes to store a broken or undecided verdict, and does nothing else. */
  default long nanosPerFailure() {
    return 0;
  }

  /** How many bytes of commands a partition can apply in a second, one command after another. */
  default long appliedBytesASecond() {
    return Long.MAX_VALUE;
  }

  /** See {@link obligo.engine.MonitorContext#logsMetTriggers}. */
  default boolean logsMetTriggers() {
    return false;
  }

  /** How long a node's journal takes to save a checkpoint. */
  default long checkpointMs(int node, byte[] checkpoint) {
    return 0;
  }

  /** How long a node's state store takes to save a commit. */
  default long storeCommitMs() {
    return 0;
  }

  /** See {@link Durability}. It must not change. */
  default long durableAgeEpochs() {
    return Durability.USUAL_AGE_EPOCHS;
  }

  /** Likewise. */
  default int fewNodes() {
    return Durability.USUAL_FEW_NODES;
  }

  /** Likewise. */
  default int weightOfAPiece() {
    return Durability.USUAL_WEIGHT_OF_A_PIECE;
  }

  /** Likewise. */
  default int prefixBits() {
    return Durability.USUAL_PREFIX_BITS;
  }

  /** Likewise. */
  default int rowsOfAShare() {
    return Durability.USUAL_ROWS_OF_A_SHARE;
  }

  default CatchUpLimits catchUpLimits() {
    return CatchUpLimits.USUAL;
  }

  /** Asked once for each node's monitor. See {@link MemoryStateStore#open}. */
  default StateStore storeOf(int node, MemoryStateStore inTheHeap, Consumer<Runnable> later) {
    return inTheHeap.open(later);
  }

  /** Asked once for each node's monitor. */
  default Scratch scratchOf(int node) {
    return new MemoryScratch(Long.MAX_VALUE);
  }

  /** What each monitor may spend. */
  default Budget budget() {
    return Budget.DEFAULT;
  }

  /** Asked once for each monitor. Those that share a process draw on one heap. */
  default Budget budgetOf(Address seat) {
    return budget();
  }

  /** Asked once for each monitor. */
  default Capacity capacityOf(Address seat) {
    return Capacity.UNLIMITED;
  }

  /** Asked once for each monitor. Each worker has the monitor's {@link Capacity}. */
  default Workers workersOf(Address seat) {
    return Workers.NONE;
  }

  /** Asked once for each monitor. */
  default SessionMeter listenerOf(Address seat) {
    return SessionMeter.NONE;
  }

  default PathMeter pathMeter() {
    return PathMeter.NONE;
  }

  /** Asked once for each monitor. */
  default Clock clockOf(Address seat) {
    return new Clock(0, 1);
  }
}

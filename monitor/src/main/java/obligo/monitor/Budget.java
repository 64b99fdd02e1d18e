package obligo.monitor;

import java.util.function.LongSupplier;
import obligo.engine.Monitor;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;

/**
 * How much heap and work one monitor may spend, so that no rule and no ledger can take it all. Work
 * is counted, in units of some ten nanoseconds: about one comparison of two events.
 *
 * @param heap its account with its process's heap, which {@link HeapShare} divides
 * @param workAStep what costly instances may take of one step. The rest waits for later steps, so
 *     that other rules are served in between
 * @param workAnEpoch what they may take in an epoch's time. Instances that wait are progressed less
 *     often, with more news each time
 * @param failuresInFlight how many broken and undecided verdicts the nodes of a partition may have
 *     on their way to the log between them
 * @param stopwatchNanos times costly work, which is cut short where the processor is slower than
 *     the units assume. In virtual time it stands still, so that a run repeats exactly
 */
public record Budget(
    ProcessHeap.Account heap,
    long workAStep,
    long workAnEpoch,
    long failuresInFlight,
    LongSupplier stopwatchNanos) {
  /** However many nodes share a partition, each may have this part of its failures in flight. */
  private static final int LEAST_SHARE_OF_FAILURES = 4;

  /** What is above one share is taken from instances, once several of those seats lead. */
  private static final int STATE_SHARES_OF_ALL_SEATS = 2;

  // In percent of the heap: what open instances can give up, and so what the seats of a process may
  // have between them for states and obligations, or for routed obligations.
  private static final int MOST_FROM_INSTANCES = 24;
  private static final int SETTLERS_OF_ALL_SEATS = 48;
  private static final int ROUTERS_OF_ALL_SEATS = 29;

  /** These come out of what the shares leave free. */
  private static final long FIRST_SESSIONS_BYTES = 2 << 20;

  /** That of a process with the smallest heap that is chosen by default. */
  public static final Budget DEFAULT = forHeap(3L << 30);

  /** A budget for virtual time, and for a monitor that has a process to itself. */
  public Budget(long heapBytes, long workAStep, long workAnEpoch, long failuresInFlight) {
    this(new ProcessHeap(heapBytes, 1).open(), workAStep, workAnEpoch, failuresInFlight, () -> 0);
  }

  public static Budget forHeap(long maxHeapBytes) {
    return new Budget(maxHeapBytes, 1_000_000, 8_000_000, 32_000);
  }

  public Budget timedBy(LongSupplier nanoTime) {
    return new Budget(heap, workAStep, workAnEpoch, failuresInFlight, nanoTime);
  }

  /** The same for a monitor that shares its process. */
  public Budget drawingOn(ProcessHeap.Account account) {
    return new Budget(account, workAStep, workAnEpoch, failuresInFlight, stopwatchNanos);
  }

  /** The same for a monitor that has another such process to itself. */
  public Budget alone() {
    return drawingOn(new ProcessHeap(heapBytes(), heap.seats()).open());
  }

  /** The whole of its process's heap. */
  public long heapBytes() {
    return heap.heapBytes();
  }

  /** What it may hold of a share now. That of a pooled one changes, so ask again at each use. */
  public long bytesFor(HeapShare share) {
    return heap.roomIn(share, 0);
  }

  /** Tells the process's other monitors how much of a pooled share it holds now, in all. */
  public void charge(HeapShare share, long bytes) {
    heap.charge(share, bytes);
  }

  /**
   * What old instances may take of a checkpoint, if the checkpoints of so many nodes are kept in
   * one place. On its way there it is copied about ten times.
   */
  long checkpointBytes(int nodes) {
    return heapBytes() / 64 / Math.max(2, nodes);
  }

  /**
   * What a hub may have on its way into the log. That is copied about three times, and comes out of
   * what the shares leave free.
   */
  long proposalBytes() {
    return percent(1) / heap.seats();
  }

  /**
   * An epoch with more instances is declared in slices of so many. With a heap of 512 MiB or more,
   * one that the default limits of ingest allow is declared whole.
   */
  int instancesASlice() {
    return Math.min(mostOpenOfAnEpoch() / 2, 4_000_000);
  }

  /**
   * The slices of an epoch wait while more of its instances would be open. Each takes 4 bytes, and
   * as much again while a slice is added.
   */
  private int mostOpenOfAnEpoch() {
    return Math.clamp(heapBytes() / 64, 1 << 16, 1 << 29);
  }

  /** Whether an epoch that has so many instances open may have its next slice declared. */
  boolean hasRoomForASlice(long openInstances) {
    return openInstances + instancesASlice() <= mostOpenOfAnEpoch();
  }

  /**
   * How many postponed instances may now join an epoch that has so many open, or 0. They have an
   * eighth more room, so that those with a deadline cannot keep them out. Each slice copies the
   * epoch, so none is very small.
   */
  int instancesToResume(long openInstances) {
    int extra = mostOpenOfAnEpoch() / 8;
    long left = mostOpenOfAnEpoch() + extra - openInstances;
    return left < extra / 2 ? 0 : (int) Math.min(left, instancesASlice());
  }

  /** What one of so many nodes of a partition may have in flight. */
  long failuresInFlight(int nodes) {
    return Math.ceilDiv(failuresInFlight, Math.clamp(nodes, 1, LEAST_SHARE_OF_FAILURES));
  }

  /** Events and instances, roughly. It keeps a step to some tens of milliseconds. */
  long eventsAStep() {
    return Math.clamp(workAStep / 50, 1, 20_000);
  }

  /**
   * What a hub spends on messages in one step, in the units of {@link Monitor#workDone}. It is more
   * than an epoch brings to a hub that keeps up, and little enough for probes to be answered.
   */
  public long routingAStep() {
    return Math.clamp(workAStep / 10, 1, 100_000);
  }

  /** Ingest stops here, so that the batches which are already saved still find room. */
  long ingestLimitBytes(long stateBytes) {
    long room = instanceBytes(stateBytes);
    return room - Math.min(room / 4, HeapShare.INSTANCES.of(heapBytes()) - heapBytes() / 4);
  }

  /** What open instances may take while states take so much. They can wait in the journal. */
  long instanceBytes(long stateBytes) {
    return heap.roomIn(HeapShare.INSTANCES, overdraft(stateBytes));
  }

  /** What recent events may take. They give way once open instances can give no more. */
  public long historyBytes() {
    long beyond = overdraft(heap.held(HeapShare.STATES)) - percent(MOST_FROM_INSTANCES);
    return heap.roomIn(HeapShare.HISTORIES, Math.max(0, beyond));
  }

  /** What other monitors' subformulas may take of the share of open instances. */
  public long subformulaBytes() {
    long room = instanceBytes(heap.held(HeapShare.STATES));
    return Math.min(room, HeapShare.INSTANCES.of(heapBytes()) / heap.seats()) / 3;
  }

  /**
   * What a settler's obligations may take. A successor is asked them all again, so those of all the
   * process's seats must fit there at once, beside their states. They may take up to half a share
   * more that open instances do not use.
   *
   * @param besideKeys whether the rules declare a state. Then all the room for keys is kept free,
   *     since keys cannot wait for obligations to end, which may wait for the keys' epochs
   */
  long obligationBytes(boolean besideKeys) {
    long states = Math.max(heap.held(HeapShare.STATES), besideKeys ? keyBytes() : 0);
    long beside = percent(SETTLERS_OF_ALL_SEATS) / heap.seats() - states;
    long lent = lentByInstances(HeapShare.OBLIGATIONS.of(heapBytes()) / 2);
    return Math.min(heap.roomIn(HeapShare.OBLIGATIONS, -lent), beside);
  }

  /** The same for a hub's. They may take up to another share that open instances do not use. */
  long routedObligationBytes() {
    long lent = lentByInstances(HeapShare.ROUTED_OBLIGATIONS.of(heapBytes()));
    return Math.min(
        heap.roomIn(HeapShare.ROUTED_OBLIGATIONS, -lent),
        percent(ROUTERS_OF_ALL_SEATS) / heap.seats());
  }

  private long lentByInstances(long most) {
    long taken = heap.heldByAll(HeapShare.INSTANCES) + borrowedFor(HeapShare.STATES);
    return Math.clamp(heapBytes() / 4 - taken, 0, most);
  }

  /**
   * What the keys that are set may take. They must be in memory wherever their node is led, so
   * those of all the process's seats must fit there at once. Open instances give way to them.
   */
  public long keyBytes() {
    long share = HeapShare.STATES.of(heapBytes());
    return Math.min(share + mostLent(), STATE_SHARES_OF_ALL_SEATS * share / heap.seats());
  }

  /**
   * What states may take with their past, while open instances take so much. The past can be left
   * to the journal, so it borrows only what nothing else uses.
   */
  long stateBytes(long openBytes) {
    long unused = heapBytes() / 4 - openBytes - borrowedFor(HeapShare.OBLIGATIONS);
    return Math.min(keyBytes(), HeapShare.STATES.of(heapBytes()) + Math.max(0, unused));
  }

  /** What this monitor holds beyond a share. */
  private long borrowedFor(HeapShare share) {
    return Math.max(0, heap.held(share) - share.of(heapBytes()));
  }

  /** What cannot leave this process's memory, and does not fit in its own shares. */
  private long overdraft(long stateBytes) {
    long lent = Math.clamp(stateBytes - HeapShare.STATES.of(heapBytes()), 0, mostLent());
    lent += borrowedFor(HeapShare.OBLIGATIONS);
    long brought = heap.heldByOthers(HeapShare.STATES) + heap.heldByOthers(HeapShare.OBLIGATIONS);
    long unused =
        Math.max(0, HeapShare.STATES.of(heapBytes()) - stateBytes)
            + Math.max(0, HeapShare.OBLIGATIONS.of(heapBytes()) - heap.held(HeapShare.OBLIGATIONS));
    long routed =
        heap.heldByAll(HeapShare.ROUTED_OBLIGATIONS) - HeapShare.ROUTED_OBLIGATIONS.of(heapBytes());
    long sessions = heap.heldByAll(HeapShare.SESSIONS) - FIRST_SESSIONS_BYTES;
    return lent + Math.max(0, brought - unused) + Math.max(0, routed) + Math.max(0, sessions);
  }

  private long percent(int percent) {
    return heapBytes() / 100 * percent;
  }

  /** An owner must keep room for the instances that start before it sees that a node is away. */
  private long mostLent() {
    return heapBytes() / 20;
  }
}

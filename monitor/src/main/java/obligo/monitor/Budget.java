package obligo.monitor;

import java.util.function.LongSupplier;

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
   * An epoch with more instances is declared in slices of so many. With a heap of 512 MiB or more,
   * one that the default limits of ingest allow is declared whole.
   */
  int instancesASlice() {
    return Math.min(mostKeptOfAnEpoch() / 2, 4_000_000);
  }

  /**
   * The slices of an epoch wait while more of its instances would be in memory. Each takes 4 bytes,
   * and as much again while a slice is added.
   */
  int mostKeptOfAnEpoch() {
    return Math.clamp(heapBytes() / 64, 1 << 16, 1 << 29);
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

  /**
   * What open instances may take while states take so much. They can wait in the journal, so they
   * also give way to what a failover has brought to this process and cannot wait, if that does not
   * fit in its own shares.
   */
  long instanceBytes(long stateBytes) {
    long lent = Math.clamp(stateBytes - HeapShare.STATES.of(heapBytes()), 0, mostLent());
    long brought = heap.heldByOthers(HeapShare.STATES) + heap.heldByOthers(HeapShare.OBLIGATIONS);
    long unused =
        Math.max(0, HeapShare.STATES.of(heapBytes()) - stateBytes)
            + Math.max(0, HeapShare.OBLIGATIONS.of(heapBytes()) - heap.held(HeapShare.OBLIGATIONS));
    return heap.roomIn(HeapShare.INSTANCES, lent + Math.max(0, brought - unused));
  }

  /**
   * What states may take while open instances take so much. Keys must be in memory wherever their
   * node is led, so those of all the process's seats must fit there at once.
   */
  long stateBytes(long openBytes) {
    long share = HeapShare.STATES.of(heapBytes());
    long alone = share + Math.clamp(heapBytes() / 4 - openBytes, 0, mostLent());
    return Math.min(alone, STATE_SHARES_OF_ALL_SEATS * share / heap.seats());
  }

  /** An owner must keep room for the instances that start before it sees that a node is away. */
  private long mostLent() {
    return heapBytes() / 20;
  }
}

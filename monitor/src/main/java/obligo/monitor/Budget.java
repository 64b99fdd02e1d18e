package obligo.monitor;

/**
 * How much heap and work one monitor may spend, so that no rule and no ledger can take it all. Work
 * is counted and never timed, in units of some ten nanoseconds: about one comparison of two events.
 *
 * @param heapBytes for the instances that it owns
 * @param workAStep what costly instances may take of one step. The rest waits for later steps, so
 *     that other rules are served in between
 * @param workAnEpoch what they may take in an epoch's time. Instances that wait are progressed less
 *     often, with more news each time
 */
public record Budget(long heapBytes, long workAStep, long workAnEpoch) {
  /** That of a process with the smallest heap that is chosen by default. */
  public static final Budget DEFAULT = forHeap(3L << 30);

  /** A process leads one node as a rule, and two or three while other processes are down. */
  public static Budget forHeap(long maxHeapBytes) {
    return new Budget(maxHeapBytes / 3, 1_000_000, 8_000_000);
  }

  /** Events and instances, roughly. It keeps a step to some tens of milliseconds. */
  long eventsAStep() {
    return Math.clamp(workAStep / 50, 1, 20_000);
  }

  /** Ingest stops here, so that the batches which are already saved still find room. */
  long ingestLimitBytes() {
    return heapBytes / 4 * 3;
  }
}

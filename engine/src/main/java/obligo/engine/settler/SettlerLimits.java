package obligo.engine.settler;

import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;

/**
 * The bounds on a settler's heap and work. Reaching one costs time, and never an answer.
 *
 * @param indexBytes for the index of events. What does not fit goes to the disk
 * @param roomBytes for each {@link Room} of batches, but that of brief ones has three times this
 * @param stateBytes for its states, and half as much for each replay of them. Only their past goes
 *     to the disk
 * @param matches it searches for no further obligation once so many wait to be sent
 * @param tests a query's least {@linkplain Allowances allowance} for an epoch
 */
public record SettlerLimits(
    long indexBytes, long roomBytes, long stateBytes, int matches, int tests) {
  /** Those of a node that has a heap of 3 GiB to itself. */
  public static final SettlerLimits USUAL = of(new ProcessHeap(3L << 30, 1));

  /** Makes the rare paths common, for the simulator. */
  public static final SettlerLimits TINY = new SettlerLimits(20_000, 30_000, 400, 2, 4);

  /** A match, its copy in order and its coded form, in each of the places where it can be found. */
  private static final int MATCH_BYTES = 512;

  /** Those of each settler of a process, for as long as that runs as many monitors as now. */
  public static SettlerLimits of(ProcessHeap heap) {
    return new SettlerLimits(
        heap.roomOfAMonitor(HeapShare.HISTORIES),
        heap.roomOfAMonitor(HeapShare.OBLIGATIONS) / 6,
        heap.roomOfAMonitor(HeapShare.STATES) / 2,
        Math.clamp(heap.roomOfAMonitor(HeapShare.PAST_MATCHES) / MATCH_BYTES, 1, 1 << 16),
        1 << 17);
  }

  public SettlerLimits withIndexBytes(long bytes) {
    return new SettlerLimits(bytes, roomBytes, stateBytes, matches, tests);
  }
}

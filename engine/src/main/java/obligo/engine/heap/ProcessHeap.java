package obligo.engine.heap;

/** One process's heap, as its replicas and their monitors divide it. Any thread may call it. */
public final class ProcessHeap {
  private static final int PERCENT_BESIDE_SOURCES = 90;

  /** Of that smaller heap. The shares of HTTP do not shrink, so this is less than the rest. */
  private static final int SOURCES_PERCENT = 8;

  /** A running monitor's claim to a part of the heap. */
  public interface Account extends AutoCloseable {
    @Override
    void close();
  }

  private final long bytes;
  private int seats;
  private int monitors;

  /** {@code seats} is how many replicas the process holds. It may come to lead them all. */
  public ProcessHeap(long bytes, int seats) {
    this.bytes = bytes;
    this.seats = Math.max(1, seats);
  }

  /**
   * The heap of a process with sources, where the replicas' shares shrink to make room for them.
   */
  public static ProcessHeap withSources(long bytes, int seats) {
    return new ProcessHeap(bytes / 100 * PERCENT_BESIDE_SOURCES, seats);
  }

  /** The process now holds so many replicas, since a node has been added. */
  public synchronized void divideAmong(int replicas) {
    seats = Math.max(1, replicas);
  }

  public long bytes() {
    return bytes;
  }

  /** What each replica may hold of a share, whether it leads or not. */
  public synchronized long partOf(HeapShare share) {
    return share.of(bytes) / seats;
  }

  /** What the source of each node that this process leads may hold. Followers hold nothing. */
  public synchronized long roomOfASource() {
    return bytes / 100 * SOURCES_PERCENT / Math.max(1, monitors);
  }

  /** What each monitor that runs now may hold of a share. Followers hold nothing. */
  public synchronized long roomOfAMonitor(HeapShare share) {
    return share.of(bytes) / Math.max(1, monitors);
  }

  /** For a monitor that is about to start. Close it, once, when that has stopped. */
  public synchronized Account open() {
    monitors++;
    return this::leave;
  }

  private synchronized void leave() {
    monitors--;
  }
}

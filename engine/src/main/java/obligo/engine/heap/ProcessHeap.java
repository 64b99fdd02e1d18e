package obligo.engine.heap;

/** One process's heap, as its replicas and their monitors divide it. Any thread may call it. */
public final class ProcessHeap {
  private static final int PERCENT_BESIDE_SOURCES = 90;

  /** Of that smaller heap. The shares of HTTP do not shrink, so this is less than the rest. */
  private static final int SOURCES_PERCENT = 8;

  /** What a journal's replica keeps with the smallest files of its log. */
  private static final long LEAST_BUFFER_BYTES = 20 << 20;

  /** The same with the usual ones, which it has beside a partition. */
  private static final long USUAL_BUFFER_BYTES = 50 << 20;

  /** A hub lets one owner's window of records wait, however small its heap is. */
  private static final long LEAST_PROPOSAL_BYTES = 4 << 20;

  /** A judgement may have so much of the whole heap, and so much of what is divided into shares. */
  private static final int JUDGEMENT_PERCENT = 70;

  private static final int JUDGEMENT_PERCENT_OF_SHARES = 85;
  private static final long LEAST_JUDGEMENT_BYTES = 16 << 20;

  /** A running monitor's claim to a part of the heap. */
  public interface Account extends AutoCloseable {
    @Override
    void close();
  }

  private final long bytes;
  private final long wholeBytes;
  private int seats;

  /** What a monitor has is divided at least by this. */
  private final int leastMonitors;

  private int monitors;

  /** {@code seats} is how many replicas the process holds. It may come to lead them all. */
  public ProcessHeap(long bytes, int seats) {
    this(bytes, bytes, seats, 1);
  }

  private ProcessHeap(long bytes, long wholeBytes, int seats, int leastMonitors) {
    this.wholeBytes = wholeBytes;
    this.bytes = bytes;
    this.seats = Math.max(1, seats);
    this.leastMonitors = leastMonitors;
  }

  /**
   * The heap of a process with so many replicas of journals and of partitions. The shares shrink to
   * make room for sources, and for buffers that cannot be made as small as their own shares. With
   * both kinds of replica, no monitor has the room of the seats that only follow, since a node's
   * shares do not fit beside a partition's.
   */
  public static ProcessHeap of(long bytes, int journals, int partitions, boolean hasSources) {
    int seats = journals + partitions;
    boolean hasBoth = journals > 0 && partitions > 0;
    var whole = new ProcessHeap(hasSources ? bytes / 100 * PERCENT_BESIDE_SOURCES : bytes, seats);
    long ofAJournal = hasBoth ? USUAL_BUFFER_BYTES : LEAST_BUFFER_BYTES;
    long ofProposals = HeapShare.COPIES_OF_A_PROPOSAL * LEAST_PROPOSAL_BYTES;
    long excess =
        journals * Math.max(0, ofAJournal - whole.partOf(HeapShare.JOURNAL_BUFFERS))
            + partitions * Math.max(0, ofProposals - whole.partOf(HeapShare.PROPOSALS));
    // The shares that shrink are about three quarters of the heap.
    long rest = Math.max(whole.bytes / 2, whole.bytes - excess / 3 * 4);
    return new ProcessHeap(rest, whole.bytes, seats, hasBoth ? seats : 1);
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
    return bytes / 100 * SOURCES_PERCENT / Math.max(leastMonitors, monitors);
  }

  /** What each monitor that runs now may hold of a share. Followers hold nothing. */
  public synchronized long roomOfAMonitor(HeapShare share) {
    return share.of(bytes) / Math.max(leastMonitors, monitors);
  }

  /**
   * What one stored instance may take while it is judged. That lasts for a moment, and a larger one
   * gets no verdict. So it borrows all that the shares have, which are seldom full.
   */
  public long roomOfAJudgement() {
    return Math.max(
        LEAST_JUDGEMENT_BYTES,
        Math.min(wholeBytes / 100 * JUDGEMENT_PERCENT, bytes / 100 * JUDGEMENT_PERCENT_OF_SHARES));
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

package obligo.engine.heap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One process's heap, and what each of the monitors that run there holds of it. Any thread may call
 * it.
 */
public final class ProcessHeap {
  /** The seats can count on this part of a pooled share between them. */
  private static final int RESERVED_PART = 2;

  /** However much else gives way to it, this part of a share is left. */
  private static final int LEAST_PART = 9;

  private static final int PERCENT_BESIDE_SOURCES = 90;

  /** Of that smaller heap. The shares of HTTP do not shrink, so this is less than the rest. */
  private static final int SOURCES_PERCENT = 8;

  private final long bytes;
  private final int seats;
  private final List<Account> accounts = new ArrayList<>();

  /** {@code seats} is how many replicas the process holds. It may come to lead them all. */
  public ProcessHeap(long bytes, int seats) {
    this.bytes = bytes;
    this.seats = Math.max(1, seats);
  }

  /** What each replica may hold of a share, whether it leads or not. */
  public long partOf(HeapShare share) {
    return share.of(bytes) / seats;
  }

  /**
   * The heap of a process with sources, where the replicas' shares shrink to make room for them.
   */
  public static ProcessHeap withSources(long bytes, int seats) {
    return new ProcessHeap(bytes / 100 * PERCENT_BESIDE_SOURCES, seats);
  }

  /** What the source of each node that this process leads may hold. Followers hold nothing. */
  public synchronized long roomOfASource() {
    return bytes / 100 * SOURCES_PERCENT / Math.max(1, accounts.size());
  }

  /** What each monitor that runs now may hold of a share. Followers hold nothing. */
  public synchronized long roomOfAMonitor(HeapShare share) {
    return share.of(bytes) / Math.max(1, accounts.size());
  }

  /** For a monitor that is about to start. Close it when that has stopped. */
  public synchronized Account open() {
    accounts.add(new Account());
    return accounts.getLast();
  }

  /** What one monitor holds, by share. */
  public final class Account implements AutoCloseable {
    private final long[] held = new long[HeapShare.values().length];

    private Account() {}

    @Override
    public void close() {
      synchronized (ProcessHeap.this) {
        accounts.remove(this);
      }
    }

    /** All that it has charged. */
    public long heldBytes() {
      synchronized (ProcessHeap.this) {
        return Arrays.stream(held).sum();
      }
    }

    public ProcessHeap process() {
      return ProcessHeap.this;
    }

    public long heapBytes() {
      return bytes;
    }

    public int seats() {
      return seats;
    }

    public void charge(HeapShare share, long total) {
      synchronized (ProcessHeap.this) {
        held[share.ordinal()] = total;
      }
    }

    /** What it may hold of a share, if it must also leave so many bytes of that free. */
    public long roomIn(HeapShare share, long less) {
      if (share.division == HeapShare.Division.EQUAL) {
        return partOf(share) - less;
      }
      // However much the others hold, a successor has room to get on with its work.
      long left = Math.max(share.of(bytes) / LEAST_PART, share.of(bytes) - less);
      return Math.max(left / seats / RESERVED_PART, left - heldByOthers(share));
    }

    public long held(HeapShare share) {
      synchronized (ProcessHeap.this) {
        return held[share.ordinal()];
      }
    }

    public long heldByAll(HeapShare share) {
      return held(share) + heldByOthers(share);
    }

    public long heldByOthers(HeapShare share) {
      synchronized (ProcessHeap.this) {
        long sum = 0;
        for (Account each : accounts) {
          sum += each.equals(this) ? 0 : each.held[share.ordinal()];
        }
        return sum;
      }
    }
  }
}

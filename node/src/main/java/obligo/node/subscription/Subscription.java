package obligo.node.subscription;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import obligo.formats.CursorRefused;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * One read of the log: the frames of its partitions in the order in which they come. Its threads
 * are never interrupted, since that would close the files that they are reading.
 */
public final class Subscription implements AutoCloseable {
  private static final int QUEUED_FRAMES = 4;

  /** A frame of a subscriber that is behind: one read of the log, and the block that ends it. */
  private static final long FULL_FRAME_BYTES = 192 << 10;

  private final int partitions;
  private final BlockingQueue<VerdictFrame> queue = new ArrayBlockingQueue<>(QUEUED_FRAMES);
  private final List<Tail> tails = new ArrayList<>();
  private final Set<VerdictFrame.Version> versions = new HashSet<>();
  private volatile @Nullable Exception failure;
  private volatile boolean closed;
  private int ended;

  /** Of a log with that many partitions. */
  public Subscription(int partitions) {
    this.partitions = partitions;
  }

  /**
   * The heap that a read of this many partitions holds when its subscriber does not keep up: a full
   * queue, a frame that waits for each partition, and the one that is being sent.
   */
  public static long heapBytes(int partitionsRead) {
    return (QUEUED_FRAMES + partitionsRead + 1) * FULL_FRAME_BYTES;
  }

  /**
   * Starts reading one more partition.
   *
   * @param query names the partition. With no cursor, it begins at the oldest verdict that is kept
   * @param replicas tried in turn, for as long as {@code patience} after the last sign of life
   */
  public void add(VerdictQuery query, List<Tap> replicas, Duration patience) {
    Tail tail = new Tail(this, query, replicas, patience);
    tails.add(tail);
    Thread.startVirtualThread(tail);
  }

  /** Waits until every partition has been opened, or that long; throws if one has failed. */
  public void awaitOpen(Duration atMost) throws IOException, InterruptedException {
    try {
      CompletableFuture.allOf(tails.stream().map(Tail::opened).toArray(CompletableFuture[]::new))
          .get(atMost.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw rethrown(e.getCause());
    } catch (TimeoutException stillTrying) {
      requireNoFailure();
    }
  }

  /** The next frame: a keep-alive if none comes in time, and an end or a refusal as the last. */
  public VerdictFrame next() throws IOException, InterruptedException {
    while (ended < tails.size()) {
      if (failure instanceof CursorRefused refused) {
        return new VerdictFrame.Refusal(String.valueOf(refused.getMessage()));
      }
      requireNoFailure();
      VerdictFrame frame =
          Optional.ofNullable(queue.poll(VerdictFrame.KEEP_ALIVE_MILLIS, TimeUnit.MILLISECONDS))
              .orElseGet(VerdictFrame.KeepAlive::new);
      if (frame instanceof VerdictFrame.End) {
        ended++;
      } else if (!(frame instanceof VerdictFrame.Version version) || versions.add(version)) {
        return frame;
      }
    }
    return new VerdictFrame.End();
  }

  /** Whether more verdicts follow at once, so that a flush can wait. */
  public boolean hasVerdictsReady() {
    return queue.peek() instanceof VerdictFrame.Verdicts;
  }

  @Override
  public void close() {
    closed = true;
    queue.clear();
  }

  int partitions() {
    return partitions;
  }

  boolean closed() {
    return closed;
  }

  void put(VerdictFrame frame) throws InterruptedException {
    while (!closed && !queue.offer(frame, 1, TimeUnit.SECONDS)) {
      // The subscriber is slow, and this is its backpressure.
    }
  }

  void fail(Exception cause) {
    failure = cause;
  }

  private void requireNoFailure() throws IOException {
    Exception cause = failure;
    if (cause != null) {
      throw rethrown(cause);
    }
  }

  private static IOException rethrown(@Nullable Throwable cause) {
    if (cause instanceof BadInput bad) {
      throw bad;
    }
    return cause instanceof IOException io ? io : new IOException(cause);
  }
}

package obligo.node.subscription;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.formats.Versions;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * One read of the log: the frames of its partitions in the order in which they come. Its threads
 * are never interrupted, since that would close the files that they are reading.
 */
public final class Subscription implements AutoCloseable {
  /** How long a followed partition may be out of reach unremarked. A failover takes less. */
  public static final Duration MISSING_AFTER = Duration.ofSeconds(5);

  private static final int QUEUED_FRAMES = 4;

  /** A frame of a subscriber that is behind: one read of the log, and the block that ends it. */
  private static final long FULL_FRAME_BYTES = 192 << 10;

  /** A frame, and the last version that its replica had told of by then. */
  private record Queued(VerdictFrame frame, int versionTold) {}

  private static final Queued KEEP_ALIVE = new Queued(new VerdictFrame.KeepAlive(), 0);

  private final int partitions;
  private final BlockingQueue<Queued> queue = new ArrayBlockingQueue<>(QUEUED_FRAMES);
  private final Queue<VerdictFrame.Verdicts> beginnings = new ConcurrentLinkedQueue<>();
  private final List<Tail> tails = new ArrayList<>();
  private final Versions versions = new Versions();
  private final Silences silences;
  private volatile @Nullable Exception failure;
  private volatile boolean closed;
  private int ended;
  private Supplier<List<String>> nodes = List::of;
  private int nodesNamed;

  /** Verdicts that follow the frame which names their nodes. */
  private VerdictFrame.@Nullable Verdicts heldBack;

  /** By partition: the epoch before which it may lack verdicts. */
  private final SortedMap<Integer, Long> losses = new TreeMap<>();

  private boolean areLossesNamed;

  /** Of a log with that many partitions. */
  public Subscription(int partitions) {
    this(partitions, MISSING_AFTER);
  }

  /** With another time than {@link #MISSING_AFTER}. */
  public Subscription(int partitions, Duration missingAfter) {
    this.partitions = partitions;
    this.silences = new Silences(missingAfter);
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
    if (query.follow()) {
      silences.watch(tail);
    }
    Thread.startVirtualThread(tail);
  }

  /** Waits until every partition has been opened, or that long; throws if one has failed. */
  public void awaitOpen(Duration atMost) throws IOException, InterruptedException {
    var _ = await(CompletableFuture.allOf(openings()), atMost);
  }

  /** Throws unless every partition has been opened in which the reader has no place yet. */
  public void requireBegun(Cursor start) throws IOException {
    for (Tail tail : tails) {
      if (!tail.opened().isDone() && !start.position(tail.missing().partition()).hasBegun()) {
        throw tail.failure(null);
      }
    }
  }

  /** Waits until some partition has been opened; throws if none has been in that time. */
  public void awaitAnyOpen(Duration atMost) throws IOException, InterruptedException {
    if (!await(CompletableFuture.anyOf(openings()), atMost)) {
      throw tails.getFirst().failure(null);
    }
  }

  /**
   * The losses to name to the subscriber: these, and those that the open partitions have told of.
   * If a partition tells of another from now on, the read fails, so that the next can name it.
   */
  public synchronized SortedMap<Integer, Long> nameLosses(Map<Integer, Long> known) {
    known.forEach((partition, epoch) -> losses.merge(partition, epoch, Math::max));
    areLossesNamed = true;
    return new TreeMap<>(losses);
  }

  synchronized void noteLoss(int partition, long missingBefore) {
    if (missingBefore <= losses.getOrDefault(partition, 0L)) {
      return;
    } else if (areLossesNamed) {
      fail(new IOException("partition " + partition + " has lost verdicts since this read began"));
    }
    losses.put(partition, missingBefore);
  }

  private CompletableFuture<?>[] openings() {
    return tails.stream().map(Tail::opened).toArray(CompletableFuture[]::new);
  }

  private boolean await(CompletableFuture<?> opened, Duration atMost)
      throws IOException, InterruptedException {
    try {
      opened.get(atMost.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (ExecutionException e) {
      throw rethrown(e.getCause());
    } catch (TimeoutException stillTrying) {
      requireNoFailure();
      return false;
    }
  }

  /**
   * Whether a read that has just been told of a missing partition gets none of the others either.
   */
  public boolean isCutOff() {
    return silences.areAllSilent();
  }

  /** What to tell a read that is cut off of each of its partitions, in order. */
  public List<VerdictFrame.Missing> allAsMissing() {
    return tails.stream().map(Tail::missing).toList();
  }

  /**
   * Has the subscriber, who knows so many nodes, told of further ones before any more verdicts. An
   * event can name an added node, and be judged, before its partition has the version that adds it.
   */
  public void nameNodes(int known, Supplier<List<String>> deployed) {
    nodesNamed = known;
    nodes = deployed;
  }

  /** The next frame: a keep-alive if none comes in time, and an end or a refusal as the last. */
  public VerdictFrame next() throws IOException, InterruptedException {
    VerdictFrame frame = heldBack == null ? nextOfThePartitions() : heldBack;
    heldBack = null;
    List<String> names = nodes.get();
    if (frame instanceof VerdictFrame.Verdicts verdicts
        && verdicts.block().count() > 0
        && names.size() > nodesNamed) {
      heldBack = verdicts;
      frame = versions.newest().orElseThrow().withNodes(names);
    }
    if (frame instanceof VerdictFrame.Version version) {
      nodesNamed = Math.max(nodesNamed, version.nodes().size());
    }
    return frame;
  }

  private VerdictFrame nextOfThePartitions() throws IOException, InterruptedException {
    while (ended < tails.size()) {
      if (failure instanceof CursorRefused refused) {
        return new VerdictFrame.Refusal(String.valueOf(refused.getMessage()));
      }
      requireNoFailureButARefusal();
      VerdictFrame news = beginnings.isEmpty() ? silences.poll() : beginnings.remove();
      if (news != null) {
        return news;
      }
      Queued queued =
          Optional.ofNullable(queue.poll(VerdictFrame.KEEP_ALIVE_MILLIS, TimeUnit.MILLISECONDS))
              .orElse(KEEP_ALIVE);
      VerdictFrame frame = queued.frame();
      // The frame may come after a loss that was noted during the wait.
      requireNoFailureButARefusal();
      if (frame instanceof VerdictFrame.Verdicts verdicts && !beginnings.isEmpty()) {
        // Its partition may have joined during the wait, and a beginning must not come second.
        beginnings.removeIf(beginning -> beginning.partition() == verdicts.partition());
      }
      if (undoesAVersion(queued)) {
        // The stream cannot take a version back. The subscriber's cursor is good for a new one.
        throw new IOException(
            "a restore has undone a version of the rules that this read has sent");
      } else if (frame instanceof VerdictFrame.End) {
        ended++;
      } else if (!(frame instanceof VerdictFrame.Version version)) {
        return frame;
      } else if (!versions.has(version)) {
        versions.add(version);
        return frame;
      }
    }
    return new VerdictFrame.End();
  }

  private boolean undoesAVersion(Queued queued) {
    return switch (queued.frame()) {
      case VerdictFrame.Version version -> versions.replaces(version);
      case VerdictFrame.Verdicts verdicts ->
          versions.areUndoneAfter(queued.versionTold(), verdicts.block());
      default -> false;
    };
  }

  /** Whether more verdicts follow at once, so that a flush can wait. */
  public boolean hasVerdictsReady() {
    return queue.peek() instanceof Queued(VerdictFrame.Verdicts _, _);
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

  void put(VerdictFrame frame, int versionTold) throws InterruptedException {
    while (!closed && !queue.offer(new Queued(frame, versionTold), 1, TimeUnit.SECONDS)) {
      // The subscriber is slow, and this is its backpressure.
    }
  }

  /** Says where a partition begins, ahead of the others' verdicts, whose cursors need that. */
  void putFirst(VerdictFrame.Verdicts beginning) {
    beginnings.add(beginning);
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

  /** A refusal may come at any moment, and must be sent as a frame. */
  private void requireNoFailureButARefusal() throws IOException {
    Exception cause = failure;
    if (cause != null && !(cause instanceof CursorRefused)) {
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

package obligo.node.subscription;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.LogPosition;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import org.jspecify.annotations.Nullable;

/** Feeds one partition into a subscription, and goes on at another replica when one fails. */
final class Tail implements Runnable {
  private static final Duration PAUSE = Duration.ofMillis(25);

  private final Subscription subscription;
  private final int partition;
  private final List<Tap> replicas;
  private final Duration patience;
  private final Cursor start;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();

  /** Its cursor moves on with each frame. */
  private VerdictQuery query;

  private volatile long heardNanos = System.nanoTime();
  private volatile boolean waitsForSubscriber;

  /** Why it has not been served since, if a replica has said more than that it does not lead. */
  private volatile String refusal = "";

  private volatile String halt = "";

  /** Gives up when no replica has served it for as long as its patience. */
  Tail(Subscription subscription, VerdictQuery query, List<Tap> replicas, Duration patience) {
    this.subscription = subscription;
    this.query = query;
    this.partition = query.partition().orElseThrow();
    this.start = Cursor.start(subscription.partitions());
    this.replicas = replicas;
    this.patience = patience;
  }

  /**
   * Completes once a replica has accepted the query and it is known where that begins, or fails
   * when the tail gives up first.
   */
  CompletableFuture<Void> opened() {
    return opened;
  }

  /** Whether it has had nothing from its partition since that time, though it was listening. */
  boolean isSilentSince(long nanos) {
    return !waitsForSubscriber && heardNanos - nanos < 0;
  }

  VerdictFrame.Missing missing() {
    return new VerdictFrame.Missing(
        partition,
        halt.isEmpty()
            ? "partition " + partition + " of the verdict log has no leader within reach" + refusal
            : halt);
  }

  /** What to throw if it is given up on. */
  IOException failure(@Nullable IOException cause) {
    return halt.isEmpty() ? new IOException(missing().reason(), cause) : new Halted(halt);
  }

  @Override
  public void run() {
    try (Search search = new Search(replicas)) {
      for (int attempt = 0; !subscription.closed(); attempt++) {
        if (copyFromNext(search)) {
          return;
        }
        if (attempt >= replicas.size() - 1) {
          Thread.sleep(PAUSE.multipliedBy(Math.min(1 + attempt / 64, 10)));
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      opened.completeExceptionally(e);
      subscription.fail(e);
    }
  }

  /** Returns whether there is no more to do. */
  private boolean copyFromNext(Search search) throws IOException, InterruptedException {
    try {
      Optional<Tap.Frames> found = search.tryNext(query);
      if (found.isPresent()) {
        copy(found.get());
      }
      return found.isPresent();
    } catch (NoRoom e) {
      throw e;
    } catch (IOException e) {
      if (e instanceof Halted) {
        halt = String.valueOf(e.getMessage());
      } else if (e instanceof UnknownToken) {
        refusal = ": " + e.getMessage();
      }
      if (Duration.ofNanos(System.nanoTime() - heardNanos).compareTo(patience) >= 0) {
        throw failure(e);
      }
      return false;
    }
  }

  private void copy(Tap.Frames frames) throws IOException, InterruptedException {
    try (frames) {
      refusal = "";
      halt = "";
      frames.missingBefore().ifPresent(epoch -> subscription.noteLoss(partition, epoch));
      if (query.startIn(partition).hasBegun()) {
        opened.complete(null);
      }
      int versionTold = 0;
      while (!subscription.closed()) {
        VerdictFrame frame = frames.next();
        if (frame instanceof VerdictFrame.Start) {
          continue;
        }
        if (frame instanceof VerdictFrame.Refusal(String reason)) {
          throw new CursorRefused(reason);
        }
        if (frame instanceof VerdictFrame.Verdicts verdicts) {
          advance(verdicts);
        } else if (frame instanceof VerdictFrame.Version version) {
          versionTold = version.number();
          frame = SharedVersions.of(version);
        }
        pass(frame, versionTold);
        if (frame instanceof VerdictFrame.End) {
          break;
        }
      }
    }
  }

  private void pass(VerdictFrame frame, int versionTold) throws InterruptedException {
    boolean isBeginning = frame instanceof VerdictFrame.Verdicts it && it.block().span() == 0;
    if (isBeginning) {
      subscription.putFirst((VerdictFrame.Verdicts) frame);
    }
    opened.complete(null);
    if (!isBeginning && !(frame instanceof VerdictFrame.KeepAlive)) {
      waitsForSubscriber = true;
      subscription.put(frame, versionTold);
    }
    heardNanos = System.nanoTime();
    waitsForSubscriber = false;
  }

  private void advance(VerdictFrame.Verdicts verdicts) {
    LogPosition at = query.startIn(partition);
    if (verdicts.partition() != partition || (at.hasBegun() && verdicts.first() != at.count())) {
      throw new IllegalStateException(
          "a replica of partition " + partition + " skipped or repeated verdicts");
    }
    query = query.after(start.with(partition, verdicts.end()));
  }
}

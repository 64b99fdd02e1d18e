package obligo.node.subscription;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.formats.Cursor;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;

/** Feeds one partition into a subscription, and goes on at another replica when one fails. */
final class Tail implements Runnable {
  private static final Duration PAUSE = Duration.ofMillis(25);

  private final Subscription subscription;
  private final int partition;
  private final List<Source> replicas;
  private final Duration patience;
  private final VerdictQuery query;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private Cursor cursor;
  private long heardNanos = System.nanoTime();

  /** Gives up when no replica has served it for as long as its patience. */
  Tail(Subscription subscription, VerdictQuery query, List<Source> replicas, Duration patience) {
    this.subscription = subscription;
    this.query = query;
    this.partition = query.partition().orElseThrow();
    this.cursor = query.after().orElseThrow();
    this.replicas = replicas;
    this.patience = patience;
  }

  /** Completes once a replica has accepted the query, or fails when the tail gives up first. */
  CompletableFuture<Void> opened() {
    return opened;
  }

  @Override
  public void run() {
    try {
      for (int attempt = 0; !subscription.closed(); attempt++) {
        if (copyFrom(replicas.get(attempt % replicas.size()))) {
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
  private boolean copyFrom(Source replica) throws IOException, InterruptedException {
    try (Source.Frames frames = replica.open(query.after(cursor))) {
      opened.complete(null);
      while (!subscription.closed()) {
        VerdictFrame frame = frames.next();
        if (frame instanceof VerdictFrame.Verdicts verdicts) {
          advance(verdicts);
        }
        if (!(frame instanceof VerdictFrame.KeepAlive || frame instanceof VerdictFrame.Start)) {
          subscription.put(frame);
        }
        heardNanos = System.nanoTime();
        if (frame instanceof VerdictFrame.End) {
          break;
        }
      }
      return true;
    } catch (IOException e) {
      if (Duration.ofNanos(System.nanoTime() - heardNanos).compareTo(patience) >= 0) {
        throw new IOException(
            "partition " + partition + " of the verdict log has no leader within reach", e);
      }
      return false;
    }
  }

  private void advance(VerdictFrame.Verdicts verdicts) {
    if (verdicts.partition() != partition || verdicts.first() != cursor.count(partition)) {
      throw new IllegalStateException(
          "a replica of partition " + partition + " skipped or repeated verdicts");
    }
    cursor = cursor.with(partition, verdicts.next());
  }
}

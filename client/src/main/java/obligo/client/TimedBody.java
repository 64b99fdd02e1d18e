package obligo.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A response's body that fails when the server falls silent. The JDK's own stream would wait on a
 * paused process for ever. One thread reads, and any may close.
 */
final class TimedBody extends InputStream implements BodySubscriber<InputStream> {
  /** This bounds the queue, and makes a slow reader slow the server down. */
  private static final int DELIVERIES_AHEAD = 8;

  /** In so many milliseconds, a longer silence at first comes one nearer to the usual one. */
  private static final int WEARS_OFF_IN = 4;

  private sealed interface Arrival {}

  private record Bytes(List<ByteBuffer> buffers) implements Arrival {}

  private record Ended() implements Arrival {}

  private record Failed(Throwable cause) implements Arrival {}

  private final Duration usualSilence;
  private final Duration silenceAtFirst;
  private final long beganNanos = System.nanoTime();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final LinkedBlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final Queue<ByteBuffer> unread = new ArrayDeque<>();
  private boolean ended;

  TimedBody(Duration usualSilence, Duration silenceAtFirst) {
    this.usualSilence = usualSilence;
    this.silenceAtFirst = silenceAtFirst;
  }

  @Override
  public CompletionStage<InputStream> getBody() {
    return CompletableFuture.completedStage(this);
  }

  @Override
  public void onSubscribe(Flow.Subscription source) {
    subscription.complete(source);
    source.request(DELIVERIES_AHEAD);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    arrivals.add(new Bytes(buffers));
  }

  @Override
  public void onError(Throwable cause) {
    arrivals.add(new Failed(cause));
  }

  @Override
  public void onComplete() {
    arrivals.add(new Ended());
  }

  @Override
  public int read() throws IOException {
    return fill() ? unread.element().get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fill()) {
      return -1;
    }
    int taken = Math.min(length, unread.element().remaining());
    unread.element().get(into, from, taken);
    return taken;
  }

  @Override
  public void close() {
    var unused = subscription.thenAccept(Flow.Subscription::cancel);
    arrivals.add(new Failed(new IOException("closed")));
  }

  /** Waits until there is a byte to read, or the body has ended. */
  private boolean fill() throws IOException {
    while (!ended && (unread.isEmpty() || !unread.element().hasRemaining())) {
      if (unread.poll() == null) {
        await();
      }
    }
    return !ended;
  }

  private void await() throws IOException {
    long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
    long silenceMs =
        Math.max(usualSilence.toMillis(), silenceAtFirst.toMillis() - ageMs / WEARS_OFF_IN);
    try {
      Arrival arrival = arrivals.poll(silenceMs, TimeUnit.MILLISECONDS);
      if (arrival == null) {
        throw new HttpTimeoutException("silent for " + silenceMs + " ms");
      } else if (arrival instanceof Failed failed) {
        throw new IOException(failed.cause.getMessage(), failed.cause);
      } else if (arrival instanceof Bytes bytes) {
        unread.addAll(bytes.buffers);
        subscription.join().request(1);
      } else {
        ended = true;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}

package obligo.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Links between seats that carry so many bytes a second in each direction, in order. */
final class NarrowLinks {
  private record Last(CompletableFuture<byte[]> arrival, long nanos) {}

  private final long bytesPerSecond;
  private final Map<List<Integer>, Last> lastSent = new ConcurrentHashMap<>();

  NarrowLinks(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Completes with the message when its last byte has arrived. */
  synchronized CompletableFuture<byte[]> carry(int from, int to, byte[] message) {
    long now = System.nanoTime();
    Last before =
        lastSent.getOrDefault(
            List.of(from, to), new Last(CompletableFuture.completedFuture(message), now));
    long waitNanos =
        Math.max(0, before.nanos - now) + TimeUnit.SECONDS.toNanos(message.length) / bytesPerSecond;
    CompletableFuture<byte[]> arrival =
        before.arrival.thenCombine(
            new CompletableFuture<byte[]>()
                .completeOnTimeout(message, waitNanos, TimeUnit.NANOSECONDS),
            (_, bytes) -> bytes);
    // The next message must not pass this one while its receiver is being told.
    var delivered = new CompletableFuture<byte[]>();
    lastSent.put(
        List.of(from, to),
        new Last(arrival.whenComplete((bytes, _) -> delivered.complete(bytes)), now + waitNanos));
    return delivered;
  }

  /** As {@link ProcessHealth#nanosSinceBytesFrom}. */
  long stillNanos(int one, int other) {
    return Math.min(stillNanos(List.of(one, other)), stillNanos(List.of(other, one)));
  }

  private long stillNanos(List<Integer> direction) {
    Last last = lastSent.get(direction);
    return last == null ? Long.MAX_VALUE : Math.max(0, System.nanoTime() - last.nanos);
  }
}

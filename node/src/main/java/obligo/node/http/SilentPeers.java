package obligo.node.http;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Remembers the processes that have just let a request time out. Among many machines one is always
 * away, and every look at the cluster would wait that long again. Such a process is still asked
 * each time, but is awaited only briefly. Any thread may call it.
 */
final class SilentPeers {
  private static final long TIMED_OUT_MS = 900;
  private static final long BRIEFLY_MS = 500;
  private static final long REMEMBERED_MS = 30_000;

  private final LongSupplier monotonicMs;
  private final Map<String, Long> timedOutAtMs = new ConcurrentHashMap<>();

  SilentPeers(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
  }

  /** The request gives nothing if the process does not answer. */
  <R> Optional<R> ask(String process, Supplier<Optional<R>> request) {
    Long atMs = timedOutAtMs.get(process);
    if (atMs == null || monotonicMs.getAsLong() - atMs > REMEMBERED_MS) {
      return timed(process, request);
    }
    // An answer that comes too late for this caller still shows that the process is back.
    return CompletableFuture.supplyAsync(() -> timed(process, request), Thread::startVirtualThread)
        .completeOnTimeout(Optional.empty(), BRIEFLY_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  private <R> Optional<R> timed(String process, Supplier<Optional<R>> request) {
    long beganMs = monotonicMs.getAsLong();
    Optional<R> answer = request.get();
    long nowMs = monotonicMs.getAsLong();
    if (answer.isEmpty() && nowMs - beganMs >= TIMED_OUT_MS) {
      timedOutAtMs.put(process, nowMs);
    } else {
      timedOutAtMs.remove(process);
    }
    return answer;
  }
}

package obligo.node.host;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Calls the processes that have passed posts on to one source. Further posts may hang at one that
 * stops answering, and nothing else would tell the source.
 */
final class RelayWatch {
  private static final long CALL_EVERY_MS = 200;
  private static final long SILENT_AFTER_MS = 1000;
  private static final long PATIENCE_MS = 5000;

  private final Function<String, CompletableFuture<?>> call;
  private final LongSupplier monotonicMs;
  private final Map<String, Relay> relays = new ConcurrentHashMap<>();

  RelayWatch(Function<String, CompletableFuture<?>> call, LongSupplier monotonicMs) {
    this.call = call;
    this.monotonicMs = monotonicMs;
  }

  /** Any thread may tell it. */
  void passedOnBy(String process) {
    relays.computeIfAbsent(process, Relay::new).heardMs = monotonicMs.getAsLong();
  }

  /**
   * Calls those that are due, and gives one whose silence began within the last so many
   * milliseconds. One thread must ask several times a second.
   */
  Optional<String> newlySilent(long withinMs) {
    long nowMs = monotonicMs.getAsLong();
    relays.values().forEach(relay -> relay.callIfDue(nowMs));
    return relays.values().stream()
        .filter(it -> nowMs - it.heardMs > SILENT_AFTER_MS)
        .filter(it -> nowMs - it.heardMs <= withinMs)
        .map(it -> it.name)
        .findAny();
  }

  private final class Relay {
    final String name;
    volatile long heardMs = monotonicMs.getAsLong();
    private long calledMs = heardMs - CALL_EVERY_MS;
    private CompletableFuture<?> answer = CompletableFuture.completedFuture(true);

    Relay(String name) {
      this.name = name;
    }

    void callIfDue(long nowMs) {
      if (answer.isDone() && nowMs - calledMs >= CALL_EVERY_MS) {
        calledMs = nowMs;
        answer =
            call.apply(name)
                .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
                .thenRun(() -> heardMs = monotonicMs.getAsLong());
      }
    }
  }
}

package obligo.node.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Calls one process five times a second, to know whether it has fallen silent. */
final class Heartbeat {
  static final long SILENT_AFTER_MS = 1000;

  private static final long CALL_EVERY_MS = 200;
  private static final long PATIENCE_MS = 5000;

  private final String process;
  private final Function<String, CompletableFuture<?>> call;
  private final LongSupplier monotonicMs;
  private volatile long heardMs;
  private volatile boolean hasNews;
  private long calledMs;
  private CompletableFuture<?> answer = CompletableFuture.completedFuture(true);

  Heartbeat(String process, Function<String, CompletableFuture<?>> call, LongSupplier monotonicMs) {
    this.process = process;
    this.call = call;
    this.monotonicMs = monotonicMs;
    heardMs = monotonicMs.getAsLong();
    calledMs = heardMs - CALL_EVERY_MS;
  }

  /** One thread must call it several times a second. */
  void callIfDue() {
    long nowMs = monotonicMs.getAsLong();
    if (answer.isDone() && nowMs - calledMs >= CALL_EVERY_MS) {
      calledMs = nowMs;
      answer =
          call.apply(process).orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS).thenRun(this::heard);
    }
  }

  /** Any thread may tell it. */
  void heard() {
    heardMs = monotonicMs.getAsLong();
    hasNews = true;
  }

  /** Its silence so far may be the caller's fault, and does not count. */
  void excuse() {
    heardMs = monotonicMs.getAsLong();
  }

  long silentForMs() {
    return monotonicMs.getAsLong() - heardMs;
  }

  boolean isSilent() {
    return silentForMs() > SILENT_AFTER_MS;
  }

  /** Whether it has been heard since this was last asked. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }
}

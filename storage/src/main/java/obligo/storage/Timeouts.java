package obligo.storage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Timeouts for futures that nearly always complete in time. A future's own timeout wakes the JDK's
 * timer thread twice: when it is set, and when it is cancelled. So here it is set only if the
 * future is still open at the next sweep. The deadline stays the same.
 */
public final class Timeouts {
  private static final long SWEEP_MS = 1_000;

  private static final Set<Runnable> unset = ConcurrentHashMap.newKeySet();
  private static final AtomicBoolean isSweepDue = new AtomicBoolean();

  private Timeouts() {}

  /** Runs the action, which must not block, if the future is still open after so long. */
  public static void ifOpenAfter(CompletableFuture<?> future, long millis, Runnable action) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    Runnable set =
        () -> {
          var _ =
              future
                  .handle((_, _) -> false)
                  .completeOnTimeout(true, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                  .thenAccept(
                      isOpen -> {
                        if (isOpen) {
                          action.run();
                        }
                      });
        };
    if (millis <= SWEEP_MS) {
      set.run();
      return;
    }
    unset.add(set);
    var _ = future.whenComplete((_, _) -> unset.remove(set));
    if (!isSweepDue.getAndSet(true)) {
      var _ =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, SWEEP_MS, TimeUnit.MILLISECONDS)
              .thenRun(Timeouts::sweep);
    }
  }

  private static void sweep() {
    // First, so that a future which this sweep misses gets the next one.
    isSweepDue.set(false);
    for (Runnable set : List.copyOf(unset)) {
      if (unset.remove(set)) {
        set.run();
      }
    }
  }
}

package obligo.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Notices when this process stands still. A request that was under way then times out as soon as it
 * goes on, which says nothing of the brokers.
 */
final class OwnPauses implements Runnable {
  private static final long TICK_MS = 250;

  /** Half of the time that Kafka's clients wait. */
  private static final long LONG_MS = 4000;

  /** Pauses that are closer count as one, since no request may have timed out between them. */
  private static final long APART_MS = 4 * LONG_MS;

  private @Nullable Moment ticked;
  private @Nullable Moment wentOn;
  private long lengthMs;

  @Override
  public void run() {
    try {
      while (true) {
        tick(Moment.now());
        Thread.sleep(TICK_MS);
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  synchronized void tick(Moment now) {
    if (ticked != null && now.mostMsAfter(ticked) > LONG_MS) {
      lengthMs =
          wentOn != null && ticked.mostMsAfter(wentOn) < APART_MS
              ? lengthMs + now.mostMsAfter(wentOn)
              : now.mostMsAfter(ticked);
      wentOn = now;
    }
    ticked = now;
  }

  /** Whether a timeout at that moment follows a pause, and one that was shorter than this. */
  synchronized boolean explainATimeout(Moment now, long longestMs) {
    tick(now);
    return wentOn != null && now.mostMsAfter(wentOn) < LONG_MS && lengthMs < longestMs;
  }
}

package obligo.node.http;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether this process has just stood still or started, so that a request may be an old one.
 */
final class PauseDetector {
  private static final int TICK_MS = 100;
  private static final int PAUSE_MS = 600;

  /** Time enough to take up the requests that have waited in the sockets. */
  private static final int AFTERMATH_MS = 2000;

  private static @Nullable PauseDetector shared;

  private long lastMs;
  private long wokeMs;

  /** The one of this process. Its timer starts at the first call. */
  static synchronized PauseDetector shared() {
    if (shared == null) {
      shared = start();
    }
    return shared;
  }

  private static PauseDetector start() {
    var detector = new PauseDetector();
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("pauses").factory())
            .scheduleWithFixedDelay(
                () -> detector.tick(System.currentTimeMillis()), 0, TICK_MS, TimeUnit.MILLISECONDS);
    return detector;
  }

  synchronized void tick(long nowMs) {
    if (Math.abs(nowMs - lastMs) > PAUSE_MS) {
      wokeMs = nowMs;
    }
    lastMs = nowMs;
  }

  /** Whether a request that was taken up at {@code beganMs} may have been sent long ago. */
  synchronized boolean mayBeStale(long beganMs, long nowMs) {
    tick(nowMs);
    return nowMs - wokeMs < AFTERMATH_MS || nowMs - beganMs > PAUSE_MS;
  }
}

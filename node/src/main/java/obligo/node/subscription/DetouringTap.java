package obligo.node.subscription;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.formats.VerdictQuery;

/**
 * A replica that is read by way of the others if its HTTP port stays out of reach. Nearly always it
 * is dead instead, so the detours are tried late and seldom, and do not slow a failover.
 */
public final class DetouringTap implements Tap {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Tap direct;
  private final List<Tap> detours;
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean isUnreachable;
  private volatile long waitsSinceNanos;

  public DetouringTap(Tap direct, List<Tap> detours) {
    this.direct = direct;
    this.detours = detours;
  }

  @Override
  public Frames open(VerdictQuery query) throws IOException {
    if (!isUnreachable) {
      waitsSinceNanos = System.nanoTime();
    }
    isUnreachable = false;
    try {
      return direct.open(query);
    } catch (Unreachable e) {
      isUnreachable = true;
      if (detours.isEmpty() || System.nanoTime() - waitsSinceNanos < PAUSE.toNanos()) {
        throw e;
      }
      waitsSinceNanos = System.nanoTime();
      return detours.get(Math.floorMod(turn.getAndIncrement(), detours.size())).open(query);
    }
  }
}

package obligo.node.host;

import java.time.Duration;
import java.util.Optional;
import obligo.node.report.Trouble;

/** Whether an {@code ./obligo alert} has lately told this process that it delivers. */
public final class AlerterHeartbeat {
  private static final Duration LASTS = Duration.ofSeconds(45);

  private volatile long untilNanos = System.nanoTime();

  public void note() {
    untilNanos = System.nanoTime() + LASTS.toNanos();
  }

  public boolean isFresh() {
    return untilNanos - System.nanoTime() > 0;
  }

  Optional<Trouble> trouble() {
    return isFresh()
        ? Optional.empty()
        : Optional.of(
            Trouble.Cause.NO_ALERTER.of(
                "alerts",
                "no './obligo alert' is delivering, so a broken rule pages nobody. If one runs,"
                    + " its output says why"));
  }
}

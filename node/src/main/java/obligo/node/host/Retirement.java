package obligo.node.host;

import java.time.Duration;
import obligo.model.Position;
import obligo.node.deployment.Settings;
import org.jspecify.annotations.Nullable;

/**
 * Says when a retired node is to be closed: once it has been silent for as long as a ledger may
 * take to send a batch again. While it sends, it holds nothing back, and open instances can still
 * use its events. Silent, it would keep them open, and every journal from being trimmed.
 */
final class Retirement {
  private static final long LEAST_EPOCHS = 100;

  private final Duration patience;
  private @Nullable Position silentAt;
  private long silentSinceNanos;

  Retirement(Settings settings, long epochMs) {
    patience =
        Duration.ofMillis(epochMs)
            .multipliedBy(Math.max(LEAST_EPOCHS, settings.journalRetentionEpochs()));
  }

  /**
   * @param silenceCounts whether the node is retired, and this process would take its events
   */
  boolean isDue(boolean silenceCounts, Position saved, long nowNanos) {
    if (!silenceCounts || !saved.equals(silentAt)) {
      silentAt = silenceCounts ? saved : null;
      silentSinceNanos = nowNanos;
    }
    return Duration.ofNanos(nowNanos - silentSinceNanos).compareTo(patience) >= 0;
  }
}

package obligo.node.host;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import obligo.engine.rules.Plans;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Position;
import obligo.node.deployment.Settings;
import org.jspecify.annotations.Nullable;

/**
 * Says when a retired node is to be closed: once it has ended every epoch that earlier versions can
 * read, and has been silent for as long as a ledger may take to send a batch again. Left open, it
 * would keep every journal from being trimmed.
 */
final class Retirement {
  private static final long LEAST_EPOCHS = 100;

  private final Duration patience;
  private @Nullable Position silentAt;
  private long silentSinceNanos;
  private long rulebookId;
  private CompletableFuture<Long> lastNeeded = new CompletableFuture<>();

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

  /**
   * Whether an instance may yet need a retired node's epochs from this one on, as monitors count.
   * It says so too while another thread works that out.
   */
  boolean mayBeNeeded(int node, long fromEpoch, Rulebook rulebook) {
    if (rulebook.id() != rulebookId) {
      rulebookId = rulebook.id();
      lastNeeded = CompletableFuture.supplyAsync(() -> Plans.lastEpochNeededOf(node, rulebook));
    }
    return fromEpoch <= lastNeeded.getNow(Epochs.FOREVER);
  }
}

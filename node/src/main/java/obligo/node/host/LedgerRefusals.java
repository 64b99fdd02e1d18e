package obligo.node.host;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Why a node's ledger is being refused. Without this it would look as if it had gone silent. */
public final class LedgerRefusals {
  /** A full node takes empty epochs between its refusals, and is no less full for that. */
  private static final Duration OVERLOAD_LASTS = Duration.ofSeconds(5);

  private @Nullable String sinceLastSave;
  private @Nullable String overload;
  private long overloadNanos;
  private boolean askedToRetry;

  public synchronized void refused(int status, String detail) {
    sinceLastSave = "its ledger is refused with " + status + ": " + detail;
    askedToRetry |= status == 429 || status == 503;
    if (status == 429) {
      overload = sinceLastSave;
      overloadNanos = System.nanoTime();
    }
  }

  /** A batch has been saved, or another process serves the ledger now. */
  public synchronized void clear() {
    sinceLastSave = null;
  }

  /** Whether the ledger has been told to try again since the last call. */
  synchronized boolean takeAskedToRetry() {
    boolean was = askedToRetry;
    askedToRetry = false;
    return was;
  }

  synchronized boolean isOverloaded() {
    return overload != null && System.nanoTime() - overloadNanos < OVERLOAD_LASTS.toNanos();
  }

  synchronized Optional<String> explanation() {
    return Optional.ofNullable(sinceLastSave == null && isOverloaded() ? overload : sinceLastSave);
  }
}

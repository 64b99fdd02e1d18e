package obligo.node.host;

import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** What a node's ledger has last found of its own clock, by the time in the node's answers. */
public final class LedgersClock {
  private static final long NEWS_FOR_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long leadMs;
  private long toldNanos;

  /** The lead is 0 while the clock is within its bound. */
  public synchronized void note(long leadMs) {
    this.leadMs = leadMs;
    toldNanos = System.nanoTime();
  }

  synchronized Optional<String> complaint() {
    return leadMs == 0 || System.nanoTime() - toldNanos > NEWS_FOR_NANOS
        ? Optional.empty()
        : Optional.of(
            "its ledger's clock is at least %d ms %s the nodes', so causes may seem to follow their effects. Mend the clock"
                .formatted(Math.abs(leadMs), leadMs > 0 ? "ahead of" : "behind"));
  }
}

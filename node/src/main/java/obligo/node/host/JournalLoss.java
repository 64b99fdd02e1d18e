package obligo.node.host;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Keeps a replicated journal from answering if it has lost epochs that it acknowledged. Three empty
 * or old disks pass each other's gate, so the witness must be outside the group. It is the verdict
 * log, which knows up to which epoch the node's instances were started.
 */
final class JournalLoss {
  /** Ledgers are served while the log is away, so a cold start waits only so long for its word. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  record Epochs(long first, long last) {}

  private boolean hasFollowed;
  private OptionalLong firstLedNanos = OptionalLong.empty();

  /** It need not be cleared: the journal cannot be lost again without a restart of this process. */
  private volatile boolean isAccepted;

  void accept() {
    isAccepted = true;
  }

  /** Why the journal may not answer, unless the loss has been accepted. */
  Optional<String> explanation(Epochs lost) {
    return isAccepted
        ? Optional.empty()
        : Optional.of(
            ("its journal has lost epochs %d to %d, which the verdict log shows that it had saved. Its"
                    + " replicas were emptied, or put back from an older copy than the log. Put back every"
                    + " process from one copy, or run './obligo accept-loss' and have the ledger send those"
                    + " epochs again or end them as a gap")
                .formatted(lost.first(), lost.last()));
  }

  /** It goes by who is elected, since a new leader's phase is briefly that of a follower. */
  synchronized void note(OptionalInt leader, int ownSeat, long nowNanos) {
    hasFollowed |= leader.orElse(ownSeat) != ownSeat;
    if (leader.equals(OptionalInt.of(ownSeat)) && firstLedNanos.isEmpty()) {
      firstLedNanos = OptionalLong.of(nowNanos);
    }
  }

  /** Whether it has only just begun to lead after a cold start. A failover never waits. */
  synchronized boolean mayAwaitTheLog(long nowNanos) {
    return !hasFollowed
        && firstLedNanos.isPresent()
        && nowNanos - firstLedNanos.getAsLong() < PATIENCE.toNanos();
  }
}

package obligo.node.host;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import obligo.model.Batch;
import obligo.storage.Journal;
import obligo.storage.Recovery;

/**
 * Keeps a replicated journal from answering if it has lost epochs that it acknowledged. Three empty
 * or old disks pass each other's gate, so the witness must be outside the group. It is the verdict
 * log, which knows up to which epoch the node's instances were started.
 *
 * <p>After a cold start the journal is unchecked until that log has spoken. If the log is away, it
 * soon takes batches that follow on from what it has, since those can only make a loss smaller. But
 * it gives no position and takes no gap, by which a ledger would go on past a loss unseen.
 */
final class JournalLoss {
  /** The log usually answers within this, and a loss is then found before anything is added. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  record Epochs(long first, long last) {}

  private final Journal journal;
  private OptionalLong firstLedNanos = OptionalLong.empty();

  JournalLoss(Journal journal) {
    this.journal = journal;
  }

  /** Returns whether the acceptance is committed. */
  boolean accept(Epochs lost) {
    return journal.save(new Recovery(0, lost.last() + 1)).join();
  }

  /** Why the journal may not answer, unless the loss has been accepted. */
  Optional<String> explanation(Epochs lost) {
    return lost.last() < journal.recovery().acceptedBefore()
        ? Optional.empty()
        : Optional.of(
            ("its journal has lost epochs %d to %d, which the verdict log shows that it had saved. Its"
                    + " replicas were emptied, or put back from an older copy than the log. Put back their"
                    + " own folders, restore a backup, or run './obligo accept-loss' and have the ledger"
                    + " send those epochs again or end them as a gap")
                .formatted(lost.first(), lost.last()));
  }

  /** Tells of the gap that a lost site has left, until an operator has seen that. */
  Optional<String> notice(Epochs gap) {
    return journal.recovery().acceptedBefore() > 0
        ? Optional.empty()
        : Optional.of(
            ("its journal was lost with its site, so its epochs before %d are a gap. It takes events"
                    + " again. Run './obligo accept-loss' to end this notice")
                .formatted(gap.last() + 1));
  }

  /** Whether a leader that is unchecked may take these batches. */
  synchronized boolean takesUnchecked(List<Batch> batches, long nowNanos) {
    noteLead(nowNanos);
    return nowNanos - firstLedNanos.orElseThrow() >= PATIENCE.toNanos()
        && batches.stream().noneMatch(batch -> batch.end() == Batch.End.GAP || batch.close());
  }

  synchronized void noteLead(long nowNanos) {
    firstLedNanos = OptionalLong.of(firstLedNanos.orElse(nowNanos));
  }
}

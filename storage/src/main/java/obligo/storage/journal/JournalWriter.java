package obligo.storage.journal;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.storage.ChangePromise;
import obligo.storage.Outcome;
import obligo.storage.Quota;
import obligo.storage.raft.LeaderTerm;

/**
 * Writes a journal for one term, on the replica's writer thread. It judges a request against all
 * that it has submitted, saved yet or not: an answer leaves only once all that is saved.
 */
final class JournalWriter {
  private static final int MAX_COMMAND_BYTES = 128 << 20;
  private static final int SETTLE_S = 10;
  private static final String NEARLY_FULL =
      "the disk is nearly full, here or at the replicas that follow: less is free than the limit"
          + " min_free_disk_mib. Make room; and if"
          + " journals have grown because a ledger is silent, end its epochs as a gap, or close its"
          + " node. Batches without events are still saved";

  private final LeaderTerm leaderTerm;
  private final JournalMachine machine;
  private final BatchBytes codec;
  private final Quota quota;
  private Frontier submitted;
  private CompletableFuture<?> lastBatches = CompletableFuture.completedFuture(null);

  JournalWriter(LeaderTerm leaderTerm, JournalMachine machine, BatchBytes codec, Quota quota) {
    this.quota = quota;
    this.leaderTerm = leaderTerm;
    this.machine = machine;
    this.codec = codec;
    this.submitted = machine.frontier();
  }

  LeaderTerm leaderTerm() {
    return leaderTerm;
  }

  CompletableFuture<Outcome> append(
      List<Batch> batches,
      Admission.AddedFields fields,
      long released,
      boolean roomy,
      BooleanSupplier isAbandoned)
      throws IOException {
    // A source saves its batches past this writer, which then only gives the position.
    if (machine.frontier().next().isAfter(submitted.next())) {
      submitted = machine.frontier();
    }
    Admission.Saved journal = new Submitted(isAbandoned);
    Admission admission = new Admission(submitted, journal, fields);
    try {
      requireWanted(isAbandoned);
      admission.admit(batches);
    } catch (Admission.Refusal e) {
      return confirmed(new Outcome.Refused(String.valueOf(e.getMessage()), submitted.next()));
    }
    List<Batch> fresh = admission.admitted();
    if (fresh.isEmpty()) {
      return confirmed(new Outcome.Saved(submitted.next()));
    }
    // Epochs can still be ended: that is what lets monitors go on, and journals be trimmed.
    if (!roomy && fresh.stream().anyMatch(batch -> !batch.events().isEmpty())) {
      throw new IOException(NEARLY_FULL);
    }
    if (machine.promise().stands() && fresh.stream().anyMatch(Batch::restate)) {
      throw new IOException(ChangePromise.WHY_NO_RESTATEMENT);
    }
    byte[] command = JournalCommand.batches(released, fresh, codec);
    if (command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.completedFuture(
          new Outcome.TooLarge("the batches take more than " + MAX_COMMAND_BYTES + " bytes"));
    }
    Optional<Outcome.OverLimit> overLimit = quota.judge(fresh, journal);
    if (overLimit.isPresent()) {
      return confirmed(overLimit.get());
    }
    submitted = admission.frontier();
    machine.expect(leaderTerm.term(), fresh);
    lastBatches = leaderTerm.submit(command);
    Outcome saved = new Outcome.Saved(submitted.next());
    return lastBatches.thenApply(_ -> saved);
  }

  /** A leader that has been deposed, and does not know it yet, must not give this answer. */
  private CompletableFuture<Outcome> confirmed(Outcome outcome) {
    return leaderTerm.confirm().thenCombine(lastBatches, (_, _) -> outcome);
  }

  private static void requireWanted(BooleanSupplier isAbandoned) throws IOException {
    if (isAbandoned.getAsBoolean()) {
      throw new IOException("the request has been answered already");
    }
  }

  /** All that was submitted before one request. */
  private final class Submitted implements Admission.Saved {
    private final JournalMachine.Reader reader = machine.reader();
    private final BooleanSupplier isAbandoned;

    Submitted(BooleanSupplier isAbandoned) {
      this.isAbandoned = isAbandoned;
    }

    @Override
    public long first() {
      return machine.first();
    }

    @Override
    public List<Batch> batchesOf(long epoch) throws IOException {
      requireWanted(isAbandoned);
      try {
        lastBatches.get(SETTLE_S, TimeUnit.SECONDS);
      } catch (ExecutionException | TimeoutException | InterruptedException e) {
        throw new IOException("earlier batches are not saved yet", e);
      }
      return reader.batchesOf(epoch);
    }
  }
}

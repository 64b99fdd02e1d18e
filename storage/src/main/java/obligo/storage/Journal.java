package obligo.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.storage.journal.Admission;
import obligo.storage.journal.Frontier;

/** One replica of a node's journal. Any thread may call it, and no future ever fails. */
public interface Journal {
  /**
   * Saves all of the batches or none. Calls are judged in the order made, so a ledger may send its
   * next batch before the last is acknowledged. Does not block.
   */
  CompletableFuture<Outcome> append(List<Batch> batches, Admission.AddedFields fields);

  /** The same, where no field has been added. */
  default CompletableFuture<Outcome> append(List<Batch> batches) {
    return append(batches, Admission.AddedFields.NONE);
  }

  /** Numbers of batches, and of their events. */
  record Totals(long batches, long events) {
    public static final Totals NONE = new Totals(0, 0);

    public Totals plus(List<Batch> more) {
      return new Totals(
          batches + more.size(), events + more.stream().mapToLong(it -> it.events().size()).sum());
    }
  }

  /**
   * What this replica has proposed and then seen committed, even if it had lost the lead by then.
   * So the replicas' totals add up to the journal, whichever of them gave the acknowledgement.
   */
  Totals savedAsLeader();

  /** Where the next batch begins, as {@link Outcome.Saved}, or why this replica cannot say. */
  CompletableFuture<Outcome> position();

  /** As far as this replica knows, which asks nobody. One that is cut off may be behind. */
  Frontier savedHere();

  /**
   * The journal as the monitor of one term of leadership reads it. Once that term is over, it saves
   * no checkpoints, and reading an epoch may throw.
   *
   * @param monitorThread runs what follows a saved checkpoint
   * @param whenMore called on the store's thread when there are more whole epochs or the node has
   *     closed. It replaces the one given before, and must not block
   */
  SavedEpochs epochs(Executor monitorThread, Runnable whenMore);

  /**
   * The journal as a source writes it in this term, if this replica leads. It is an error to use
   * that and also to {@link #append} batches.
   */
  Optional<SourceJournal> forSource();

  /** The position that a source saved with the end of an epoch. May wait for the disk. */
  Optional<byte[]> sourcePositionAt(long epoch) throws IOException;

  /**
   * For the only replica that is left: answers a {@link obligo.storage.journal.SurvivorReader}. It
   * waits for the disk, and the first call reads the whole log.
   */
  byte[] answerAsSurvivor(byte[] question) throws IOException;

  /** As far as this replica has applied it. */
  Recovery recovery();

  /** Adds to its {@link #recovery}, if this replica leads. Gives whether that is committed. */
  CompletableFuture<Boolean> save(Recovery more);

  KnownFields knownFields();

  /** Completes with whether that is committed. */
  CompletableFuture<Boolean> save(KnownFields.Step fields);

  /**
   * As far as this replica has applied it. While it stands, {@link #append} saves no restatement.
   */
  ChangePromise promise();

  /** Completes with whether that is committed. See {@link ChangePromise#then}. */
  CompletableFuture<Boolean> save(ChangePromise promise);

  /**
   * Whether a witness outside the group has shown, since this replica started, that the group lacks
   * no epochs but those whose loss is accepted. The barrier keeps that true from then on.
   */
  boolean isChecked();

  void markChecked();

  /** Has a follower find out whether its leader {@link #isChecked}. Does not block. */
  void askLeaderIfChecked();

  JournalStore store();

  ReplicaStatus status();

  /** If the barrier holds its group up: who waits for whom, and what an operator can do. */
  Optional<String> whyHalted();
}

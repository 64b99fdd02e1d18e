package obligo.model;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One node's journal as its monitor sees it: only what is saved, and only whole epochs. An epoch is
 * whole once a batch has ended it, or once the node has closed. A busy monitor reads it from two
 * threads at once.
 */
public interface SavedEpochs {
  /** The oldest epoch that can still be read. */
  long first();

  /** {@link #first} may rise to this at any time, since earlier epochs have been released. */
  default long released() {
    return first();
  }

  /** Whether it refuses batches until epochs are released, since its disks are full. */
  default boolean isShortOfRoom() {
    return false;
  }

  /** The epoch after the last whole one. */
  long next();

  /** Whether the node has closed. Once this is true, {@link #next} no longer changes. */
  boolean closed();

  /**
   * All of one epoch, from {@link #first} up to {@link #next}, as a single batch at offset 0. An
   * epoch inside a batch's {@code through} reads as an empty batch with the same end and {@code
   * through}. The end is {@code MORE} only for an epoch that a close left open.
   */
  Batch read(long epoch);

  /** The same for an epoch that may still be open, as far as it is saved. No monitor reads one. */
  default Batch readSoFar(long epoch) {
    return epoch < next()
        ? read(epoch)
        : new Batch(epoch, 0, List.of(), Batch.End.MORE, epoch, false, false);
  }

  /**
   * False only if the test fails on all the bytes that an epoch's events are stored in. This is far
   * cheaper than reading them.
   */
  default boolean mayHold(long epoch, Predicate<byte[]> stored) {
    return true;
  }

  /** The late events of later epochs than this, as they are stored, even if those are trimmed. */
  default List<DelayedEvent> delayedAfter(long epoch) {
    return List.of();
  }

  /** A number that rises whenever a late event is saved in an open epoch. */
  default long unsealedAdditions() {
    return 0;
  }

  /** The late events of open epochs that have come since it was that, as they are stored. */
  default List<DelayedEvent> unsealedAfter(long additions) {
    return List.of();
  }

  /** The newest checkpoint that is saved. */
  Optional<byte[]> checkpoint();

  /**
   * Whether the checkpoint may have outlived epochs that it had taken. The ledger can have ended
   * those differently since, so it holds only for the epochs before {@link #first}.
   */
  default boolean mayCheckpointBeAhead() {
    return false;
  }

  /**
   * Saves a checkpoint as durably as a batch, then runs {@code whenSaved} on the monitor's thread.
   * If it cannot be saved, {@code whenSaved} never runs.
   */
  void saveCheckpoint(byte[] checkpoint, Runnable whenSaved);

  /** Says that no monitor will read an epoch before this one again. It may lie after a close. */
  void releaseBefore(long epoch);
}

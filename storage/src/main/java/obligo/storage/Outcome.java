package obligo.storage;

import obligo.model.Position;

/** What a journal says to a ledger. */
public sealed interface Outcome {
  /** All is saved, and the node's next batch begins at {@code next}. */
  record Saved(Position next) implements Outcome {}

  /** Nothing is saved: a batch is out of order, contradicts the journal or is too old. */
  record Refused(String reason, Position next) implements Outcome {}

  /**
   * Nothing is saved: the batches could not be monitored.
   *
   * @param limit the name of the setting that they exceed
   */
  record OverLimit(String limit, String reason, Position next) implements Outcome {}

  /** Nothing is saved, and never will be in a request of this size. */
  record TooLarge(String reason) implements Outcome {}

  /** Nothing is saved: too much is waiting for the disks. Send it again shortly. */
  record Busy(String reason) implements Outcome {}

  /** There is no leader, or no room on the disk. It may or may not be saved: send it again. */
  record Unavailable(String reason) implements Outcome {}

  /** Another process leads this journal. */
  record Moved(String process) implements Outcome {}
}

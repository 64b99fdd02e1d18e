package obligo.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.storage.journal.Frontier;

/**
 * A node's journal as its source writes it, for one term of leadership. A source saves
 * <b>posts</b>, whose events have no index yet, and later the batches that place them. The journal
 * does not read a post or a position. It keeps each post until its epochs have ended and its stamp
 * is not needed.
 *
 * <p>One thread at a time may call it. What it is given is saved in that order with nothing left
 * out: a future fails only if the term is over.
 */
public interface SourceJournal {
  /**
   * What a post, or a run of them, is needed for.
   *
   * @param throughEpoch with {@code fromEpoch}, bounds the epochs of its events
   * @param stamp any number that never goes down from one post to the next
   */
  record Extent(long fromEpoch, long throughEpoch, long stamp) {}

  boolean isOver();

  /** Gives up the lead, so that a source starts again from what is saved. */
  void end(String reason);

  /** Whether another replica has not answered for as long as an election timeout. */
  boolean hasASilentReplica();

  /** How far the saved batches reach. */
  Frontier frontier();

  /** What was saved with the last of them. */
  Optional<byte[]> position();

  /** Where the last {@link #saveSeal} ended, or 0. No later batch is a source's. */
  long sealedBefore();

  /** False if the last post or seal is by a release that did not note which records it forgot. */
  boolean marksRepeats();

  /** Why no more events should be saved for now, if that is so. */
  Optional<String> whyFull();

  /** Gives every saved post that is still needed, and perhaps others, in order. */
  void readAll(Consumer<byte[]> posts) throws IOException;

  /** Gives at least the saved posts with events of these open epochs, in order. */
  void read(long fromEpoch, long throughEpoch, Consumer<byte[]> posts) throws IOException;

  /** The monitor can see its {@code late} events before the future completes. */
  CompletableFuture<?> savePost(Extent extent, byte[] post, List<DelayedEvent> late);

  /**
   * Saves batches that begin at the journal's position, with the source's own position after them.
   *
   * @param keepFromStamp posts with a lower stamp are needed only until their epochs have ended
   */
  CompletableFuture<?> saveSeal(List<Batch> batches, long keepFromStamp, byte[] position);
}

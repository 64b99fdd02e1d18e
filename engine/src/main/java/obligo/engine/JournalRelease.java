package obligo.engine;

import java.util.function.Supplier;
import obligo.engine.settler.Settler;
import obligo.formats.Format;
import obligo.model.Epochs;
import obligo.model.SavedEpochs;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node's journal drop what nobody can ask about. The owner's low watermark is announced only
 * once the log has the verdicts that raised it. The hubs send back the least of all, and the
 * journal is released to that only once a checkpoint has the states as they were then.
 */
final class JournalRelease {
  /** A checkpoint of up to this size is saved at every review. */
  private static final int SMALL_BYTES = 4096;

  private static final int CHECKPOINTS_IN_A_JOURNAL = 4;

  private record Unlogged(JournalNeed need, long newsStamp) {}

  private final MonitorContext context;
  private final SavedEpochs journal;
  private final VerdictProducer producer;
  private final Settler settler;
  private @Nullable Unlogged unlogged;
  private JournalNeed announced = JournalNeed.AT_THE_START;
  private long ofTheCluster;
  private long checkpointed;
  private long reviewAtEpoch;
  private long reviewAtMs;
  private boolean awaitsSettler;
  private int lastBytes;
  private boolean wasLastForRoom;

  /** That checkpoint has instances, so only a release may replace it. */
  private boolean hasTheOldCores;

  JournalRelease(
      MonitorContext context, SavedEpochs journal, VerdictProducer producer, Settler settler) {
    this.context = context;
    this.journal = journal;
    this.producer = producer;
    this.settler = settler;
    hasTheOldCores = journal.checkpoint().filter(Format.CHECKPOINT::isFormatOf).isPresent();
  }

  /** The low watermark that the hub may be told. */
  long lowWatermark() {
    return announced.fromEpoch();
  }

  JournalNeed need() {
    return announced;
  }

  void noteCluster(long lowWatermark) {
    ofTheCluster = lowWatermark;
  }

  /** {@code needed} gives the first epoch that a successor of this owner could ask about. */
  void step(Supplier<JournalNeed> needed, long nowMs) {
    if (journal.next() >= reviewAtEpoch || nowMs >= reviewAtMs) {
      reviewAtEpoch = journal.next() + context.checkpointEpochs();
      reviewAtMs =
          nowMs + (journal.isShortOfRoom() ? 1 : context.checkpointEpochs()) * context.epochMs();
      if (unlogged == null) {
        unlogged = new Unlogged(needed.get(), producer.newsStamp());
      }
      checkpoint();
    } else if (awaitsSettler || mustNoteStates()) {
      checkpoint();
    }
    if (unlogged != null && producer.logged(unlogged.newsStamp())) {
      announced = unlogged.need();
      unlogged = null;
    }
  }

  private boolean mustNoteStates() {
    return settler.hasUnnotedStates() && !hasTheOldCores;
  }

  private void checkpoint() {
    long needed = Math.min(lowWatermark(), ofTheCluster);
    long keepFrom = Math.min(needed, journal.next());
    boolean isDue = isWorthACheckpoint(keepFrom) || mustNoteStates();
    awaitsSettler = isDue && !settler.prepareCheckpoint(keepFrom);
    if (isDue && !awaitsSettler) {
      byte[] checkpoint = settler.checkpoint(keepFrom, journal.first());
      lastBytes = checkpoint.length;
      hasTheOldCores = false;
      wasLastForRoom = journal.isShortOfRoom();
      journal.saveCheckpoint(
          checkpoint,
          () -> {
            checkpointed = Math.max(checkpointed, keepFrom);
            journal.releaseBefore(checkpointed);
          });
    } else if (journal.closed() && checkpointed == journal.next() && needed < Epochs.MAX) {
      // Its store's commits go on, and only this tells it that its retention is over.
      journal.releaseBefore(needed);
    }
  }

  /**
   * A checkpoint has every change of a state in the epochs that are kept, and the journal has every
   * checkpoint since the first of those. So a large one waits until it frees a good part of them.
   */
  private boolean isWorthACheckpoint(long keepFrom) {
    long freed = keepFrom - checkpointed;
    return freed > 0
        && (lastBytes <= SMALL_BYTES
            || freed >= (journal.next() - keepFrom) / CHECKPOINTS_IN_A_JOURNAL
            || (journal.isShortOfRoom() && !wasLastForRoom));
  }
}

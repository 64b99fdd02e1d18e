package obligo.engine;

import java.util.function.LongSupplier;
import obligo.engine.settler.Settler;
import obligo.model.SavedEpochs;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node's journal drop what nobody can ask about. The owner's low watermark is announced only
 * once the log has the verdicts that raised it. The hubs send back the least of all, and the
 * journal is released to that only once a checkpoint has the states as they were then.
 */
final class JournalRelease {
  private record Unlogged(long lowWatermark, long newsStamp) {}

  private final MonitorContext context;
  private final SavedEpochs journal;
  private final VerdictProducer producer;
  private final Settler settler;
  private @Nullable Unlogged unlogged;
  private long announced;
  private long ofTheCluster;
  private long checkpointed;
  private long reviewAtEpoch;
  private long reviewAtMs;
  private boolean awaitsSettler;

  JournalRelease(
      MonitorContext context, SavedEpochs journal, VerdictProducer producer, Settler settler) {
    this.context = context;
    this.journal = journal;
    this.producer = producer;
    this.settler = settler;
  }

  /** The low watermark that the hub may be told. */
  long lowWatermark() {
    return announced;
  }

  void noteCluster(long lowWatermark) {
    ofTheCluster = lowWatermark;
  }

  /** {@code needed} gives the first epoch that a successor of this owner could ask about. */
  void step(LongSupplier needed, long nowMs) {
    if (journal.next() >= reviewAtEpoch || nowMs >= reviewAtMs) {
      reviewAtEpoch = journal.next() + context.checkpointEpochs();
      reviewAtMs =
          nowMs + (journal.isShortOfRoom() ? 1 : context.checkpointEpochs()) * context.epochMs();
      if (unlogged == null) {
        unlogged = new Unlogged(needed.getAsLong(), producer.newsStamp());
      }
      checkpoint();
    } else if (awaitsSettler) {
      checkpoint();
    }
    if (unlogged != null && producer.logged(unlogged.newsStamp())) {
      announced = unlogged.lowWatermark();
      unlogged = null;
    }
  }

  private void checkpoint() {
    long keepFrom = Math.min(Math.min(announced, ofTheCluster), journal.next());
    awaitsSettler = keepFrom > checkpointed && !settler.prepareCheckpoint(keepFrom);
    if (keepFrom > checkpointed && !awaitsSettler) {
      journal.saveCheckpoint(
          settler.checkpoint(keepFrom, journal.first()),
          () -> {
            checkpointed = Math.max(checkpointed, keepFrom);
            journal.releaseBefore(checkpointed);
          });
    }
  }
}

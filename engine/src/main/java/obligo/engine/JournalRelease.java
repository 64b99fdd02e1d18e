package obligo.engine;

import java.util.function.Supplier;
import obligo.engine.rules.Plans;
import obligo.engine.settler.Settler;
import obligo.formats.Format;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.model.SavedEpochs;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node's journal drop what nobody can ask about. The owner's low watermark is announced only
 * once the log has the verdicts that raised it. The hubs send back the least of all, and the least
 * of the {@link JournalClaims} on this journal. Either suffices, and the journal is released to the
 * later one once a checkpoint has the states as they were then.
 */
final class JournalRelease {
  /** A checkpoint of up to this size is saved at every review. */
  private static final int SMALL_BYTES = 4096;

  private static final int CHECKPOINTS_IN_A_JOURNAL = 4;

  /** What a successor of this owner could ask about, of any journal and of each. */
  record Needs(JournalNeed ofAny, PerNode claims) {}

  private record Unlogged(Needs needs, long newsStamp) {}

  private final MonitorContext context;
  private final SavedEpochs journal;
  private final VerdictProducer producer;
  private final Settler settler;
  private final Plans plans;
  private @Nullable Unlogged unlogged;
  private JournalNeed announced = JournalNeed.AT_THE_START;
  private PerNode claims = PerNode.everywhere(0);
  private long ofTheCluster;
  private long claimedByOthers;
  private long checkpointed;
  private long reviewAtEpoch;
  private long reviewAtMs;
  private boolean awaitsSettler;
  private int lastBytes;
  private boolean wasLastForRoom;

  /** That checkpoint has instances, so only a release may replace it. */
  private boolean hasTheOldCores;

  JournalRelease(
      MonitorContext context,
      SavedEpochs journal,
      VerdictProducer producer,
      Settler settler,
      Plans plans) {
    this.context = context;
    this.journal = journal;
    this.producer = producer;
    this.settler = settler;
    hasTheOldCores = journal.checkpoint().filter(Format.CHECKPOINT::isFormatOf).isPresent();
    this.plans = plans;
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

  /** The claims that the hub may be told. */
  PerNode claims() {
    return claims;
  }

  void noteClaims(PerNode ofOthers) {
    claimedByOthers = ofOthers.of(context.self().participant());
  }

  void step(Supplier<Needs> needed, long nowMs) {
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
      announced = unlogged.needs().ofAny();
      claims = unlogged.needs().claims();
      unlogged = null;
    }
  }

  private boolean mustNoteStates() {
    return settler.hasUnnotedStates() && !hasTheOldCores;
  }

  /**
   * Its own claim keeps an open journal from passing the notice of a version that it does not know,
   * whose rules may look further back. A closed one has no such claim, and does not grow.
   */
  private long firstNeeded() {
    long ofAll = Math.min(lowWatermark(), ofTheCluster);
    int self = context.self().participant();
    return journal.closed()
        ? ofAll
        : Math.max(ofAll, plans.firstReadFrom(Math.min(claims.of(self), claimedByOthers), self));
  }

  private void checkpoint() {
    long needed = firstNeeded();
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

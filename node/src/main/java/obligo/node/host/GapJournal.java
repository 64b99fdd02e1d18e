package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import obligo.formats.BatchLimits;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.storage.journal.Batches;
import obligo.storage.journal.Frontier;
import obligo.storage.journal.SurvivorReader;

/**
 * What a {@link StandIn}'s monitors read: the epochs of any {@link Survivor}, and then one gap,
 * which grows. It is kept nowhere.
 */
final class GapJournal implements SavedEpochs {
  private final Survivor survivor;
  private final Optional<SurvivorReader> copy;
  private final long first;
  private final Frontier saved;
  private volatile Executor monitorThread = Runnable::run;
  private volatile Runnable whenMore = () -> {};
  private volatile long next;
  private volatile boolean isClosed;

  GapJournal(long firstEpoch, Survivor survivor, Optional<SurvivorReader> copy) {
    this.survivor = survivor;
    this.copy = copy;
    first = copy.map(SurvivorReader::first).orElse(firstEpoch);
    saved = copy.map(SurvivorReader::frontier).orElse(Frontier.before(firstEpoch));
    next = gapFrom();
  }

  /** Gives it to the next monitor. */
  GapJournal readBy(Inbox inbox) {
    monitorThread = inbox;
    whenMore = inbox::wake;
    return this;
  }

  /** How far the surviving copy reaches. */
  Frontier saved() {
    return saved;
  }

  /** The epoch after the survivor's last. If that was left open, it ends as a gap. */
  long gapFrom() {
    return saved.next().epoch() + Integer.signum(saved.next().offset());
  }

  private static Batch gap(long from, int offset, long through) {
    return new Batch(from, offset, List.of(), Batch.End.GAP, through, false, false);
  }

  /** A gap of any length, in batches that are no longer than a ledger's. */
  static List<Batch> gaps(Position from, long through) {
    List<Batch> batches = new ArrayList<>();
    for (Position at = from; at.epoch() <= through; at = batches.getLast().next()) {
      batches.add(
          gap(
              at.epoch(),
              at.offset(),
              Math.min(through, at.epoch() + BatchLimits.MAX_THROUGH_EPOCHS)));
    }
    return batches;
  }

  void growTo(long end) {
    if (end > next && !isClosed) {
      next = end;
      whenMore.run();
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      whenMore.run();
    }
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public long next() {
    return next;
  }

  @Override
  public boolean closed() {
    return isClosed;
  }

  /** The copy takes one reader at a time. */
  @Override
  public synchronized Batch read(long epoch) {
    if (epoch >= gapFrom()) {
      return gap(epoch, 0, next - 1);
    }
    List<Batch> batches = new ArrayList<>(survivor.batchesOf(copy.orElseThrow(), epoch));
    Position end = batches.isEmpty() ? new Position(epoch, 0) : batches.getLast().next();
    if (end.epoch() == epoch) {
      batches.add(gap(epoch, end.offset(), epoch));
    }
    return Batches.join(epoch, batches);
  }

  @Override
  public List<DelayedEvent> delayedAfter(long epoch) {
    return copy.map(it -> it.delayedAfter(epoch)).orElse(List.of());
  }

  @Override
  public Optional<byte[]> checkpoint() {
    return copy.flatMap(SurvivorReader::checkpoint);
  }

  @Override
  public boolean mayCheckpointBeAhead() {
    return copy.filter(SurvivorReader::mayCheckpointBeAhead).isPresent();
  }

  /** A successor needs none, since it makes the same of the gap. */
  @Override
  public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
    monitorThread.execute(whenSaved);
  }

  @Override
  public void releaseBefore(long epoch) {}
}

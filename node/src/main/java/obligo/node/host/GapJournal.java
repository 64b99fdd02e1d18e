package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.formats.BatchLimits;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.storage.journal.Batches;

/**
 * What a {@link StandIn}'s monitor reads: one gap, which grows, around any {@link SurvivingEpochs}.
 * It is kept nowhere.
 */
final class GapJournal implements SavedEpochs {
  private final long first;
  private final Inbox inbox;
  private volatile long next;
  private volatile boolean isClosed;
  private volatile List<Batch> surviving = List.of();
  private volatile long survivingFrom = Long.MAX_VALUE;

  GapJournal(long firstEpoch, Inbox inbox) {
    first = firstEpoch;
    next = firstEpoch;
    this.inbox = inbox;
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

  /**
   * Takes the epochs of these batches from that one on, before it has grown. One that they leave
   * open ends as a gap. Returns the epoch after them.
   */
  long take(List<Batch> batches, long from) {
    List<Batch> whole = new ArrayList<>(batches);
    if (whole.isEmpty()) {
      return from;
    }
    Position end = whole.getLast().next();
    if (end.offset() > 0) {
      whole.add(gap(end.epoch(), end.offset(), end.epoch()));
    }
    long after = whole.getLast().next().epoch();
    whole.removeIf(batch -> batch.epoch() >= after);
    surviving = whole;
    survivingFrom = from;
    return Math.max(from, after);
  }

  void growTo(long end) {
    if (end > next && !isClosed) {
      next = end;
      inbox.wake();
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      inbox.wake();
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

  @Override
  public Batch read(long epoch) {
    if (epoch < survivingFrom) {
      return gap(epoch, 0, Math.min(next, survivingFrom) - 1);
    }
    List<Batch> saved = Batches.of(epoch, surviving);
    return saved.isEmpty() ? gap(epoch, 0, next - 1) : Batches.join(epoch, saved);
  }

  @Override
  public List<DelayedEvent> delayedAfter(long epoch) {
    return surviving.stream()
        .filter(batch -> batch.epoch() > epoch && batch.epoch() >= survivingFrom)
        .flatMap(batch -> batch.delayed().stream())
        .toList();
  }

  @Override
  public Optional<byte[]> checkpoint() {
    return Optional.empty();
  }

  /** A successor needs none, since it makes the same of the gap. */
  @Override
  public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
    inbox.execute(whenSaved);
  }

  @Override
  public void releaseBefore(long epoch) {}
}

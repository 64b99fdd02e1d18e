package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.formats.BatchLimits;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.SavedEpochs;

/** What a {@link StandIn}'s monitor reads: one gap, which grows. It is kept nowhere. */
final class GapJournal implements SavedEpochs {
  private final long first;
  private final Inbox inbox;
  private volatile long next;
  private volatile boolean isClosed;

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
    return gap(epoch, 0, next - 1);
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

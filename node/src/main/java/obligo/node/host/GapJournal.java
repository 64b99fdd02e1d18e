package obligo.node.host;

import java.util.List;
import java.util.Optional;
import obligo.model.Batch;
import obligo.model.SavedEpochs;

/** What a {@link StandIn}'s monitor reads: one gap, which grows. It is kept nowhere. */
final class GapJournal implements SavedEpochs {
  private final long first;
  private final Inbox inbox;
  private volatile long next;

  GapJournal(long firstEpoch, Inbox inbox) {
    first = firstEpoch;
    next = firstEpoch;
    this.inbox = inbox;
  }

  static Batch gap(long from, int offset, long through) {
    return new Batch(from, offset, List.of(), Batch.End.GAP, through, false, false);
  }

  void growTo(long end) {
    if (end > next) {
      next = end;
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
    return false;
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

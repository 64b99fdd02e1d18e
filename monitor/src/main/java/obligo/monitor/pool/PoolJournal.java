package obligo.monitor.pool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.SavedEpochs;

/**
 * What the members have fed a pool lately, as if it were one node's journal. An epoch is whole when
 * every member has fed it, and a gap if it is one at any of them. For a count, that is exactly what
 * the group means.
 */
final class PoolJournal implements SavedEpochs {
  private final List<Deque<Batch>> waiting = new ArrayList<>();
  private final long[] fedUpTo;
  private final TreeMap<Long, Batch> whole = new TreeMap<>();
  private long first;
  private long next;

  PoolJournal(int members, long start) {
    fedUpTo = new long[members];
    for (int member = 0; member < members; member++) {
      waiting.add(new ArrayDeque<>());
      fedUpTo[member] = start;
    }
    first = start;
    next = start;
  }

  /** Takes a member's next epoch, and the empty ones that follow it. */
  void feed(int member, List<Event> events, boolean gap, long following) {
    long epoch = fedUpTo[member];
    fedUpTo[member] += following + 1;
    waiting.get(member).add(batch(epoch, events, gap, epoch + following));
    while (waiting.stream().noneMatch(Deque::isEmpty)) {
      join();
    }
  }

  /** How many batches the member that is furthest ahead has waiting for the others. */
  int backlog() {
    return waiting.stream().mapToInt(Deque::size).max().orElse(0);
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
    Batch batch = Objects.requireNonNull(whole.floorEntry(epoch)).getValue();
    return batch.epoch() == epoch
        ? batch
        : batch(epoch, List.of(), batch.end() == Batch.End.GAP, batch.through());
  }

  @Override
  public Optional<byte[]> checkpoint() {
    return Optional.empty();
  }

  @Override
  public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

  @Override
  public void releaseBefore(long epoch) {
    first = Math.max(first, epoch);
    while (!whole.isEmpty() && whole.firstEntry().getValue().through() < first) {
      whole.pollFirstEntry();
    }
  }

  private void join() {
    List<Event> events = new ArrayList<>();
    boolean gap = false;
    long through = Long.MAX_VALUE;
    for (Deque<Batch> batches : waiting) {
      Batch head = batches.element();
      events.addAll(head.epoch() == next ? head.events() : List.of());
      gap |= head.end() == Batch.End.GAP;
      through = Math.min(through, head.through());
    }
    whole.put(next, batch(next, events, gap, through));
    next = through + 1;
    waiting.forEach(batches -> batches.removeIf(batch -> batch.through() < next));
  }

  private static Batch batch(long epoch, List<Event> events, boolean gap, long through) {
    return new Batch(epoch, 0, events, gap ? Batch.End.GAP : Batch.End.SEAL, through, false, false);
  }
}

package obligo.storage.journal;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import obligo.storage.SourceJournal.Extent;
import obligo.storage.disk.Pieces;

/** Where in the log a source's posts lie, for as long as a new leader would need them. */
final class PostIndex {
  private static final int MOST_ENTRIES_IN_RUN = 1024;
  private static final int MOST_BYTES_IN_RUN = 512 << 10;

  /**
   * Neighbouring posts, with whatever lies between them.
   *
   * @param openEpoch the journal's first open epoch when the first of them was saved
   */
  private record Run(Pieces.Span span, Extent extent, long bytes, long openEpoch) {
    Run followedBy(Run next) {
      return new Run(
          new Pieces.Span(next.span.term(), span.first(), next.span.last()),
          new Extent(
              Math.min(extent.fromEpoch(), next.extent.fromEpoch()),
              Math.max(extent.throughEpoch(), next.extent.throughEpoch()),
              next.extent.stamp()),
          bytes + next.bytes,
          openEpoch);
    }
  }

  private final Deque<Run> runs = new ArrayDeque<>(0);
  private long lastSealed = Long.MAX_VALUE;

  synchronized void add(Pieces.Span span, Extent extent, int bytes, long openEpoch) {
    var run = new Run(span, extent, bytes, openEpoch);
    Run last = runs.peekLast();
    boolean joins =
        last != null
            && last.bytes + bytes <= MOST_BYTES_IN_RUN
            && span.last() - last.span.first() < MOST_ENTRIES_IN_RUN;
    runs.add(joins ? runs.removeLast().followedBy(run) : run);
  }

  /** The source has ended the epochs before this one, and needs no stamp before that one. */
  synchronized void dropBefore(long epoch, long stamp) {
    lastSealed = epoch - 1;
    while (!runs.isEmpty()
        && runs.getFirst().extent.throughEpoch() < epoch
        && runs.getFirst().extent.stamp() < stamp) {
      runs.removeFirst();
    }
  }

  /**
   * The batches that end before this epoch lie before the last seal, and every post that is needed.
   */
  synchronized long trimLimit() {
    return runs.isEmpty() ? lastSealed : Math.min(lastSealed, runs.getFirst().openEpoch);
  }

  synchronized List<Pieces.Span> spans(Predicate<Extent> wanted) {
    return runs.stream().filter(run -> wanted.test(run.extent)).map(Run::span).toList();
  }
}

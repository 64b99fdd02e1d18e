package obligo.engine.settler;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Batch;

/**
 * The newest epochs of a journal, as consecutive {@link Segment}s. Only the last grows. The oldest
 * goes when the index is too large or too long.
 */
final class KeyIndex {
  /** A segment has room for no more rows, unless one epoch needs it. */
  static final int MOST_ROWS = 1 << 18;

  /** A segment is at most this part of the index, so that little goes at a time. */
  private static final int PARTS = 8;

  /** A new segment has room for at least so many epochs like its first. */
  private static final int LEAST_EPOCHS = 16;

  private final List<Segment> segments = new ArrayList<>();
  private long mostReads;
  private long mostBytes;
  private long next;
  private long floor;

  /** These two leave out the last segment. */
  private long bytes;

  private long reads;

  /** An empty index, whose first epoch will be {@code next}. */
  KeyIndex(long next, long mostBytes, long mostReads) {
    this.next = next;
    this.mostBytes = mostBytes;
    this.mostReads = mostReads;
  }

  /** The first epoch that it holds, or the next to be added if it holds none. */
  long first() {
    return segments.isEmpty() ? next : Math.max(floor, segments.getFirst().from());
  }

  /** From now on it denies holding any epoch before this one. */
  void hideBefore(long epoch) {
    floor = epoch;
  }

  void resize(long bytesAtMost, long readsAtMost) {
    mostBytes = bytesAtMost;
    mostReads = readsAtMost;
  }

  long bytes() {
    return bytes + (segments.isEmpty() ? 0 : segments.getLast().bytes());
  }

  private long reads() {
    return reads + (segments.isEmpty() ? 0 : segments.getLast().reads());
  }

  /** Files the next epochs, and returns their segment. It may have been dropped already. */
  Segment add(Batch epochs, Filer filer) {
    Segment segment = filer.file(epochs, this::makeRoom);
    trim();
    return segment;
  }

  /** The segment for the next epoch, which has up to so many rows. */
  private Segment makeRoom(int rows) {
    Segment last = segments.isEmpty() ? null : segments.getLast();
    boolean hasRoom = last != null && last.hasRoomFor(rows);
    if (last != null
        && hasRoom
        && last.bytes() < mostBytes / PARTS
        && last.reads() < mostReads / PARTS) {
      return last;
    }
    long usual = last == null ? 0 : last.size() + last.size() / (hasRoom ? 8 : 1);
    long most = Math.min(MOST_ROWS, mostBytes / PARTS / Segment.ROW_BYTES / 2);
    long capacity = Math.min(most, Math.max(usual, (long) LEAST_EPOCHS * rows));
    bytes = bytes();
    reads = reads();
    segments.add(new Segment(next, (int) Math.max(rows, capacity)));
    return segments.getLast();
  }

  /** Notes what the last segment has been given, and drops old ones to make up for it. */
  private void trim() {
    next = segments.isEmpty() ? next : segments.getLast().to() + 1;
    while (!segments.isEmpty()
        && (bytes() > mostBytes || reads() - segments.getFirst().reads() >= mostReads)) {
      Segment oldest = segments.removeFirst();
      bytes -= segments.isEmpty() ? 0 : oldest.bytes();
      reads -= segments.isEmpty() ? 0 : oldest.reads();
    }
  }

  /** Whether the epochs from this one on would be likely to stay, if they were put in front. */
  boolean hasRoomFrom(long epoch) {
    return epoch >= floor && bytes() < mostBytes / 2 && reads() + (first() - epoch) <= mostReads;
  }

  /** An index for earlier epochs, with the room that this one has left. */
  KeyIndex emptyFrom(long epoch) {
    return new KeyIndex(epoch, mostBytes - bytes(), mostReads);
  }

  /** Takes over the segments of an index that ends just before this one begins. */
  void prepend(KeyIndex earlier) {
    if (earlier.next != first()) {
      throw new IllegalArgumentException("epoch " + earlier.next + " is not " + first());
    }
    segments.addAll(0, earlier.segments);
    List<Segment> full = segments.subList(0, Math.max(0, segments.size() - 1));
    bytes = full.stream().mapToLong(Segment::bytes).sum();
    reads = full.stream().mapToLong(Segment::reads).sum();
    trim();
  }

  /** The segment that holds an epoch. It is an error if none does. */
  Segment segmentOf(long epoch) {
    int most = segments.size() - 1;
    int least = segments.get(most).from() <= epoch ? most : 0;
    while (least < most) {
      int middle = (least + most) >>> 1;
      if (segments.get(middle).to() < epoch) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    return segments.get(least);
  }
}

package obligo.engine.settler;

import java.util.ArrayList;
import java.util.List;
import obligo.engine.join.Run;

/**
 * The newest epochs of a journal, as consecutive {@link Run}s. Young runs are merged in pairs, so a
 * window lies in few of them. The oldest run goes when the index is too large or too long.
 */
final class KeyIndex {
  /** No merge makes a run of more rows, which bounds the work of one step. */
  private static final int MOST_ROWS = 1 << 17;

  /** No merge makes a run of more than this part of the index, so that little goes at a time. */
  private static final int PARTS = 8;

  private final List<Run> runs = new ArrayList<>();
  private long mostBytes;
  private final long mostReads;
  private long next;
  private long bytes;
  private long reads;

  /** An empty index, whose first run will begin at {@code next}. */
  KeyIndex(long next, long mostBytes, long mostReads) {
    this.next = next;
    this.mostBytes = mostBytes;
    this.mostReads = mostReads;
  }

  /** The first epoch that it holds, or the next to be added if it holds none. */
  long first() {
    return runs.isEmpty() ? next : runs.getFirst().span().from();
  }

  void resize(long most) {
    mostBytes = most;
  }

  long bytes() {
    return bytes;
  }

  /** Adds the next epochs, and returns how many rows it moved. */
  int add(Run run) {
    if (run.span().from() != next) {
      throw new IllegalArgumentException(run.span() + " does not begin at " + next);
    }
    append(run);
    int moved = 0;
    while (runs.size() > 1 && shouldMerge(runs.get(runs.size() - 2), runs.getLast())) {
      Run later = remove(runs.size() - 1);
      append(Run.merge(remove(runs.size() - 1), later));
      moved += runs.getLast().size();
    }
    trim();
    return moved;
  }

  /** Whether the epochs from this one on would be likely to stay, if they were put in front. */
  boolean hasRoomFrom(long epoch) {
    return bytes < mostBytes / 2 && reads + (first() - epoch) <= mostReads;
  }

  /** An index for earlier epochs, with the room that this one has left. */
  KeyIndex emptyFrom(long epoch) {
    return new KeyIndex(epoch, mostBytes - bytes, mostReads);
  }

  /** Takes over the runs of an index that ends just before this one begins. */
  void prepend(KeyIndex earlier) {
    if (earlier.next != first()) {
      throw new IllegalArgumentException("epoch " + earlier.next + " is not " + first());
    }
    runs.addAll(0, earlier.runs);
    bytes += earlier.bytes;
    reads += earlier.reads;
    trim();
  }

  /** The run that holds an epoch. It is an error if none does. */
  Run runOf(long epoch) {
    int least = 0;
    int most = runs.size();
    while (least < most) {
      int middle = (least + most) >>> 1;
      if (runs.get(middle).span().to() < epoch) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    return runs.get(least);
  }

  private boolean shouldMerge(Run earlier, Run later) {
    return earlier.span().reads() <= later.span().reads()
        && earlier.size() + later.size() <= MOST_ROWS
        && earlier.bytes() + later.bytes() <= mostBytes / PARTS
        && earlier.span().reads() + later.span().reads() <= mostReads / PARTS;
  }

  private void append(Run run) {
    runs.add(run);
    bytes += run.bytes();
    reads += run.span().reads();
    next = run.span().to() + 1;
  }

  private Run remove(int place) {
    Run run = runs.remove(place);
    bytes -= run.bytes();
    reads -= run.span().reads();
    return run;
  }

  private void trim() {
    while (!runs.isEmpty()
        && (bytes > mostBytes || reads - runs.getFirst().span().reads() >= mostReads)) {
      var _ = remove(0);
    }
  }
}

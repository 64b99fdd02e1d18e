package obligo.verdicts.pending;

import static obligo.model.Epochs.FOREVER;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * The epochs that were declared without their rules that have no deadline. Those instances are only
 * in the journal, and take no room in the pending set however many they are. They are declared
 * later, oldest first.
 *
 * <pre>
 * postponed = rest-from count (epochs-skipped length)...
 * </pre>
 */
public final class PostponedEpochs {
  /** From the first epoch of each run to the one after its last. */
  private final NavigableMap<Long, Long> runs = new TreeMap<>();

  private int restFrom;

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  public int runs() {
    return runs.size();
  }

  /** {@code FOREVER} if there is none. */
  public long first() {
    return runs.isEmpty() ? FOREVER : runs.firstKey();
  }

  /** The event with which the rest of the first epoch begins, if that is declared in slices. */
  public int restFrom() {
    return restFrom;
  }

  long endOfFirstRun() {
    return runs.firstEntry().getValue();
  }

  boolean contains(long epoch) {
    Map.Entry<Long, Long> run = runs.floorEntry(epoch);
    return run != null && epoch < run.getValue();
  }

  /** Adds the epochs from one up to another, which is left out. None that it has may be later. */
  void add(long from, long end) {
    if (from < end) {
      boolean joinsTheLast = !runs.isEmpty() && runs.lastEntry().getValue() >= from;
      runs.put(joinsTheLast ? runs.lastKey() : from, end);
    }
  }

  /** Whether this begins where the last one ended, gets further, and stays within one run. */
  boolean mayFollow(Selection.Resumed resumed) {
    if (isEmpty() || resumed.epoch() != first()) {
      return false;
    }
    return resumed.next() == first()
        ? resumed.restFrom() > restFrom
        : resumed.restFrom() == 0 && resumed.next() > first() && resumed.next() <= endOfFirstRun();
  }

  void follow(Selection.Resumed resumed) {
    long end = runs.pollFirstEntry().getValue();
    if (resumed.next() < end) {
      runs.put(resumed.next(), end);
    }
    restFrom = resumed.restFrom();
  }

  void write(ByteWriter out) {
    out.writeVarint(restFrom);
    out.writeVarint(runs.size());
    long end = 0;
    for (Map.Entry<Long, Long> run : runs.entrySet()) {
      out.writeVarint(run.getKey() - end);
      end = run.getValue();
      out.writeVarint(end - run.getKey());
    }
  }

  /** Reads epochs before {@code next} into one that is still empty. */
  void read(ByteReader in, long next) {
    restFrom = (int) in.readAtMost(Integer.MAX_VALUE);
    long end = 0;
    for (int left = in.readCount(); left > 0; left--) {
      long from = end + in.readAtMost(next - end);
      end = from + in.readAtMost(next - from);
      add(from, end);
    }
  }
}

package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.model.Prefetch;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.DigestTable;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Template;

/**
 * The watches for events still to come, by the first bits of their keys. Fingerprints differ in
 * length, so there is a table for each of a few lengths. A watch's tag lets a search pass it over
 * without reading it.
 *
 * <pre>
 * tag = indexes:25 key-bits:7        a bit for each index that it reads, which some may share
 * </pre>
 */
final class WatchTable {
  private static final int[] LENGTHS = {1, 6, 12, 18, 24};
  private static final int LENGTH_BITS = 7;
  private static final int ANY_INDEX = -1 << LENGTH_BITS;

  private final List<DigestTable<Watch>> byLength = new ArrayList<>();

  // The watches that the events of one bunch may match, each with its event.
  private final List<Watch> candidates = new ArrayList<>();
  private final IntArrayList candidateEntries = new IntArrayList();

  /** How many more events of this epoch may be offered to watches that test them. */
  private long testsLeft;

  WatchTable() {
    for (int length : LENGTHS) {
      byLength.add(new DigestTable<>(length));
    }
  }

  /**
   * Begins an epoch. Testing must not make the node late, so a watch that needs more than this is
   * given back to its owner. When it is asked again, it catches up in its turn.
   */
  void allowTests(long tests) {
    testsLeft = tests;
  }

  void add(Watch watch) {
    int tag = watch.asked.keyBits();
    Template template = watch.asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      tag |= bitOf(template.selector(slot).index());
    }
    int length = LENGTHS.length - 1;
    while (LENGTHS[length] > watch.asked.keyBits()) {
      length--;
    }
    watch.table = byLength.get(length);
    watch.handle = watch.table.add(watch.asked.keyHigh(), tag, watch);
  }

  /**
   * Offers a history's entries, from this one on, to the watches that may have their keys. Returns
   * how many offers it made.
   */
  int offer(History history, int from) {
    int offers = 0;
    for (int first = from; first - history.end() < 0; first += Prefetch.BUNCH) {
      int end = first + Math.min(Prefetch.BUNCH, history.end() - first);
      for (DigestTable<Watch> table : byLength) {
        if (table.size() > 0) {
          offers += offer(table, history, first, end);
        }
      }
    }
    return offers + offerCandidates(history);
  }

  int offer(States.Key key, long epoch) {
    int offers = 0;
    for (DigestTable<Watch> table : byLength) {
      for (int at = table.first(key.high); at != DigestTable.NONE; at = table.next(at)) {
        if (mayWant(table, at, key.high, ANY_INDEX)) {
          table.item(at).offer(key, epoch);
          offers++;
        }
      }
    }
    return offers;
  }

  private int offer(DigestTable<Watch> table, History history, int first, int end) {
    long read = 0;
    for (int entry = first; entry != end; entry++) {
      read += table.prefetch(history.high(entry));
    }
    Prefetch.keep(read);
    int index = bitOf(history.index());
    int offers = 0;
    for (int entry = first; entry != end; entry++) {
      long high = history.high(entry);
      for (int at = table.first(high); at != DigestTable.NONE; at = table.next(at)) {
        if (mayWant(table, at, high, index)) {
          candidates.add(table.item(at));
          candidateEntries.add(entry);
        }
      }
      offers += candidates.size() >= Prefetch.BUNCH ? offerCandidates(history) : 0;
    }
    return offers;
  }

  private int offerCandidates(History history) {
    int offers = candidates.size();
    long read = 0;
    for (int i = 0; i < offers; i++) {
      read += candidates.get(i).asked.prefetch();
    }
    Prefetch.keep(read);
    for (int i = 0; i < offers; i++) {
      Watch watch = candidates.get(i);
      if (watch.testsEvents && --testsLeft < 0) {
        watch.asked.setStatus(Status.TOO_LARGE);
      } else {
        watch.offer(history, candidateEntries.getInt(i));
      }
    }
    candidates.clear();
    candidateEntries.clear();
    return offers;
  }

  private static boolean mayWant(DigestTable<Watch> table, int handle, long high, int indexes) {
    int tag = table.tag(handle);
    return (tag & indexes) != 0 && table.fits(handle, high, tag & ~ANY_INDEX);
  }

  private static int bitOf(Index index) {
    return 1 << (LENGTH_BITS + index.id() % (Integer.SIZE - LENGTH_BITS));
  }
}

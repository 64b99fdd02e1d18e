package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.monitor.obligation.IncomingObligation;

/** The obligations that wait at a rendezvous for keys still to come, by their keys. */
final class WaitingObligations {
  private static final int LEAST_GROWTH = 64;

  /** One that ends within so many epochs is left alone until then, even if it is over before. */
  private static final long SOON_EPOCHS = 128;

  /** An entry's tag is the slot of its selector, and its word the last epoch that it asks about. */
  private FingerprintTable byKey = new FingerprintTable(1, 0);

  private List<RoutedObligation> obligations = new ArrayList<>();
  private int sweepAt = LEAST_GROWTH;
  private int firstSelectors;

  void add(RoutedObligation routed, int slot) {
    IncomingObligation asked = routed.asked;
    long last = asked.last(asked.template().selector(slot));
    byKey.setWord(byKey.add(asked.keyHigh(), asked.keyBits(), slot), 0, last);
    obligations.add(routed);
    firstSelectors += slot == 0 ? 1 : 0;
  }

  /** Replaces the contents of a list with the places of those that may have a key. */
  void find(long digest, int bits, IntArrayList found) {
    byKey.find(digest, bits, found);
  }

  long prefetch(long digest) {
    return byKey.prefetch(digest);
  }

  RoutedObligation get(int place) {
    return obligations.get(place);
  }

  int slot(int place) {
    return byKey.tag(place);
  }

  long last(int place) {
    return byKey.word(place, 0);
  }

  /** Whether an epoch is in the window of its selector. */
  boolean wants(int place, long epoch) {
    IncomingObligation asked = get(place).asked;
    return epoch == PastFeed.ANY_EPOCH
        || (epoch >= asked.first(asked.template().selector(slot(place))) && epoch <= last(place));
  }

  int size() {
    return obligations.size();
  }

  /** One with several selectors waits in several places, and counts only in its first. */
  int obligations() {
    return firstSelectors;
  }

  /** What it takes of the heap, without the obligations. */
  long bytes() {
    return byKey.bytes() + (long) Integer.BYTES * sweepAt;
  }

  boolean hasGrown() {
    return obligations.size() >= sweepAt;
  }

  /**
   * Drops those that no key can match any more. Most are judged by their epochs alone, since
   * looking at an obligation misses the cache.
   *
   * @param slowest the first epoch that some feed has yet to send
   * @param fastest the first that none has sent
   */
  void sweep(long slowest, long fastest) {
    var kept = new FingerprintTable(1, obligations.size());
    List<RoutedObligation> open = new ArrayList<>(obligations.size());
    firstSelectors = 0;
    for (int place = 0; place < obligations.size(); place++) {
      long last = last(place);
      boolean endsSoon = last >= fastest && last - fastest <= SOON_EPOCHS;
      if (endsSoon || (last >= slowest && !get(place).asked.isOver())) {
        kept.setWord(kept.add(byKey.digest(place), byKey.bits(place), slot(place)), 0, last);
        open.add(get(place));
        firstSelectors += slot(place) == 0 ? 1 : 0;
      }
    }
    byKey = kept;
    obligations = open;
    sweepAt = 2 * open.size() + LEAST_GROWTH;
  }
}

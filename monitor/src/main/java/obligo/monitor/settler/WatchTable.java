package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import obligo.model.Prefetch;
import obligo.monitor.plan.KeyIndex;
import org.jspecify.annotations.Nullable;

/**
 * Watches by the leading bits of their key's hash, so that one lookup finds whole keys and
 * fingerprints of every length.
 *
 * <p>The chains are numbers and not references. So a lookup that finds nothing touches no watch,
 * and the collector has no old table to search for young objects, a card for each.
 */
final class WatchTable {
  // A place has a row: the leading half of its watch's hash, which of those bits are known, the
  // indexes that it uses, and its neighbours in the chain. Place 0 is empty, and ends a chain.
  private static final int HASH = 0;
  private static final int KNOWN = 1;
  private static final int INDEXES = 2;
  private static final int NEXT = 3;
  private static final int PREVIOUS = 4;
  private static final int ROW = 5;

  private @Nullable Watch[] watches = new Watch[2];
  private int[] rows = new int[ROW * watches.length];
  private final IntArrayList vacated = new IntArrayList();
  private int size;

  /**
   * The first place in each bucket. An extra one at the end is for those with fewer bits than a
   * bucket's number has, of which there are none unless the owner was told to.
   */
  private int[] heads = new int[16 + 1];

  boolean isEmpty() {
    return size == 0;
  }

  void add(Watch watch) {
    if (++size > heads.length / 2) {
      rehash();
    }
    int place = vacated.isEmpty() ? size : vacated.popInt();
    if (place == watches.length) {
      watches = Arrays.copyOf(watches, place + place / 2);
      rows = Arrays.copyOf(rows, ROW * watches.length);
    }
    watch.place = place;
    watches[place] = watch;
    int unknown = Math.max(0, Integer.SIZE - watch.asked.fingerprintBits());
    rows[ROW * place + HASH] = leadingHalf(watch.keyHash);
    rows[ROW * place + KNOWN] = -1 << unknown;
    rows[ROW * place + INDEXES] = watch.asked.question().indexes();
    link(place);
  }

  /** {@linkplain Prefetch Fetches} what adding or removing a bunch of these will touch. */
  void prefetch(List<? extends Watch> coming, int from) {
    int[] places = new int[Math.min(Prefetch.BUNCH, coming.size() - from)];
    long sum = 0;
    for (int i = 0; i < places.length; i++) {
      Watch watch = coming.get(from + i);
      places[i] = heads[bucket(leadingHalf(watch.keyHash))];
      sum += rows[ROW * watch.place + NEXT] + (watches[watch.place] == null ? 0 : 1);
    }
    for (int place : places) {
      sum += rows[ROW * place + PREVIOUS];
    }
    Prefetch.keep(sum);
  }

  void remove(Watch watch) {
    int place = watch.place;
    int next = rows[ROW * place + NEXT];
    int previous = rows[ROW * place + PREVIOUS];
    if (previous == 0) {
      heads[bucketOf(place)] = next;
    } else {
      rows[ROW * previous + NEXT] = next;
    }
    rows[ROW * next + PREVIOUS] = previous;
    watches[place] = null;
    vacated.add(place);
    size--;
  }

  /**
   * Of so many rows of the lookups, drops those that would find nothing, and {@linkplain Prefetch
   * fetches} for the others. Returns how many are left.
   */
  int dropFruitless(Lookups lookups, int[] wanted, int count) {
    if (heads[heads.length - 1] != 0) {
      return count;
    }
    int[] places = new int[count];
    for (int i = 0; i < count; i++) {
      places[i] = heads[bucket(leadingHalf(lookups.hash(wanted[i])))];
    }
    long sum = 0;
    for (int place : places) {
      sum += rows[ROW * place + NEXT];
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = wanted[i];
      places[kept] = seek(places[i], lookups.hash(row), KeyIndex.bit(lookups.index(row)));
      wanted[kept] = row;
      kept += Math.min(places[kept], 1);
    }
    for (int i = 0; i < kept; i++) {
      Watch watch = watchAt(places[i]);
      sum += watch.keyHash + watch.place + rows[ROW * rows[ROW * places[i] + NEXT] + HASH];
    }
    for (int i = 0; i < kept; i++) {
      Watch watch = watchAt(places[i]);
      sum += watch.lane + watch.trigger.words().length;
    }
    for (int i = 0; i < kept; i++) {
      sum += lookups.event(wanted[i]).words().length;
    }
    Prefetch.keep(sum);
    return kept;
  }

  /** Adds to {@code found} the watches whose key may have this hash. */
  void find(long hash, List<Watch> found) {
    collect(heads[bucket(leadingHalf(hash))], hash, found);
    collect(heads[heads.length - 1], hash, found);
  }

  private void collect(int head, long hash, List<Watch> found) {
    for (int place = seek(head, hash, -1);
        place != 0;
        place = seek(rows[ROW * place + NEXT], hash, -1)) {
      if (watchAt(place).mayHaveKey(hash)) {
        found.add(watchAt(place));
      }
    }
  }

  /** The first place, along the chain from this one, that may have the hash and use an index. */
  private int seek(int from, long hash, int indexes) {
    int place = from;
    while (place != 0
        && (((rows[ROW * place + HASH] ^ leadingHalf(hash)) & rows[ROW * place + KNOWN]) != 0
            || (rows[ROW * place + INDEXES] & indexes) == 0)) {
      place = rows[ROW * place + NEXT];
    }
    return place;
  }

  private void link(int place) {
    int bucket = bucketOf(place);
    rows[ROW * place + NEXT] = heads[bucket];
    rows[ROW * place + PREVIOUS] = 0;
    rows[ROW * heads[bucket] + PREVIOUS] = place;
    heads[bucket] = place;
  }

  private void rehash() {
    heads = new int[2 * heads.length - 1];
    for (int place = 1; place < watches.length; place++) {
      if (watches[place] != null) {
        link(place);
      }
    }
  }

  private Watch watchAt(int place) {
    return Objects.requireNonNull(watches[place]);
  }

  private int bucketOf(int place) {
    boolean tooShort = bucket(~rows[ROW * place + KNOWN]) != 0;
    return tooShort ? heads.length - 1 : bucket(rows[ROW * place + HASH]);
  }

  private int bucket(int hash) {
    return hash >>> (Integer.numberOfLeadingZeros(heads.length) + 1);
  }

  private static int leadingHalf(long hash) {
    return (int) (hash >>> Integer.SIZE);
  }
}

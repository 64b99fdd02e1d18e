package obligo.monitor.settler;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.plan.KeyIndex;
import org.jspecify.annotations.Nullable;

/**
 * Watches by the leading bits of their key's hash, so that one lookup finds whole keys and
 * fingerprints of every length.
 */
final class WatchTable {
  /** An event, and the hash of its key in one index. */
  record Lookup(Event event, KeyIndex index, long hash) {}

  private @Nullable Watch[] buckets = new Watch[16];

  /**
   * Those with fewer bits than a bucket's number has. There are none unless the owner was told to.
   */
  private @Nullable Watch tooShort;

  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  void add(Watch watch) {
    if (++size > buckets.length / 2) {
      grow();
    }
    link(watch);
  }

  void remove(Watch watch) {
    if (watch.previousInBucket == null) {
      setHead(watch, watch.nextInBucket);
    } else {
      watch.previousInBucket.nextInBucket = watch.nextInBucket;
    }
    if (watch.nextInBucket != null) {
      watch.nextInBucket.previousInBucket = watch.previousInBucket;
    }
    watch.nextInBucket = null;
    watch.previousInBucket = null;
    size--;
  }

  /**
   * Drops the lookups that would find nothing. Watches are seldom in a cache, and in a loop as
   * short as this the processor waits for many at once.
   */
  void dropFruitless(List<Lookup> lookups) {
    if (tooShort == null) {
      lookups.removeIf(lookup -> !holds(buckets[bucket(lookup.hash)], lookup.hash));
    }
  }

  private static boolean holds(@Nullable Watch head, long hash) {
    Watch watch = head;
    while (watch != null && !watch.mayHaveKey(hash)) {
      watch = watch.nextInBucket;
    }
    return watch != null;
  }

  /** Adds to {@code found} the watches whose key may have this hash. */
  void find(long hash, List<Watch> found) {
    collect(buckets[bucket(hash)], hash, found);
    collect(tooShort, hash, found);
  }

  private static void collect(@Nullable Watch head, long hash, List<Watch> found) {
    for (Watch watch = head; watch != null; watch = watch.nextInBucket) {
      if (watch.mayHaveKey(hash)) {
        found.add(watch);
      }
    }
  }

  private void link(Watch watch) {
    Watch head = isTooShort(watch) ? tooShort : buckets[bucket(watch.keyHash)];
    watch.previousInBucket = null;
    watch.nextInBucket = head;
    if (head != null) {
      head.previousInBucket = watch;
    }
    setHead(watch, watch);
  }

  private void setHead(Watch member, @Nullable Watch head) {
    if (isTooShort(member)) {
      tooShort = head;
    } else {
      buckets[bucket(member.keyHash)] = head;
    }
  }

  private void grow() {
    List<Watch> all = new ArrayList<>(size);
    for (Watch head : buckets) {
      for (Watch watch = head; watch != null; watch = watch.nextInBucket) {
        all.add(watch);
      }
    }
    buckets = new Watch[2 * buckets.length];
    all.forEach(this::link);
  }

  private boolean isTooShort(Watch watch) {
    return watch.asked.fingerprintBits() < bucketBits();
  }

  private int bucket(long hash) {
    return (int) (hash >>> (Long.SIZE - bucketBits()));
  }

  private int bucketBits() {
    return Integer.numberOfTrailingZeros(buckets.length);
  }
}

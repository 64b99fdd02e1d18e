package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A hash table on the first 32 bits of digests, which may repeat. It is made for items that come
 * and go by the million. A search reads numbers only, until one fits. An item is removed by its
 * <b>handle</b>, with no search. And items are stored in ascending places, which spares the
 * collector the scattered writes of an ordinary table.
 *
 * <pre>
 * entry = digest's-first-half  tag  next-handle
 * </pre>
 */
public final class DigestTable<T> {
  /** No item has this handle. */
  public static final int NONE = 0;

  private static final int ENTRY = 3;
  private static final int TAG = 1;
  private static final int NEXT = 2;
  private static final int LEAST_CAPACITY = 8;
  private static final int MOST_BUCKET_BITS = 30;

  /** The tag of an item that has been removed. Its entry may still be in a chain. */
  private static final int REMOVED = 0;

  /** In place of the next handle, for an entry that is in no chain. */
  private static final int FREE = -1;

  private final int mostBucketBits;
  private int[] buckets = {};
  private int[] entries = {};
  private @Nullable Object[] items = {};
  private int bucketBits;
  private int size;
  private int lastAdded;
  private int addsUntilRebuild;

  public DigestTable() {
    this(MOST_BUCKET_BITS);
  }

  /** Only so many of a digest's first bits, from 1 to 30, choose its chain. */
  public DigestTable(int mostBucketBits) {
    this.mostBucketBits = mostBucketBits;
    rebuild();
  }

  public int size() {
    return size;
  }

  /** Returns the item's handle. */
  public int add(long digest, T item) {
    return add(digest, 1, item);
  }

  /** The same with a tag, which is any number but 0 and is the caller's to use. */
  public int add(long digest, int tag, T item) {
    if (addsUntilRebuild == 0) {
      rebuild();
    }
    addsUntilRebuild--;
    do {
      lastAdded++;
    } while (entries[ENTRY * lastAdded + NEXT] != FREE);
    entries[ENTRY * lastAdded] = firstHalf(digest);
    entries[ENTRY * lastAdded + TAG] = tag;
    items[lastAdded] = item;
    link(lastAdded);
    size++;
    return lastAdded;
  }

  public void remove(int handle) {
    entries[ENTRY * handle + TAG] = REMOVED;
    items[handle] = null;
    size--;
  }

  /** The first handle in a digest's chain. Items may be removed during a walk, but none added. */
  public int first(long digest) {
    return follow(buckets, bucketOf(firstHalf(digest)));
  }

  public int next(int handle) {
    return follow(entries, ENTRY * handle + NEXT);
  }

  /** Whether an item's digest agrees with this one in so many bits, of which 32 count at most. */
  public boolean fits(int handle, long digest, int bits) {
    return Integer.numberOfLeadingZeros(entries[ENTRY * handle] ^ firstHalf(digest))
        >= Math.min(bits, Integer.SIZE);
  }

  public int tag(int handle) {
    return entries[ENTRY * handle + TAG];
  }

  @SuppressWarnings("unchecked") // Only add stores any.
  public T item(int handle) {
    return (T) requireNonNull(items[handle]);
  }

  /** Some item that {@link #fits} and passes a test. */
  public @Nullable T find(long digest, int bits, Predicate<T> test) {
    int spread = Math.max(0, bucketBits - bits);
    int firstBucket = bucketOf(firstHalf(digest)) >>> spread << spread;
    for (int bucket = firstBucket; bucket < firstBucket + (1 << spread); bucket++) {
      for (int handle = follow(buckets, bucket); handle != NONE; handle = next(handle)) {
        if (fits(handle, digest, bits) && test.test(item(handle))) {
          return item(handle);
        }
      }
    }
    return null;
  }

  /** The visitor may remove items. */
  public void forEach(Consumer<T> visitor) {
    for (int handle = 1; handle < items.length; handle++) {
      if (items[handle] != null) {
        visitor.accept(item(handle));
      }
    }
  }

  /** Reads what a search will read first: see {@link obligo.model.Prefetch}. */
  public int prefetch(long digest) {
    return entries[ENTRY * buckets[bucketOf(firstHalf(digest))]];
  }

  /** Reads a link, and takes the removed entries that it leads to out of their chain. */
  private int follow(int[] links, int at) {
    int handle = links[at];
    while (handle != NONE && tag(handle) == REMOVED) {
      handle = entries[ENTRY * handle + NEXT];
      links[at] = handle;
    }
    return handle;
  }

  private void link(int handle) {
    int bucket = bucketOf(entries[ENTRY * handle]);
    entries[ENTRY * handle + NEXT] = buckets[bucket];
    buckets[bucket] = handle;
  }

  /** Frees the entries of removed items. The others keep their handles. */
  private void rebuild() {
    int end = items.length;
    while (end > 0 && items[end - 1] == null) {
      end--;
    }
    int capacity = HashCommon.nextPowerOfTwo(Math.max(end, 2 * size + LEAST_CAPACITY));
    if (capacity > items.length || capacity < items.length / 2) {
      items = Arrays.copyOf(items, capacity);
      entries = Arrays.copyOf(entries, ENTRY * capacity);
      bucketBits = Math.min(mostBucketBits, Integer.numberOfTrailingZeros(capacity) + 1);
      buckets = new int[1 << bucketBits];
    } else {
      Arrays.fill(buckets, NONE);
    }
    for (int handle = 1; handle < items.length; handle++) {
      if (items[handle] == null) {
        entries[ENTRY * handle + NEXT] = FREE;
      } else {
        link(handle);
      }
    }
    lastAdded = NONE;
    // A table that is too large fills only its first places, so that it can shrink later.
    addsUntilRebuild = Math.min(items.length - 1 - size, Math.max(3 * size, items.length / 8));
  }

  private int bucketOf(int firstHalf) {
    return firstHalf >>> (Integer.SIZE - bucketBits);
  }

  private static int firstHalf(long digest) {
    return (int) (digest >>> Integer.SIZE);
  }
}

package obligo.monitor.protocol;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import obligo.monitor.obligation.Obligation;
import org.jspecify.annotations.Nullable;

/**
 * The open obligations of one direction of a session, by id. Most end silently, when a watermark
 * passes them. Those are swept out whenever the table has grown by half, so none needs a timer.
 */
final class ObligationTable<T extends Obligation> {
  private static final int LEAST_GROWTH = 16;

  /** One that ends within so many epochs is left alone until then, even if it is over before. */
  private static final long SOON_EPOCHS = 128;

  private long[] ids = new long[0];
  private long[] lastEpochs = new long[0];
  private @Nullable T[] items = newArray();
  private int head;
  private int size;
  private int sweepAt = LEAST_GROWTH;

  /** Ids must ascend. */
  void add(long id, T obligation) {
    if (size == ids.length) {
      ids = Arrays.copyOf(ids, Math.max(LEAST_GROWTH, 2 * size));
      items = Arrays.copyOf(items, ids.length);
      lastEpochs = Arrays.copyOf(lastEpochs, ids.length);
    }
    ids[size] = id;
    lastEpochs[size] = obligation.last();
    items[size++] = obligation;
  }

  @Nullable T get(long id) {
    int at = placeOf(id);
    return at < 0 ? null : items[at];
  }

  /** Replaces an obligation, or with null removes it. */
  void put(long id, @Nullable T obligation) {
    int at = placeOf(id);
    if (at >= 0) {
      items[at] = obligation;
    }
  }

  /** Those that have ended but are not yet swept out count too. */
  int size() {
    return size - head;
  }

  boolean hasGrown() {
    return size >= sweepAt;
  }

  /** {@code watermark} is the highest that could end any. Most are passed over without a look. */
  void sweep(long watermark, Predicate<T> isGone) {
    int kept = 0;
    for (int at = head; at < size; at++) {
      T each = items[at];
      boolean endsSoon = lastEpochs[at] > watermark && lastEpochs[at] - watermark <= SOON_EPOCHS;
      if (each != null && (endsSoon || !isGone.test(each))) {
        ids[kept] = ids[at];
        lastEpochs[kept] = lastEpochs[at];
        items[kept++] = each;
      }
    }
    Arrays.fill(items, kept, size, null);
    head = 0;
    size = kept;
    sweepAt = kept + Math.max(LEAST_GROWTH, kept / 2);
    if (ids.length > 8 * sweepAt) {
      ids = Arrays.copyOf(ids, 2 * sweepAt);
      lastEpochs = Arrays.copyOf(lastEpochs, ids.length);
      items = Arrays.copyOf(items, ids.length);
    }
  }

  /**
   * The first epoch at which any obligation that counts is due, or any such epoch that is not after
   * {@code enough}. Those that are gone are removed on the way.
   */
  long earliestDue(long enough, Predicate<T> counts, Predicate<T> isGone) {
    long earliest = Long.MAX_VALUE;
    for (int at = head; at < size && earliest > enough; at++) {
      T each = items[at];
      if (each != null && !isGone.test(each)) {
        earliest = counts.test(each) ? Math.min(earliest, each.due()) : earliest;
      } else {
        items[at] = null;
        head += at == head ? 1 : 0;
      }
    }
    return earliest;
  }

  void forEach(Consumer<T> visitor) {
    for (int at = head; at < size; at++) {
      T each = items[at];
      if (each != null) {
        visitor.accept(each);
      }
    }
  }

  /** Recent ids have no holes between them, so most are found at the first look. */
  private int placeOf(long id) {
    if (head == size) {
      return -1;
    }
    int earliest = Math.clamp(size - 1 - (ids[size - 1] - id), head, size - 1);
    return ids[earliest] == id ? earliest : Arrays.binarySearch(ids, earliest, size, id);
  }

  @SuppressWarnings(
      "unchecked") // An array of the bound needs no cast, and so no look at an element.
  private static <T extends Obligation> T[] newArray() {
    return (T[]) new Obligation[0];
  }
}

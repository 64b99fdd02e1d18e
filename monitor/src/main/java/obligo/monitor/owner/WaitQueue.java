package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Epochs;
import obligo.monitor.obligation.ObligationSource;
import org.jspecify.annotations.Nullable;

/** Dependencies by the epoch that each waits for. One is in at most one queue. */
final class WaitQueue {
  /**
   * Those that wait for one of a few successive epochs, in no order. One that leaves only leaves a
   * hole, since to touch its neighbours would cost more than to scan past it.
   */
  static final class Bucket {
    private final WaitQueue queue;
    private final long number;
    private @Nullable Dependency[] waiting = new Dependency[LEAST_CAPACITY];
    private long[] dues = new long[LEAST_CAPACITY];
    private int end;
    private int size;

    private Bucket(WaitQueue queue, long number) {
      this.queue = queue;
      this.number = number;
    }

    private void add(Dependency dependency) {
      if (end == dues.length) {
        waiting = Arrays.copyOf(waiting, 2 * end);
        dues = Arrays.copyOf(dues, 2 * end);
      }
      dependency.bucket = this;
      dependency.position = end;
      waiting[end] = dependency;
      dues[end++] = dependency.due;
      size++;
    }

    private void remove(Dependency dependency) {
      waiting[dependency.position] = null;
      dues[dependency.position] = Dependency.NOT_AWAITED;
      dependency.bucket = null;
      if (--size == 0) {
        queue.byDue.remove(number);
        queue.recent[(int) number & (RECENT - 1)] = null;
      } else if (size < end / MOST_PLACES_EACH) {
        closeHoles();
      }
    }

    private void closeHoles() {
      @Nullable Dependency[] before = waiting;
      waiting = new Dependency[2 * size];
      dues = new long[2 * size];
      end = 0;
      size = 0;
      for (Dependency each : before) {
        if (each != null) {
          add(each);
        }
      }
    }
  }

  private static final int LEAST_CAPACITY = 4;
  private static final int MOST_PLACES_EACH = 32;
  private static final int RECENT = 8;
  private static final int EPOCHS_A_BUCKET = 8;

  /** Whose watermarks they wait for. Null for a queue of dependencies that are parked. */
  final @Nullable ObligationSource source;

  private final Long2ObjectSortedMap<Bucket> byDue = new Long2ObjectRBTreeMap<>();

  /** By the low bits of their numbers, the buckets that were used last. */
  private final @Nullable Bucket[] recent = new Bucket[RECENT];

  private int size;
  private long firstDue = Long.MAX_VALUE;

  WaitQueue(@Nullable ObligationSource source) {
    this.source = source;
  }

  /** The queue that a dependency is in. */
  static @Nullable WaitQueue of(Dependency dependency) {
    return dependency.bucket == null ? null : dependency.bucket.queue;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** None waits for an earlier epoch than this, which is {@code Long.MAX_VALUE} if none waits. */
  long firstDue() {
    return isEmpty() ? Long.MAX_VALUE : firstDue;
  }

  /** Has a dependency wait for an epoch, in place of whatever it waited for. */
  void add(Dependency dependency, long due) {
    firstDue = Math.min(firstDue(), due);
    dependency.due = due;
    Bucket bucket = dependency.bucket;
    if (bucket != null && bucket.number == numberOf(due) && bucket.queue.equals(this)) {
      bucket.dues[dependency.position] = due;
      return;
    }
    remove(dependency);
    bucketOf(numberOf(due)).add(dependency);
    size++;
  }

  static void remove(Dependency dependency) {
    Bucket bucket = dependency.bucket;
    if (bucket != null) {
      bucket.queue.size--;
      bucket.remove(dependency);
    }
  }

  /** Takes out up to so many that wait for no later epoch than this. */
  List<Dependency> poll(long epoch, long most) {
    List<Dependency> due = dueBy(epoch, most);
    due.forEach(WaitQueue::remove);
    return due;
  }

  void forEachDueBefore(long epoch, Consumer<Dependency> visitor) {
    if (firstDue() >= epoch) {
      return;
    }
    for (Bucket bucket : byDue.headMap(numberOf(epoch) + 1).values()) {
      for (int i = 0; i < bucket.end; i++) {
        if (bucket.dues[i] < epoch) {
          visitor.accept(requireNonNull(bucket.waiting[i]));
        }
      }
    }
  }

  /**
   * Finds up to so many that wait for no later epoch than this. Each must then be removed, or else
   * be added again.
   */
  List<Dependency> dueBy(long epoch, long most) {
    if (isEmpty() || epoch < firstDue) {
      return List.of();
    }
    List<Dependency> due = new ArrayList<>();
    firstDue = Long.MAX_VALUE;
    for (Bucket bucket : byDue.values()) {
      if (bucket.number > numberOf(epoch) || due.size() >= most) {
        firstDue = Math.min(firstDue, bucket.number * EPOCHS_A_BUCKET);
        break;
      }
      for (int i = 0; i < bucket.end; i++) {
        if (bucket.dues[i] <= Math.min(epoch, Epochs.FOREVER) && due.size() < most) {
          due.add(requireNonNull(bucket.waiting[i]));
        } else {
          firstDue = Math.min(firstDue, bucket.dues[i]);
        }
      }
    }
    return due;
  }

  private Bucket bucketOf(long number) {
    int place = (int) number & (RECENT - 1);
    Bucket bucket = recent[place];
    if (bucket == null || bucket.number != number) {
      bucket = byDue.get(number);
      if (bucket == null) {
        bucket = new Bucket(this, number);
        byDue.put(number, bucket);
      }
      recent[place] = bucket;
    }
    return bucket;
  }

  private static long numberOf(long due) {
    return Math.floorDiv(due, EPOCHS_A_BUCKET);
  }
}

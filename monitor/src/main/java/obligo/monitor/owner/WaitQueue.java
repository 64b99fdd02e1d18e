package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies that wait for the watermarks of one set of nodes, by the epoch that they need.
 */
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
        queue.latest = null;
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
  private static final int EPOCHS_A_BUCKET = 8;

  final NodeSet nodes;

  /** Null for a queue of dependencies that are parked. */
  final @Nullable ObligationSource source;

  private final boolean byNode;
  private final Long2ObjectSortedMap<Bucket> byDue = new Long2ObjectRBTreeMap<>();
  private @Nullable Bucket latest;
  private int size;
  private long firstDue = Long.MAX_VALUE;

  /** A watermark that the nodes owe for these dependencies' obligations, and have not all sent. */
  private long owed = Long.MAX_VALUE;

  WaitQueue(NodeSet nodes, @Nullable ObligationSource source, boolean byNode) {
    this.nodes = nodes;
    this.source = source;
    this.byNode = byNode;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** None waits for an earlier epoch than this, which is {@code Long.MAX_VALUE} if none waits. */
  long firstDue() {
    return isEmpty() ? Long.MAX_VALUE : firstDue;
  }

  /** Whether the nodes should have sent a watermark before this epoch, and perhaps have not. */
  boolean isOwedBefore(long epoch) {
    return owed < epoch;
  }

  /** Has a dependency wait for an epoch, in place of whatever it waited for. */
  void add(Dependency dependency, long due) {
    owed = Math.min(isEmpty() ? Long.MAX_VALUE : owed, dependency.obligation.due());
    dependency.progress = byNode ? progressOf(dependency, due) : 0;
    if (dueOf(dependency) != due) {
      link(dependency, due);
    }
  }

  /** The epoch that a dependency waits for in this queue, if it does. */
  long dueOf(Dependency dependency) {
    return dependency.bucket != null && dependency.bucket.queue.equals(this)
        ? dependency.due
        : Dependency.NOT_AWAITED;
  }

  static void remove(Dependency dependency) {
    Bucket bucket = dependency.bucket;
    if (bucket != null) {
      bucket.queue.size--;
      bucket.remove(dependency);
    }
  }

  /** Takes out, and wakes, those whose watermarks have come. Returns how many it looked at. */
  int advance(Consumer<InstanceGroup> wake) {
    if (isEmpty()) {
      return 0;
    }
    Watermarks now = requireNonNull(source).watermarks();
    long lowest = now.lowest(nodes, 0);
    owed = Math.max(owed, lowest + 1);
    List<Dependency> due = dueBy(byNode ? now.highest(nodes) : lowest, Long.MAX_VALUE);
    for (int i = 0; i < due.size(); i++) {
      if (i % Prefetch.BUNCH == 0) {
        prefetch(due, i);
      }
      Dependency each = due.get(i);
      if (hasArrived(each)) {
        remove(each);
        wake.accept(each.group);
      } else {
        firstDue = Math.min(firstDue, each.due); // It is uncovered, or some of its nodes lag.
      }
    }
    return due.size();
  }

  /** Takes out up to so many that wait for no later epoch than this. */
  List<Dependency> poll(long epoch, long most) {
    List<Dependency> due = dueBy(epoch, most);
    due.forEach(WaitQueue::remove);
    return due;
  }

  void forEachDueBefore(long epoch, Consumer<Dependency> visitor) {
    for (Bucket bucket : byDue.headMap(numberOf(epoch) + 1).values()) {
      for (int i = 0; i < bucket.end; i++) {
        if (bucket.dues[i] < epoch) {
          visitor.accept(requireNonNull(bucket.waiting[i]));
        }
      }
    }
  }

  /** Finds them, and sets {@link #firstDue} as it will be once they have gone. */
  private List<Dependency> dueBy(long epoch, long most) {
    if (epoch < firstDue) {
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

  private void link(Dependency dependency, long due) {
    firstDue = Math.min(firstDue(), due);
    dependency.due = due;
    Bucket bucket = dependency.bucket;
    if (bucket != null && bucket.number == numberOf(due) && bucket.queue.equals(this)) {
      bucket.dues[dependency.position] = due;
      return;
    }
    remove(dependency);
    if (latest == null || latest.number != numberOf(due)) {
      latest = byDue.get(numberOf(due));
    }
    if (latest == null) {
      latest = new Bucket(this, numberOf(due));
      byDue.put(latest.number, latest);
    }
    latest.add(dependency);
    size++;
  }

  private static void prefetch(List<Dependency> all, int from) {
    long read = 0;
    for (int i = from; i < Math.min(all.size(), from + Prefetch.BUNCH); i++) {
      read += all.get(i).obligation.prefetch() + all.get(i).group.originMs;
    }
    Prefetch.keep(read);
  }

  private boolean hasArrived(Dependency dependency) {
    return byNode
        ? progressOf(dependency, dependency.due) != dependency.progress
        : dependency.obligation.through() >= dependency.due;
  }

  /** A sum that changes whenever a node gets to this epoch, or further within the window. */
  private long progressOf(Dependency dependency, long due) {
    OwnedObligation asked = dependency.obligation;
    Watermarks now = requireNonNull(source).watermarks();
    long sum = 0;
    int others = nodes.size();
    for (int node : now.nodes()) {
      if (nodes.contains(node)) {
        sum += beyond(asked.through(node), due);
        others--;
      }
    }
    return sum + others * beyond(asked.throughOfMost(), due);
  }

  private static long beyond(long through, long due) {
    return through < due ? 0 : Math.min(through - due + 1, Epochs.MAX);
  }

  private static long numberOf(long due) {
    return Math.floorDiv(due, EPOCHS_A_BUCKET);
  }
}

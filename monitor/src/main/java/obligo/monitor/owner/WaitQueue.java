package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Epochs;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies that wait for the watermarks of one set of nodes, by the epoch that they need.
 */
final class WaitQueue {
  /** Those that wait for the same thing. One can leave it in constant time. */
  static final class Bucket {
    private final WaitQueue queue;
    private final long due;
    private @Nullable Dependency first;

    private Bucket(WaitQueue queue, long due) {
      this.queue = queue;
      this.due = due;
    }
  }

  private static final long BLOCKED = Long.MIN_VALUE;

  final NodeSet nodes;

  /** Null for a queue of dependencies that are parked. */
  final @Nullable ObligationSource source;

  private final boolean byNode;
  private final Long2ObjectSortedMap<Bucket> byDue = new Long2ObjectRBTreeMap<>();

  /** The epoch has come, but not for these: they are uncovered, or some of their nodes lag. */
  private final Bucket blocked = new Bucket(this, BLOCKED);

  private @Nullable Bucket latest;
  private long reached = Long.MIN_VALUE;

  /** A watermark that the nodes owe for these dependencies' obligations, and have not all sent. */
  private long owed = Long.MAX_VALUE;

  WaitQueue(NodeSet nodes, @Nullable ObligationSource source, boolean byNode) {
    this.nodes = nodes;
    this.source = source;
    this.byNode = byNode;
  }

  boolean isEmpty() {
    return byDue.isEmpty() && blocked.first == null;
  }

  /** The earliest epoch that any waits for, or {@code Long.MAX_VALUE}. */
  long firstDue() {
    long first = byDue.isEmpty() ? Long.MAX_VALUE : byDue.firstLongKey();
    for (Dependency each = blocked.first; each != null; each = each.nextWaiting) {
      first = Math.min(first, each.due);
    }
    return first;
  }

  /** Whether the nodes should have sent a watermark before this epoch, and perhaps have not. */
  boolean isOwedBefore(long epoch) {
    return owed < epoch;
  }

  /** Has a dependency wait for an epoch, in place of whatever it waited for. */
  void add(Dependency dependency, long due) {
    owed = Math.min(isEmpty() ? Long.MAX_VALUE : owed, dependency.obligation.due());
    dependency.progress = byNode ? progressOf(dependency, due) : 0;
    if (dependency.bucket != null
        && dependency.bucket.queue.equals(this)
        && dependency.due == due) {
      return;
    }
    remove(dependency);
    dependency.due = due;
    link(dependency, due <= reached ? blocked : bucketOf(due));
  }

  /** The epoch that a dependency waits for in this queue, if it does. */
  long dueOf(Dependency dependency) {
    return dependency.bucket != null && dependency.bucket.queue.equals(this)
        ? dependency.due
        : Dependency.NOT_AWAITED;
  }

  static void remove(Dependency dependency) {
    Bucket bucket = dependency.bucket;
    if (bucket == null) {
      return;
    }
    Dependency next = dependency.nextWaiting;
    if (next != null) {
      next.previousWaiting = dependency.previousWaiting;
    }
    if (dependency.previousWaiting != null) {
      dependency.previousWaiting.nextWaiting = next;
    } else {
      bucket.first = next;
    }
    dependency.bucket = null;
    dependency.previousWaiting = null;
    dependency.nextWaiting = null;
    if (bucket.first == null && bucket.due != BLOCKED) {
      bucket.queue.byDue.remove(bucket.due);
      bucket.queue.latest = null;
    }
  }

  /** Takes out, and wakes, those whose watermarks have come. Returns how many it looked at. */
  int advance(Consumer<InstanceGroup> wake) {
    Watermarks now = requireNonNull(source).watermarks();
    reached = byNode ? now.highest(nodes) : now.lowest(nodes, 0);
    owed = Math.max(owed, now.lowest(nodes, 0) + 1);
    int looked = 0;
    for (Dependency each = blocked.first; each != null; looked++) {
      Dependency next = each.nextWaiting;
      if (hasArrived(each)) {
        remove(each);
        wake.accept(each.group);
      }
      each = next;
    }
    for (Dependency each = poll(reached); each != null; each = poll(reached), looked++) {
      if (hasArrived(each)) {
        wake.accept(each.group);
      } else {
        link(each, blocked);
      }
    }
    return looked;
  }

  /** Takes out one that waits for no later epoch than this, if there is any. */
  @Nullable Dependency poll(long epoch) {
    if (byDue.isEmpty() || byDue.firstLongKey() > epoch) {
      return null;
    }
    Dependency first = requireNonNull(byDue.get(byDue.firstLongKey()).first);
    remove(first);
    return first;
  }

  void forEachDueBefore(long epoch, Consumer<Dependency> visitor) {
    List<Bucket> buckets = new ArrayList<>(byDue.headMap(epoch).values());
    buckets.add(blocked);
    for (Bucket bucket : buckets) {
      for (Dependency each = bucket.first; each != null; each = each.nextWaiting) {
        if (each.due < epoch) {
          visitor.accept(each);
        }
      }
    }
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

  private Bucket bucketOf(long due) {
    if (latest == null || latest.due != due) {
      latest = byDue.computeIfAbsent(due, _ -> new Bucket(this, due));
    }
    return latest;
  }

  private static void link(Dependency dependency, Bucket bucket) {
    dependency.bucket = bucket;
    dependency.nextWaiting = bucket.first;
    if (bucket.first != null) {
      bucket.first.previousWaiting = dependency;
    }
    bucket.first = dependency;
  }
}

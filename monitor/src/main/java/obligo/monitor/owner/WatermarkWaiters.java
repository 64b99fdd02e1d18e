package obligo.monitor.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import obligo.model.Prefetch;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;

/**
 * The dependencies that wait for the watermarks of one source. Its nodes mostly keep in step, so
 * most share one queue, which stays in the processor's cache where hundreds would not. A dependency
 * moves to a queue for just its own nodes if those fall out of step or are late. It begins there if
 * it must wait long, or if each node's progress matters to it.
 *
 * <p>No watermark ends a subformula. Those are here only to be counted if their nodes are late, in
 * queues that watermarks leave alone, since a costly rule may have very many that are overdue.
 */
final class WatermarkWaiters implements Runnable {
  /** Those that wait for one set of nodes. */
  final class ForNodes {
    final NodeSet nodes;
    final WaitQueue queue = new WaitQueue(source);
    private final boolean byNode;
    private final boolean ofFormulas;

    /** The first watermark that the nodes have owed for these obligations. */
    private long owed = Long.MAX_VALUE;

    private ForNodes(Name name) {
      this.nodes = name.nodes;
      this.byNode = name.byNode;
      this.ofFormulas = name.ofFormulas;
    }

    Watermarks watermarks() {
      return source.watermarks();
    }

    boolean isOfRouter() {
      return source.isRouter();
    }

    /** Whether the nodes should have sent a watermark before this epoch, and perhaps have not. */
    boolean isOwedBefore(long epoch) {
      return Math.max(owed, advanced.lowest(nodes, 0) + 1) < epoch;
    }

    private void add(Dependency dependency, long due) {
      owed = Math.min(queue.isEmpty() ? Long.MAX_VALUE : owed, dependency.obligation.due());
      // Until a node gets there, to keep the watermarks would only take up the heap.
      boolean isReached = byNode && source.watermarks().highest(nodes) >= due;
      dependency.seen = isReached ? source.watermarks() : Watermarks.NONE;
      queue.add(dependency, due);
    }

    private void advance(long highestOfAll) {
      if (!ofFormulas && queue.firstDue() <= highestOfAll) {
        wakeArrived(queue, byNode ? advanced.highest(nodes) : advanced.lowest(nodes, 0));
      }
    }
  }

  private record Name(NodeSet nodes, boolean byNode, boolean ofFormulas) {
    // A record's own are slow until the optimising compiler gets to them.
    @Override
    public boolean equals(Object other) {
      return other instanceof Name that
          && byNode == that.byNode
          && ofFormulas == that.ofFormulas
          && nodes.equals(that.nodes);
    }

    @Override
    public int hashCode() {
      return nodes.hashCode();
    }
  }

  /** A node that stalls is noticed no later than this, beyond the first watermark that it owes. */
  private static final int LONGEST_SHARED_WAIT = 48;

  private static final int OUT_OF_STEP_EPOCHS = 3;

  final ObligationSource source;
  private final Consumer<InstanceGroup> wake;
  private final IntConsumer countLooks;
  private final GapTable gaps;
  private final LongArrayList slowest = new LongArrayList();
  private final LongArrayList slowestBefore = new LongArrayList();
  private final WaitQueue shared;
  private final Map<Name, ForNodes> separate = new LinkedHashMap<>();

  /** The last that came. The source itself forgets them when its peer restarts. */
  private Watermarks advanced = Watermarks.NONE;

  /** {@code countLooks} is told how many dependencies a watermark made it look at. */
  WatermarkWaiters(
      ObligationSource source,
      GapTable gaps,
      Consumer<InstanceGroup> wake,
      IntConsumer countLooks) {
    this.countLooks = countLooks;
    this.source = source;
    this.wake = wake;
    this.gaps = gaps;
    this.advanced = source.watermarks();
    this.shared = new WaitQueue(source);
    source.onAdvance(this);
  }

  /** Has a dependency wait for an epoch, in place of whatever it waited for. */
  void add(Dependency dependency, long due) {
    OwnedObligation asked = dependency.obligation;
    if (asked.isFormula() || asked.isReadByNode() || due - asked.due() > LONGEST_SHARED_WAIT) {
      separately(asked).add(dependency, due);
    } else if (dueOf(dependency) != due) {
      shared.add(dependency, due);
    }
  }

  /** The epoch that a dependency waits for from this source, if it does. */
  long dueOf(Dependency dependency) {
    WaitQueue queue = WaitQueue.of(dependency);
    return queue != null && source.equals(queue.source) ? dependency.due : Dependency.NOT_AWAITED;
  }

  /** Makes sure that {@link #byNodes} has all that were asked, and are due, before this epoch. */
  void separateOverdue(long late) {
    List<Dependency> overdue = new ArrayList<>();
    shared.forEachDueBefore(late, overdue::add);
    for (Dependency each : overdue) {
      if (each.obligation.anchor() < late) {
        separately(each.obligation).add(each, each.due);
      }
    }
  }

  Stream<ForNodes> byNodes() {
    return separate.values().stream().filter(each -> !each.queue.isEmpty());
  }

  void forEach(Consumer<Dependency> visitor) {
    shared.forEachDueBefore(Long.MAX_VALUE, visitor);
    byNodes().forEach(each -> each.queue.forEachDueBefore(Long.MAX_VALUE, visitor));
  }

  private ForNodes separately(OwnedObligation asked) {
    return separate.computeIfAbsent(
        new Name(asked.nodes(), asked.isReadByNode(), asked.isFormula()), ForNodes::new);
  }

  /** Watermarks have come. */
  @Override
  public void run() {
    advanced = source.watermarks();
    long highest = advanced.highest();
    wakeArrived(shared, highest);
    for (Iterator<ForNodes> all = separate.values().iterator(); all.hasNext(); ) {
      ForNodes each = all.next();
      if (each.queue.isEmpty()) {
        all.remove();
      } else {
        each.advance(highest);
      }
    }
  }

  /** Looks at those that wait for no later epoch than this. */
  private void wakeArrived(WaitQueue queue, long epoch) {
    List<Dependency> due = queue.dueBy(epoch, Long.MAX_VALUE);
    countLooks.accept(due.size());
    for (int i = 0; i < due.size(); i++) {
      if (i % Prefetch.BUNCH == 0) {
        prefetch(due, i);
      }
      Dependency each = due.get(i);
      if (hasArrived(each)) {
        WaitQueue.remove(each);
        wake.accept(each.group);
      } else if (queue.equals(shared) && isOutOfStep(each)) {
        separately(each.obligation).add(each, each.due);
      } else {
        queue.add(each, each.due); // It is not covered yet, or some of its nodes lag.
      }
    }
  }

  private boolean isOutOfStep(Dependency dependency) {
    long lowest = source.watermarks().lowest(dependency.obligation.nodes(), 0);
    return dependency.due > lowest + OUT_OF_STEP_EPOCHS;
  }

  private boolean hasArrived(Dependency dependency) {
    OwnedObligation asked = dependency.obligation;
    return asked.through() >= dependency.due || (asked.isReadByNode() && hasMoved(dependency));
  }

  /**
   * Whether a node that matters has got to the awaited epoch, or further, since the dependency last
   * saw the watermarks. Those with matches matter. The others matter only by being among the
   * slowest: see {@link Answers}.
   */
  private boolean hasMoved(Dependency dependency) {
    OwnedObligation asked = dependency.obligation;
    Watermarks seen = dependency.seen;
    dependency.seen = advanced;
    int withGaps = gaps.hasPast() ? asked.nodes().size() : gaps.nodes().length;
    long most = dependency.join.mostNodes() + asked.matchCount() + withGaps;
    asked.listSlowest(most, seen, slowestBefore);
    asked.listSlowest(most, advanced, slowest);
    for (int i = 0; i < slowest.size(); i++) {
      if (slowest.getLong(i) >= dependency.due && slowest.getLong(i) != slowestBefore.getLong(i)) {
        return true;
      }
    }
    Matches matches = asked.matches;
    for (int i = 0; matches != null && most < asked.nodes().size() && i < matches.size(); i++) {
      if (asked.template().selector(matches.slot(i)).byNode()) {
        long through = asked.through(matches.node(i), advanced);
        if (through >= dependency.due && through != asked.through(matches.node(i), seen)) {
          return true;
        }
      }
    }
    return false;
  }

  private static void prefetch(List<Dependency> all, int from) {
    long read = 0;
    for (int i = from; i < Math.min(all.size(), from + Prefetch.BUNCH); i++) {
      Dependency each = all.get(i);
      read += each.obligation.prefetch() + each.group.originMs;
    }
    Prefetch.keep(read);
  }
}

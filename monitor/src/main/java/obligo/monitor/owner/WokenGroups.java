package obligo.monitor.owner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Prefetch;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.time.FlushPolicy;

/**
 * The groups that have news, in the order in which they got it. A group has mostly slept for some
 * epochs, so waiting for its objects to come from memory would take longer than progressing it.
 * They are therefore fetched for a bunch of groups at once: see {@link Prefetch}.
 */
final class WokenGroups {
  private static final int BUNCH = Prefetch.BUNCH / 4;

  private final FlushPolicy policy;

  /** In bunches, since a store in a new array is cheaper for the collector than in an old one. */
  private final Deque<List<InstanceGroup>> queue = new ArrayDeque<>();

  WokenGroups(FlushPolicy policy) {
    this.policy = policy;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  void add(InstanceGroup group) {
    // Instances that wait for a costly turn take all their news then. A hot key has very many.
    if (group.isWoken || group.isWhollyQueued()) {
      group.originMs = Math.min(group.originMs, policy.originMs());
    } else {
      group.originMs = policy.originMs();
      group.isWoken = true;
      if (queue.isEmpty() || queue.getLast().size() == BUNCH) {
        queue.add(new ArrayList<>(BUNCH));
      }
      queue.getLast().add(group);
    }
  }

  /** Takes out about so many, and gives a turn to each that is still live. */
  void drain(long most, Consumer<InstanceGroup> turn) {
    for (long left = most; left > 0 && !queue.isEmpty(); ) {
      InstanceGroup[] bunch = queue.remove().toArray(new InstanceGroup[0]);
      left -= bunch.length;
      prefetch(bunch);
      for (InstanceGroup group : bunch) {
        group.isWoken = false;
        if (group.isLive) {
          turn.accept(group);
        }
      }
    }
  }

  /** Each loop goes one or two references further than the last. */
  private static void prefetch(InstanceGroup[] bunch) {
    long read = 0;
    for (InstanceGroup group : bunch) {
      read += group.rules.length + (group.dependencies == null ? 0 : group.dependencies.due);
    }
    for (InstanceGroup group : bunch) {
      read += group.prefetch();
      for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
        read += each.due + each.obligation.prefetch();
      }
    }
    for (InstanceGroup group : bunch) {
      for (RulePlan rule : group.rules) {
        read += rule == null ? 0 : rule.prefetch();
      }
    }
    for (InstanceGroup group : bunch) {
      for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
        read += each.obligation.prefetchMatches();
      }
    }
    for (InstanceGroup group : bunch) {
      for (RulePlan rule : group.rules) {
        for (int i = 0; rule != null && i < rule.queries().length; i++) {
          read +=
              group.plan.query(rule.queries()[i]) instanceof AtomQuery atom ? atom.prefetch() : 0;
        }
      }
    }
    Prefetch.keep(read);
  }
}

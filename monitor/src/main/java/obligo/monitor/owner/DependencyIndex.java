package obligo.monitor.owner;

import java.util.Arrays;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.Query;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dependencies of the group that is being progressed by their join. Most groups have a
 * few, which are searched. But an event may trigger hundreds of rules with a key each, and a search
 * for each would cost the square of that.
 */
final class DependencyIndex {
  private static final int MOST_SEARCHED = 8;

  private @Nullable Dependency[] byJoin = new Dependency[0];
  private int[] used = new int[4];

  /** How many joins are in the table, or 0 if the group is searched. */
  private int joins;

  /** Forgets the last group. */
  void index(InstanceGroup group) {
    while (joins > 0) {
      byJoin[used[--joins]] = null;
    }
    int count = 0;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      count++;
    }
    for (Dependency each = count > MOST_SEARCHED ? group.dependencies : null;
        each != null;
        each = each.nextOfGroup) {
      int id = each.join.id();
      byJoin = id < byJoin.length ? byJoin : Arrays.copyOf(byJoin, 2 * id + 1);
      each.nextOfJoin = byJoin[id];
      byJoin[id] = each;
      if (each.nextOfJoin == null) {
        used = joins < used.length ? used : Arrays.copyOf(used, 2 * joins);
        used[joins++] = id;
      }
    }
  }

  /** Of the group that was indexed last. */
  @Nullable Dependency first(InstanceGroup group, Join join) {
    if (joins == 0) {
      return search(group.dependencies, join);
    }
    return join.id() < byJoin.length ? byJoin[join.id()] : null;
  }

  /** The first that serves a query. */
  @Nullable Dependency first(InstanceGroup group, Query query) {
    return serving(first(group, query.join()), query);
  }

  /** The next that serves a query. */
  @Nullable Dependency next(Dependency last, Query query) {
    return serving(next(last), query);
  }

  private @Nullable Dependency serving(@Nullable Dependency from, Query query) {
    while (from != null && !from.obligation.template().serves(query)) {
      from = next(from);
    }
    return from;
  }

  /** The next of the same join. */
  @Nullable Dependency next(Dependency last) {
    return joins == 0 ? search(last.nextOfGroup, last.join) : last.nextOfJoin;
  }

  @SuppressWarnings("ReferenceEquality") // A plan has one object for each join.
  private static @Nullable Dependency search(@Nullable Dependency from, Join join) {
    while (from != null && from.join != join) {
      from = from.nextOfGroup;
    }
    return from;
  }
}

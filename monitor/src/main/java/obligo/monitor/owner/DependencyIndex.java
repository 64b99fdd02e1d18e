package obligo.monitor.owner;

import java.util.Arrays;
import obligo.monitor.plan.Join;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dependencies of the group that is being progressed by their join. An event may trigger
 * hundreds of rules with a key each, and a search for each would cost the square of that.
 */
final class DependencyIndex {
  private @Nullable Dependency[] byJoin = new Dependency[0];
  private int[] used = new int[4];
  private int joins;

  /** Forgets the last group. */
  void index(InstanceGroup group) {
    while (joins > 0) {
      byJoin[used[--joins]] = null;
    }
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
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

  /** The others follow by {@link Dependency#nextOfJoin}. */
  @Nullable Dependency first(Join join) {
    return join.id() < byJoin.length ? byJoin[join.id()] : null;
  }
}

package obligo.engine.shapes;

import obligo.planner.Lookup;
import org.jspecify.annotations.Nullable;

/**
 * What some lookups have in common that differ only in their windows and needs. All of them that
 * one event triggers are merged into one obligation, so its obligations do not grow with its rules.
 *
 * @param query its id in the plan
 * @param arguedLike the first lookup with the same parameters, or null if there are none
 */
public record Ask(Target target, int query, @Nullable Lookup arguedLike) {

  /** A key and a place. What an event asks of one target is a bundle. */
  public static final class Target {
    /** Any lookup with this key and place, if some trigger could leave a part of those absent. */
    public final @Nullable Lookup mayBeAbsentLike;

    /** The first lookup with the same parts in its key, so that an event digests a key once. */
    public final Lookup keyedLike;

    /** The nodes, if the rule names them. */
    public final int @Nullable [] nodes;

    /** Or else the trigger's word that names the node, or -1 for the trigger's own node. */
    public final int nodeSlot;

    Target(Lookup any, Lookup keyedLike, int @Nullable [] nodes, int nodeSlot) {
      mayBeAbsentLike = any.isAlwaysWorthAsking() ? null : any;
      this.keyedLike = keyedLike;
      this.nodes = nodes;
      this.nodeSlot = nodeSlot;
    }
  }
}

package obligo.monitor.post;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;
import obligo.model.Layout;

/**
 * Chooses the next hop. A parcel goes as far towards its destination as it has company: straight
 * there, or to the destination's hub, or else to our own, which hears from us anyway.
 */
final class Routes {
  /** A silent hub is tried again after this long, unless it has spoken or been replaced before. */
  private static final int AVOID_MS = 5_000;

  private final Layout layout;
  private final int self;
  private final boolean relay;
  private final int overheadBytes;
  private final IntPredicate connected;
  private final Int2ObjectMap<Flow> flows = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap silentUntilMs = new Int2LongOpenHashMap(0);

  Routes(Layout layout, int self, boolean relay, int overheadBytes, IntPredicate connected) {
    this.overheadBytes = overheadBytes;
    this.layout = layout;
    this.self = self;
    this.relay = relay;
    this.connected = connected;
  }

  int nextHop(int destination, Route route, long nowMs) {
    int theirHub = layout.hubOf(destination);
    if (!relay || route == Route.DIRECT || theirHub == self || destination == layout.hubOf(self)) {
      return destination;
    }
    if (route == Route.USUAL) {
      if (isHeavy(destination)) {
        return destination;
      }
      if ((layout.isHub(self) || isHeavy(theirHub)) && !isSilent(theirHub, nowMs)) {
        return theirHub;
      }
    }
    return layout.isHub(self) ? destination : nearHub(destination, nowMs);
  }

  boolean isSilent(int hub, long nowMs) {
    return nowMs < silentUntilMs.getOrDefault(hub, Long.MIN_VALUE);
  }

  void avoid(int hub, long nowMs) {
    silentUntilMs.put(hub, nowMs + AVOID_MS);
  }

  void trust(int hub) {
    silentUntilMs.remove(hub);
  }

  void noteCall(int sender, long nowMs) {
    if (!layout.isHub(self) && layout.isHub(sender)) {
      flowWith(sender).noteCall(nowMs);
    }
  }

  /** Counts a parcel that is going to this participant, or has come from it. */
  void count(int other, int bytes, long nowMs) {
    if (layout.hubOf(other) == self) {
      return;
    }
    Flow flow = flowWith(other);
    flow.add(bytes, nowMs);
    if (!flow.isHeavy() && !layout.isHub(other)) {
      flowWith(layout.hubOf(other)).add(bytes, nowMs);
    }
  }

  private Flow flowWith(int other) {
    return flows.computeIfAbsent(
        other, _ -> new Flow(overheadBytes, !layout.isHub(self) && layout.isHub(other)));
  }

  /**
   * Our own hub, or else one spare. There is only one, so that a node which is itself cut off does
   * not dial them all; and a hub's nodes have different spares, so that they share out its load.
   */
  private int nearHub(int destination, long nowMs) {
    int own = layout.hubOf(self);
    if (!isSilent(own, nowMs)) {
      return own;
    }
    int others = layout.partitions() - 1;
    if (others == 0) {
      return destination;
    }
    int spare = layout.hub((layout.partitionOf(self) + 1 + self % others) % layout.partitions());
    return isSilent(spare, nowMs) ? own : spare;
  }

  /** Connecting takes several round trips, so a flow keeps to the hubs until that is done. */
  private boolean isHeavy(int destination) {
    Flow flow = flows.get(destination);
    return flow != null && flow.isHeavy() && connected.test(destination);
  }
}

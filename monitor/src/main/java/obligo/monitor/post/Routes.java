package obligo.monitor.post;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;
import obligo.model.Layout;

/**
 * Chooses the next hop. A parcel goes as far towards its destination as it has company: straight
 * there, or to the destination's hub, or else to our own, which hears from us anyway.
 */
final class Routes {
  /** A hub acknowledges records more often than this. */
  private static final int HUB_SILENCE_MS = 600;

  private final Layout layout;
  private final int self;
  private final boolean relay;
  private final IntPredicate connected;
  private final Int2ObjectMap<Flow> flows = new Int2ObjectOpenHashMap<>();
  private long ownHubSilentFromMs = Long.MIN_VALUE;

  Routes(Layout layout, int self, boolean relay, IntPredicate connected) {
    this.layout = layout;
    this.self = self;
    this.relay = relay;
    this.connected = connected;
  }

  int nextHop(int destination, Route route, long nowMs) {
    int ownHub = layout.hubOf(self);
    int theirHub = layout.hubOf(destination);
    if (!relay || theirHub == self) {
      return destination;
    }
    return switch (route) {
      case DIRECT -> destination;
      case DETOUR -> layout.isHub(self) ? destination : detour(destination, nowMs);
      case USUAL -> {
        if (isHeavy(destination)) {
          yield destination;
        }
        yield layout.isHub(self) || isHeavy(theirHub) ? theirHub : ownHub;
      }
    };
  }

  void heardFrom(int participant, long nowMs) {
    if (participant == layout.hubOf(self)) {
      ownHubSilentFromMs = nowMs + HUB_SILENCE_MS;
    }
  }

  void count(int destination, int bytes, long nowMs) {
    Flow flow = flows.computeIfAbsent(destination, _ -> new Flow());
    flow.add(bytes, nowMs);
    if (!flow.isHeavy() && !layout.isHub(destination)) {
      flows.computeIfAbsent(layout.hubOf(destination), _ -> new Flow()).add(bytes, nowMs);
    }
  }

  /** If our own hub is speaking, the fault lies beyond it. If not, any other hub will do. */
  private int detour(int destination, long nowMs) {
    int own = layout.partitionOf(self);
    int theirs = layout.partitionOf(destination);
    if (nowMs < ownHubSilentFromMs) {
      return layout.hub(own);
    }
    if (layout.partitions() == 1) {
      return destination;
    }
    return layout.hub(theirs != own ? theirs : (own + 1) % layout.partitions());
  }

  /** Connecting takes several round trips, so a flow keeps to the hubs until that is done. */
  private boolean isHeavy(int destination) {
    Flow flow = flows.get(destination);
    return flow != null && flow.isHeavy() && connected.test(destination);
  }
}

package obligo.monitor.post;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import obligo.model.Layout;

/**
 * Chooses the next hop. A parcel goes as far towards its destination as it has company: straight
 * there, or to the destination's hub, or else to our own, which hears from us anyway.
 */
final class Routes {
  private final Layout layout;
  private final int self;
  private final boolean relay;
  private final Int2ObjectMap<Flow> flows = new Int2ObjectOpenHashMap<>();

  Routes(Layout layout, int self, boolean relay) {
    this.layout = layout;
    this.self = self;
    this.relay = relay;
  }

  int nextHop(int destination, boolean detour) {
    int theirHub = layout.hubOf(destination);
    if (!relay || theirHub == self) {
      return destination;
    }
    boolean direct = isHeavy(destination);
    if (direct != detour) {
      return destination;
    }
    return layout.isHub(self) || isHeavy(theirHub) ? theirHub : layout.hubOf(self);
  }

  void count(int destination, int bytes, long nowMs) {
    Flow flow = flows.computeIfAbsent(destination, _ -> new Flow());
    flow.add(bytes, nowMs);
    if (!flow.isHeavy() && !layout.isHub(destination)) {
      flows.computeIfAbsent(layout.hubOf(destination), _ -> new Flow()).add(bytes, nowMs);
    }
  }

  private boolean isHeavy(int destination) {
    return flows.get(destination) instanceof Flow flow && flow.isHeavy();
  }
}

package obligo.engine;

import obligo.model.Layout;
import obligo.transport.Address;
import obligo.transport.Relay;

/**
 * Names one thread of a lane. The first runs its {@link RouterMonitor}. Each of the others is a
 * {@link NetworkMonitor}, which has the sessions with some of the nodes.
 */
public record LaneThread(int lane, int number) {
  /** Stands for the hub's own thread. */
  public static final LaneThread HUB = new LaneThread(-1, 0);

  /** A session costs its thread about the same however few keys it carries. */
  private static final int NODES_A_THREAD = 80;

  private static final int LEAST_NETWORK_THREADS = 2;
  private static final int MOST_NETWORK_THREADS = 8;

  static LaneThread ofRouter(int lane) {
    return new LaneThread(lane, 0);
  }

  /** How many a lane has. */
  public static int networkThreads(Layout layout) {
    return Math.clamp(
        Math.ceilDiv(layout.nodes(), NODES_A_THREAD), LEAST_NETWORK_THREADS, MOST_NETWORK_THREADS);
  }

  /** The one that has a lane's session with a node. */
  static LaneThread serving(int node, int lane, Layout layout) {
    return new LaneThread(lane, 1 + node % networkThreads(layout));
  }

  /**
   * The one that takes a packet for a lane.
   *
   * @throws obligo.model.BadInput if the packet is malformed
   */
  public static LaneThread reading(Address from, byte[] packet, int lane, Layout layout) {
    return serving(Relay.writerOf(layout, from, packet), lane, layout);
  }
}

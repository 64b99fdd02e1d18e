package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.stream.Stream;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that are far behind this monitor, because they or their ledgers are away. They are not
 * asked about epochs that they are nowhere near, so what they and the routers hold for this monitor
 * stays bounded. Instead they are asked to say when they get there.
 */
final class LaggingNodes {
  /** Ends when a node has reached an epoch. */
  private final class WatermarkRequest extends OutgoingObligation {
    WatermarkRequest(int node, long epoch) {
      super(Template.WATERMARK, Math.max(0, epoch), 0, 0, NodeSet.of(node));
      onLost();
    }

    @Override
    protected void onMatches(Matches matches) {}

    @Override
    protected void onStatus(Status status) {}

    @Override
    public void onLost() {
      long originMs = policy.originMs();
      policy.setUrgent();
      routes.sourceFor(nodes(), false, 0).ask(this);
      policy.setOrigin(originMs);
    }
  }

  private static final class LaggingNode {
    /** It is known to have come this far. */
    long reached;

    /** Ends when it is no longer far behind the present. */
    @Nullable WatermarkRequest caughtUp;

    /** Ends when the first thing that waits for it can be asked. */
    @Nullable WatermarkRequest nextWanted;
  }

  private final Routes routes;
  private final FlushPolicy policy;
  private final long lagEpochs;
  private final Int2ObjectSortedMap<LaggingNode> byNode = new Int2ObjectRBTreeMap<>();

  LaggingNodes(Routes routes, FlushPolicy policy, long lagEpochs) {
    this.routes = routes;
    this.policy = policy;
    this.lagEpochs = lagEpochs;
  }

  boolean isEmpty() {
    return byNode.isEmpty();
  }

  boolean contains(int node) {
    return byNode.containsKey(node);
  }

  /** The last epoch that an obligation for this node may begin at. */
  long limitOf(int node) {
    LaggingNode laggingNode = byNode.get(node);
    return laggingNode == null ? Long.MAX_VALUE : laggingNode.reached + lagEpochs;
  }

  /** The last epoch that a node is known to have reached, if it is one of them. */
  long watermarkOf(int node) {
    LaggingNode laggingNode = byNode.get(node);
    return laggingNode == null ? FOREVER : laggingNode.reached;
  }

  /**
   * Finds new ones among the nodes that are being waited for. {@code now} is this monitor's epoch.
   */
  void review(Stream<WatermarkWaiters.ForNodes> queues, long now) {
    long overdue = now - lagEpochs;
    queues
        .filter(queue -> !routes.isLocal(queue.nodes) && queue.isOwedBefore(overdue))
        .forEach(
            queue -> {
              Watermarks told = queue.watermarks();
              queue.nodes.stream()
                  .filter(node -> told.epochOf(node) < overdue)
                  .forEach(
                      node -> {
                        LaggingNode laggingNode =
                            byNode.computeIfAbsent(node, _ -> new LaggingNode());
                        laggingNode.reached = Math.max(laggingNode.reached, told.epochOf(node));
                      });
            });
  }

  /** Asks a node to say when an obligation that begins at this epoch can be sent to it. */
  void want(int node, long from) {
    LaggingNode laggingNode = byNode.get(node);
    long epoch = from - lagEpochs / 2;
    if (laggingNode != null
        && from < FOREVER
        && (laggingNode.nextWanted == null || laggingNode.nextWanted.anchor() > epoch)) {
      cancel(laggingNode.nextWanted);
      laggingNode.nextWanted = new WatermarkRequest(node, epoch);
    }
  }

  /** Takes note of the answers, and forgets the nodes that have caught up. */
  void step(long now) {
    for (int node : byNode.keySet().toIntArray()) {
      LaggingNode laggingNode = byNode.get(node);
      laggingNode.nextWanted = unlessAnswered(laggingNode.nextWanted, laggingNode);
      laggingNode.caughtUp = unlessAnswered(laggingNode.caughtUp, laggingNode);
      if (laggingNode.reached >= now - lagEpochs) {
        cancel(laggingNode.nextWanted);
        cancel(laggingNode.caughtUp);
        byNode.remove(node);
      } else if (laggingNode.caughtUp == null) {
        laggingNode.caughtUp = new WatermarkRequest(node, now - lagEpochs / 2);
      }
    }
  }

  private static @Nullable WatermarkRequest unlessAnswered(
      @Nullable WatermarkRequest request, LaggingNode laggingNode) {
    if (request == null || !request.finishIfAnswered()) {
      return request;
    }
    laggingNode.reached = Math.max(laggingNode.reached, request.anchor());
    return null;
  }

  private static void cancel(@Nullable WatermarkRequest request) {
    if (request != null) {
      request.cancel();
    }
  }
}

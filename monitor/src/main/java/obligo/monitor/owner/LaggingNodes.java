package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import obligo.model.Epochs;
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
      routes.sourceFor(this, false).ask(this);
      policy.setOrigin(originMs);
    }
  }

  private static final class LaggingNode {
    /** It is known to have come this far. */
    long reached;

    /** If it has sent no watermark at all, the time by which one that is not away will have. */
    long firstWatermarkDueMs = Long.MIN_VALUE;

    /** Ends when it is no longer far behind the present. */
    @Nullable WatermarkRequest caughtUp;

    /** Ends when the first thing that waits for it can be asked. */
    @Nullable WatermarkRequest nextWanted;
  }

  /** The nodes of a place that are too far behind to be asked, and the others if there are any. */
  record Split(NodeSet far, @Nullable NodeSet near) {}

  private static final int FIRST_WATERMARK_MS = 2_000;

  private final Routes routes;
  private final FlushPolicy policy;
  private final long lagEpochs;
  private final Int2ObjectSortedMap<LaggingNode> byNode = new Int2ObjectRBTreeMap<>();

  /** The last split of each place. To make one takes as long as dozens of obligations. */
  private final Map<NodeSet, Split> splits = new HashMap<>();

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

  boolean containsAny(NodeSet nodes) {
    return !isEmpty() && !tooFarFor(nodes, Long.MAX_VALUE).isEmpty();
  }

  /** The slowest of those that have yet to answer something that a group reads. */
  OptionalInt slowestThatOwes(InstanceGroup group) {
    return byNode
        .keySet()
        .intStream()
        .filter(node -> owes(node, group))
        .reduce((one, other) -> watermarkOf(other) < watermarkOf(one) ? other : one);
  }

  /** Whether all other nodes have told a group of their past, up to about {@code now}. */
  boolean haveTheOthersAnswered(InstanceGroup group, long now) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      if (!each.isReleased
          && (asked.isDeferred()
              || asked.nodes().stream()
                  .anyMatch(node -> !contains(node) && asked.through(node) < now - lagEpochs))) {
        return false;
      }
    }
    return true;
  }

  /** Null if all these nodes can be sent an obligation that begins at this epoch. */
  @Nullable Split split(NodeSet nodes, long first) {
    IntList far = isEmpty() ? IntList.of() : tooFarFor(nodes, first);
    if (far.isEmpty()) {
      return null;
    }
    Split split = splits.get(nodes);
    if (split == null
        || split.far.size() != far.size()
        || !far.intStream().allMatch(split.far::contains)) {
      NodeSet those = NodeSet.of(far.toIntArray());
      split = new Split(those, nodes.filter(node -> !those.contains(node)));
      splits.put(nodes, split);
    }
    return split;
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
    boolean blamesHubs = routes.backpressure().wasAHubBehind();
    queues
        .filter(queue -> !(blamesHubs && queue.isOfRouter()))
        .filter(queue -> !routes.isLocal(queue.nodes) && queue.isOwedBefore(overdue))
        .forEach(
            queue -> {
              Watermarks told = queue.watermarks();
              queue.nodes.stream()
                  .filter(node -> told.epochOf(node) < overdue)
                  .forEach(
                      node -> {
                        LaggingNode laggingNode =
                            byNode.computeIfAbsent(node, _ -> suspect(told.epochOf(node)));
                        laggingNode.reached = Math.max(laggingNode.reached, told.epochOf(node));
                      });
            });
  }

  private LaggingNode suspect(long watermark) {
    var laggingNode = new LaggingNode();
    if (watermark < 0) {
      laggingNode.firstWatermarkDueMs = policy.nowMs() + FIRST_WATERMARK_MS;
    }
    return laggingNode;
  }

  /**
   * Whether one of them may only have had no time to answer, as after a restart. Old instances that
   * were opened meanwhile would be spilled, and the new ones would have to queue behind them.
   */
  boolean awaitsAFirstWatermark() {
    return byNode.values().stream().anyMatch(each -> policy.nowMs() < each.firstWatermarkDueMs);
  }

  /** Asks a node to say when an obligation that begins at this epoch can be sent to it. */
  void want(int node, long from) {
    LaggingNode laggingNode = byNode.get(node);
    long epoch = from - lagEpochs;
    if (laggingNode != null
        && from < FOREVER
        && (laggingNode.nextWanted == null || laggingNode.nextWanted.anchor() > epoch)) {
      cancel(laggingNode.nextWanted);
      laggingNode.nextWanted = new WatermarkRequest(node, epoch);
    }
  }

  /**
   * Moves the first epoch of an obligation up towards its anchor, so that the instances of one
   * epoch are read from the journal together. It is still sent by the time that its node has that
   * epoch.
   */
  long roundUp(long from, long anchor) {
    return Math.max(from, Math.min(anchor, from + lagEpochs / 2));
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
        splits.clear();
      } else if (laggingNode.caughtUp == null) {
        laggingNode.caughtUp = new WatermarkRequest(node, now - lagEpochs / 2);
      }
    }
  }

  private static boolean owes(int node, InstanceGroup group) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      if (!each.isReleased && asked.nodes().contains(node) && asked.through(node) < FOREVER) {
        return true;
      }
    }
    return false;
  }

  private IntList tooFarFor(NodeSet nodes, long first) {
    if (nodes.size() == 1) {
      return first > limitOf(nodes.get(0)) ? IntList.of(nodes.get(0)) : IntList.of();
    }
    var far = new IntArrayList();
    for (Int2ObjectMap.Entry<LaggingNode> each : byNode.int2ObjectEntrySet()) {
      if (nodes.contains(each.getIntKey()) && first > each.getValue().reached + lagEpochs) {
        far.add(each.getIntKey());
      }
    }
    return far;
  }

  private static @Nullable WatermarkRequest unlessAnswered(
      @Nullable WatermarkRequest request, LaggingNode laggingNode) {
    if (request == null || !request.finishIfAnswered()) {
      return request;
    }
    // An owner that is catching up may pass more than the lag while one request is on its way.
    long told = requireNonNull(request.source()).watermarks().epochOf(request.nodes().get(0));
    laggingNode.reached =
        Math.max(laggingNode.reached, Math.max(request.anchor(), Math.min(told, Epochs.MAX)));
    return null;
  }

  private static void cancel(@Nullable WatermarkRequest request) {
    if (request != null) {
      request.cancel();
    }
  }
}

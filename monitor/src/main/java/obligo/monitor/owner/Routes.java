package obligo.monitor.owner;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import obligo.engine.Tuning;
import obligo.model.Layout;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Obligation;
import obligo.monitor.obligation.ObligationSource;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.protocol.Asker;
import obligo.monitor.protocol.Sessions;
import obligo.monitor.protocol.Shard;
import obligo.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whom an obligation is sent to. Any choice gives the same answer, so monitors need not
 * agree: it is only a matter of traffic.
 */
public final class Routes {
  /** With so many obligations an epoch, a node is worth packets of its own. */
  public static final double DIRECT_FROM = 6;

  private static final double RELAYED_BELOW = 3.5;

  /**
   * A direct flow takes about a packet an epoch, and a relayed one only more bytes. With fewer
   * events than this for each of its direct flows, a node would spend on them over a third of the
   * messages that the promise allows it.
   */
  private static final int EVENTS_A_DIRECT_FLOW = 30;

  /** Then a flow must be so many times heavier to go direct. */
  private static final int HEAVIER_WHEN_QUIET = 2;

  /**
   * So many at once go straight to their node, whatever its rate has been. After a restart all that
   * is open is asked again, and a hub has no room for that of all its nodes.
   */
  private static final int BURST = 4_096;

  private static final int MEASURED_EPOCHS = 4;
  private static final double SMOOTHING = 0.25;

  private final Layout layout;
  private final int self;
  private final boolean relay;
  private final int shardsAHub;
  private final Sessions sessions;
  private final @Nullable ObligationSource local;
  private final int[] asked;
  private final float[] rates;
  private final boolean[] direct;
  private final boolean[] unreachable;
  private final FailureDetector detector;
  private final Backpressure backpressure;
  private final Map<NodeSet, List<NodeSet>> byPartition = new HashMap<>();
  private long measuredFrom = -1;
  private int measurements;

  /** {@code local} is null at a hub, which has no events. */
  public Routes(
      Layout layout, int self, Tuning tuning, Sessions sessions, @Nullable ObligationSource local) {
    this.layout = layout;
    this.self = self;
    relay = tuning.relay();
    shardsAHub = tuning.routerThreads();
    this.sessions = sessions;
    this.local = local;
    asked = new int[layout.nodes()];
    rates = new float[layout.nodes()];
    direct = new boolean[layout.nodes()];
    unreachable = new boolean[layout.partitions()];
    backpressure = new Backpressure(layout, sessions.transport(), sessions.policy());
    detector = new FailureDetector(layout.partitions());
  }

  boolean isOfANode() {
    return local != null;
  }

  /** Whether these nodes are just this one. */
  boolean isLocal(NodeSet nodes) {
    return nodes.size() == 1 && nodes.get(0) == self;
  }

  /** {@code toRendezvous} sends one about a group to the hub of its key, and not of its nodes. */
  ObligationSource sourceFor(Obligation obligation, boolean toRendezvous) {
    NodeSet nodes = obligation.nodes();
    int node = nodes.get(0);
    if (nodes.size() > 1 && toRendezvous) {
      return obligation.isFormula()
          ? viaHub(Feed.Terms.partitionOf(obligation.keyLow(), layout.partitions()), Shard.MAIN)
          : routerOf(obligation.keyLow());
    }
    if (local == null) {
      return viaHub(layout.partitionOf(node), Shard.MAIN);
    }
    if (node == self && nodes.size() == 1) {
      return local;
    }
    asked[node]++;
    if (nodes.size() == 1 && (direct[node] || isBurst(asked[node]) || !relay)) {
      return sessions.with(node).asker();
    }
    // Hubs see the same rates, so what this node's own hub serves, the key's hub likely does too.
    Asker ownHub =
        viaHub(layout.partitionOf(self), shardsAHub == 0 ? Shard.MAIN : 1 + self % shardsAHub);
    boolean isServed =
        ownHub.served().eventBitsOf(obligation.template()) != ServedIndexes.NOT_SERVED;
    return isServed ? routerOf(obligation.keyLow()) : ownHub;
  }

  /**
   * A group's members by their hubs. A hub asks its own nodes in packets that go to them anyway.
   */
  List<NodeSet> byPartition(NodeSet nodes) {
    return byPartition.computeIfAbsent(
        nodes,
        _ ->
            IntStream.range(0, layout.partitions())
                .mapToObj(partition -> nodes.filter(node -> layout.partitionOf(node) == partition))
                .filter(Objects::nonNull)
                .toList());
  }

  /**
   * Notes the epoch whose obligations have been asked, and revises which nodes are asked directly.
   */
  public void measure(long epoch, double eventsAnEpoch) {
    long epochs = epoch - measuredFrom;
    if (measuredFrom < 0 || epochs >= MEASURED_EPOCHS) {
      double weight = Math.max(SMOOTHING, 1.0 / ++measurements);
      int heavy = 0;
      for (int node = 0; node < asked.length; node++) {
        rates[node] +=
            (float) (weight * (asked[node] / (measuredFrom < 0 ? 1.0 : epochs) - rates[node]));
        asked[node] = 0;
        heavy += rates[node] >= DIRECT_FROM ? 1 : 0;
      }
      int factor = eventsAnEpoch < heavy * EVENTS_A_DIRECT_FLOW ? HEAVIER_WHEN_QUIET : 1;
      for (int node = 0; node < asked.length; node++) {
        boolean pays = rates[node] >= factor * (direct[node] ? RELAYED_BELOW : DIRECT_FROM);
        direct[node] = pays && (direct[node] || sessions.transport().prepare(node));
      }
      measuredFrom = epoch;
    }
  }

  /** See {@link Sessions#awaitCredit}. */
  boolean awaitCredit() {
    return sessions.awaitCredit();
  }

  public Backpressure backpressure() {
    return backpressure;
  }

  /** Goes round the hubs that cannot be reached, as long as some other can. */
  public void avoidUnreachableHubs(long nowMs) {
    Transport transport = sessions.transport();
    for (int partition = 0; partition < unreachable.length; partition++) {
      boolean was = unreachable[partition];
      long silenceMs = transport.silenceMs(layout.hub(partition), nowMs);
      unreachable[partition] =
          detector.isGone(partition, silenceMs, nowMs) || (was && silenceMs > 0);
      if (unreachable[partition] && !was && reachableFrom(partition) != partition) {
        transport.abandon(layout.hub(partition), nowMs);
      } else if (was && !unreachable[partition]) {
        // What was left with other unreachable hubs, for want of any better, can move now.
        Arrays.fill(unreachable, false);
      }
    }
  }

  /** A hub must keep what a node has no credit for, so a burst would fill the hub instead. */
  private boolean isBurst(int obligations) {
    return obligations > Math.min(BURST, sessions.assumedCredit());
  }

  /** The keys are partitioned among all the routers of all the hubs. */
  private Asker routerOf(int keyLow) {
    int hubs = layout.partitions();
    int router = Feed.Terms.partitionOf(keyLow, hubs * Math.max(1, shardsAHub));
    return viaHub(router % hubs, shardsAHub == 0 ? Shard.MAIN : 1 + router / hubs);
  }

  private Asker viaHub(int partition, int shard) {
    return sessions.with(layout.hub(reachableFrom(partition)), shard).asker();
  }

  private int reachableFrom(int partition) {
    for (int step = 0; step < unreachable.length; step++) {
      int next = (partition + step) % unreachable.length;
      if (!unreachable[next]) {
        return next;
      }
    }
    return partition;
  }
}

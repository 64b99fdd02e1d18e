package obligo.node.host;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import obligo.engine.Throttle;
import obligo.model.BadInput;
import obligo.node.deployment.Cluster;
import obligo.storage.SerialThread;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link StandIn} for each lost node of the partitions that this process leads, and keeps
 * their gaps level with the other nodes' ledgers.
 */
final class StandIns implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandIns.class);
  private static final int REVIEW_EVERY_MS = 100;

  /** So many are asked in each round, in turn. One ledger that still sends is enough. */
  private static final int NODES_TO_POLL = 3;

  private final ScheduledThreadPoolExecutor thread =
      new SerialThread(Thread.ofVirtual().name("stand-ins"));
  private final Cluster cluster;
  private final LostProcesses lost;
  private final List<PartitionReplica> partitions;
  private final BiFunction<Address, PartitionReplica, StandIn> factory;
  private final Map<Integer, StandIn> running = new ConcurrentSkipListMap<>();

  /** The first epoch that no node is known to have ended. */
  private final AtomicLong furthest = new AtomicLong();

  private final AtomicIntegerArray failures;

  // Only the thread uses these.
  private @Nullable Throttle throttle;
  private boolean hasBegun;
  private long present;
  private int turn;

  StandIns(
      Cluster cluster,
      LostProcesses lost,
      List<PartitionReplica> partitions,
      BiFunction<Address, PartitionReplica, StandIn> factory) {
    this.cluster = cluster;
    this.lost = lost;
    this.partitions = partitions;
    this.factory = factory;
    failures = new AtomicIntegerArray(cluster.layout().capacity());
  }

  /** Call this now and then. Until a site is lost, nothing runs. */
  void tend() {
    if (!partitions.isEmpty() && !lost.names().isEmpty()) {
      thread.execute(this::begin);
    }
  }

  <T> CompletableFuture<T> onItsThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, thread);
  }

  /** On its thread: throws unless it has stopped standing in for that generation of a node. */
  void requireOver(int node, int generations) {
    if (cluster.layout().isHub(node)
        || cluster.seats().of(node).isEmpty()
        || lost.generationsOf(cluster.seats().of(node)) < generations
        || running.containsKey(node)) {
      throw new BadInput("this process may still stand in for node " + node);
    }
  }

  Optional<Replica> of(int node) {
    return Optional.ofNullable(running.get(node));
  }

  Collection<StandIn> all() {
    return running.values();
  }

  @Override
  public void close() {
    thread.close();
    running.values().forEach(StandIn::close);
  }

  private void begin() {
    if (!hasBegun) {
      hasBegun = true;
      var _ = thread.scheduleAtFixedRate(this::review, 0, REVIEW_EVERY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void review() {
    try {
      for (PartitionReplica partition : partitions) {
        for (int node :
            cluster.layout().nodesOf(partition.address.participant(), cluster.seats().names())) {
          review(node, partition);
        }
      }
      if (!running.isEmpty()) {
        followTheOthers(partitions.getFirst());
      }
    } catch (RuntimeException e) {
      LOG.error("The stand-ins of lost nodes were not reviewed, and will be again", e);
    }
  }

  private void review(int node, PartitionReplica partition) {
    if (partition.leading() && isLost(node)) {
      running.computeIfAbsent(
          node, _ -> factory.apply(new Address(node, partition.address.replica()), partition));
    } else {
      Optional.ofNullable(running.remove(node)).ifPresent(StandIn::close);
    }
  }

  private boolean isLost(int node) {
    return lost.haveLostTheirMajority(cluster.seats().of(node));
  }

  /** The throttle keeps one ledger's leap from becoming the lost nodes' gap. */
  private void followTheOthers(Replica asker) {
    int[] others = cluster.seats().names().numbers().filter(it -> !isLost(it)).toArray();
    for (int left = Math.min(NODES_TO_POLL, others.length); left > 0; left--) {
      turn = (turn + 1) % others.length;
      poll(asker, others[turn]);
    }
    if (throttle == null) {
      throttle = asker.throttleOfItsOwn();
    }
    present = Math.max(present, throttle.allow(present, furthest.get()));
    running.values().forEach(each -> each.keepUpWith(present));
  }

  private void poll(Replica asker, int node) {
    var _ =
        asker
            .reachOf(node, failures.get(node))
            .thenAccept(reach -> furthest.accumulateAndGet(reach.next(), Math::max))
            .exceptionally(
                _ -> {
                  failures.incrementAndGet(node);
                  return null;
                });
  }
}

package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import obligo.control.ChainMark;
import obligo.control.ControlAnswer;
import obligo.control.ControlLink;
import obligo.control.EpochGrant;
import obligo.formats.VerdictBlock;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.verdicts.Partition;
import obligo.verdicts.VerdictLogServer;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.VerdictStateMachine;
import obligo.verdicts.shelf.ShelfKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One owner shelves its holds in a partition of three replicas on disk, all in this process, and
 * decides them. It checks that each gets one verdict. It runs only when named, with {@code
 * -Dtest=ShelfBenchmark}, and takes {@code -Dholds} and {@code -Dholds.anEpoch}.
 */
class ShelfBenchmark implements VerdictLogServer.Listener {
  private static final int HOLDS = Integer.getInteger("holds", 10_000_000);
  private static final int AN_EPOCH = Integer.getInteger("holds.anEpoch", 500);
  private static final int YOUNG_EPOCHS = 330;
  private static final int A_RECORD = 5_000;
  private static final int RECORDS_IN_FLIGHT = 8;
  private static final Layout LAYOUT = new Layout(List.of(0), 1);
  private static final Rulebook RULES =
      Rulebook.of(
          Rules.compile(
              """
              event hold()
              event capture()
              rule captured on h: hold at a expect eventually[0,25920000] capture at a
              """,
              new Topology(List.of("a"), Map.of())));

  private static final ControlLink GENEROUS =
      (report, onAnswer) -> {
        if (report.isFirst() || report.standing().grant().equals(ChainMark.NONE)) {
          var grant = new EpochGrant(new ChainMark(1, 0), ChainMark.NONE, 1, 0, Epochs.MAX);
          onAnswer.accept(new ControlAnswer.Terms(1, null, grant, 0, false, Optional.empty()));
        }
      };

  @TempDir Path root;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private VerdictProducer producer = new VerdictProducer(LAYOUT, 0, 1, 1, RULES);
  private Optional<VerdictLogServer> hub = Optional.empty();
  private int hubSeat;
  private long hubTerm;
  private long bytesFromOwner;
  private long bytesToOwner;

  @Test
  void run() throws IOException {
    try (var cluster = new Cluster<LogPartition>(root, 3, ShelfBenchmark::open)) {
      cluster.tuning = given -> Settings.defaults(given.process(), given.directory());
      cluster.startAll();
      serveUntil(cluster, () -> producer.leased());
      measure(cluster, "opening and shelving", HOLDS, () -> openHolds(cluster));
      measure(cluster, "verdicts at random", HOLDS / 25, () -> decideAtRandom(cluster, HOLDS / 25));
      measure(cluster, "failover of the owner", 1, () -> failOver(cluster));
      int dead = cluster.leader();
      cluster.cutOff(dead);
      measure(cluster, "failover of the log", 1, () -> decideAtRandom(cluster, 1));
      cluster.kill(dead);
      measure(cluster, "restart of a replica", 1, () -> catchUp(cluster, dead));
      cluster.kill(dead);
      cluster.wipe(dead);
      measure(cluster, "a replica with an empty disk", 1, () -> catchUp(cluster, dead));
      measure(cluster, "verdicts in order", HOLDS, () -> decideAll(cluster));
      checkVerdicts(cluster.at(dead));
    }
  }

  private static LogPartition open(Store store, Group group, Leadership host) {
    return store.openPartition(
        group, () -> new VerdictStateMachine(LAYOUT, 0, RULES), EpochOffset.NONE, host);
  }

  private void openHolds(Cluster<LogPartition> cluster) {
    List<Event> events = Collections.nCopies(AN_EPOCH, new Event(0, new long[0], Event.NO_TEXTS));
    for (int epoch = 0; epoch < HOLDS / AN_EPOCH; epoch++) {
      producer.pending().declare(epoch, events);
      producer.shelved().shelveBefore(epoch - YOUNG_EPOCHS, _ -> _ -> true);
      if (epoch % Math.ceilDiv(A_RECORD, AN_EPOCH) == 0) {
        report(cluster, RECORDS_IN_FLIGHT);
      }
    }
    report(cluster, 0);
  }

  private void decideAtRandom(Cluster<LogPartition> cluster, int count) {
    for (int left = count; left > 0; left--) {
      decide(random.nextLong((producer.shelved().end() - 1) * AN_EPOCH));
      if (left % A_RECORD == 0) {
        report(cluster, RECORDS_IN_FLIGHT);
      }
    }
    report(cluster, 0);
  }

  /** It repeats the verdicts that were given before. */
  private void decideAll(Cluster<LogPartition> cluster) {
    producer.shelved().shelveBefore(producer.pending().next(), _ -> _ -> true);
    while (producer.pending().openInstances() > 0) {
      producer.pending().declare(producer.pending().next(), List.of());
      report(cluster, 0);
    }
    for (int hold = 0; hold < HOLDS; hold++) {
      decide(hold);
      if (hold % (10 * A_RECORD) == 0) {
        report(cluster, 2);
      }
    }
    report(cluster, 0);
    assertThat(producer.openInstances()).isZero();
  }

  private void decide(long hold) {
    var key = new ShelfKey(hold / AN_EPOCH, (int) (hold % AN_EPOCH), 0);
    producer.shelved().decide(key, Verdict.MET, null);
  }

  private void failOver(Cluster<LogPartition> cluster) {
    long open = producer.openInstances();
    producer = new VerdictProducer(LAYOUT, 0, 2, 2, RULES);
    serveUntil(cluster, () -> producer.leased());
    assertThat(producer.openInstances()).isEqualTo(open);
    decideAtRandom(cluster, 1);
  }

  private static void catchUp(Cluster<LogPartition> cluster, int seat) {
    long end = cluster.at(cluster.leader()).end();
    cluster.revive(seat);
    Cluster.await("it has caught up", () -> cluster.at(seat).end() >= end);
  }

  private static void checkVerdicts(LogPartition replica) throws IOException {
    Cluster.await("all are logged", () -> replica.end() >= HOLDS);
    var seen = new BitSet(HOLDS);
    for (long next = 0; next < replica.end(); ) {
      for (StoredBlock block : replica.peek(next, 1 << 20)) {
        new VerdictBlock(block.bytes())
            .replay((_, _, epoch, index, _, _) -> seen.set((int) epoch * AN_EPOCH + index));
        next = block.end();
      }
    }
    assertThat(replica.end()).isEqualTo(HOLDS);
    assertThat(seen.nextClearBit(0)).isEqualTo(HOLDS);
  }

  private void report(Cluster<LogPartition> cluster, int unacknowledged) {
    producer.writeNews(nowMs());
    producer.requestPromptAck();
    long stamp = producer.newsStamp() - unacknowledged;
    serveUntil(cluster, () -> producer.logged(stamp));
  }

  private void serveUntil(Cluster<LogPartition> cluster, BooleanSupplier isDone) {
    for (boolean isFirst = true; isFirst || !isDone.getAsBoolean(); isFirst = false) {
      LockSupport.parkNanos(isFirst ? 0 : 500_000);
      if (hub.isEmpty() || cluster.leader() != hubSeat || cluster.termLed(hubSeat) != hubTerm) {
        moveHub(cluster);
      }
      VerdictLogServer server = hub.orElseThrow();
      producer.drain(
          nowMs(),
          message -> {
            bytesFromOwner += message.length;
            server.receive(0, 0, message, nowMs());
          });
      server.step(nowMs());
      for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
        task.run();
      }
      assertThat(producer.deposedBecause()).isEmpty();
    }
  }

  private void moveHub(Cluster<LogPartition> cluster) {
    hubSeat = cluster.leader();
    hubTerm = cluster.termLed(hubSeat);
    Partition proposer = cluster.at(hubSeat).proposer(hubTerm);
    Partition onThisThread =
        (command, onReply) ->
            proposer.propose(command, reply -> inbox.add(() -> onReply.accept(reply)));
    hub = Optional.of(new VerdictLogServer(LAYOUT, 0, 100, 1 << 24, onThisThread, GENEROUS, this));
    producer.resendNow();
  }

  @Override
  public void send(int owner, int replica, byte[] message, boolean urgent) {
    bytesToOwner += message.length;
    producer.receive(message, nowMs());
  }

  @Override
  public void sendToEveryReplica(int to, byte[] message) {}

  @Override
  public void leased(int owner, int replica, long fencingToken) {}

  private void measure(Cluster<LogPartition> cluster, String what, long count, Runnable phase) {
    long startNanos = System.nanoTime();
    Duration cpu = cpu();
    bytesFromOwner = 0;
    bytesToOwner = 0;
    phase.run();
    double wallMicros = (System.nanoTime() - startNanos) / 1e3;
    double cpuMicros = cpu().minus(cpu).toNanos() / 1e3;
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "%-30s each %.2f us, CPU %.2f; bytes %.2f from the owner, %.2f to it; then heap %d MiB, snapshot %d kB, shelf %d MB%n",
        what,
        wallMicros / count,
        cpuMicros / count,
        (double) bytesFromOwner / count,
        (double) bytesToOwner / count,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        bytesOf(cluster, "snapshot") / 1_000,
        bytesOf(cluster, ".*\\.shelf") / 1_000_000);
  }

  private static long bytesOf(Cluster<LogPartition> cluster, String names) {
    return cluster.files(cluster.leader(), names).stream()
        .mapToLong(f -> f.toFile().length())
        .sum();
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}

package obligo.testbed.load;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.Completion;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.cli.traffic.Floorplan;
import obligo.cli.traffic.MeteredNetwork;
import obligo.cli.traffic.Sites;
import obligo.control.JournalEnd;
import obligo.engine.Monitor;
import obligo.engine.NodeMonitor;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Settings;
import obligo.node.report.ObligationCounts;
import obligo.verdicts.VerdictStateMachine;

/** One workload on one {@link VirtualCluster}. Its totals leave out the warm-up. */
final class LoadRun {
  static final int EPOCH_MS = 1000 / EPOCHS_PER_SECOND;

  private static final long START_MS = 2_000;
  private static final int MOST_EPOCHS_TO_FINISH = 1_200;

  /** Closing ends every open instance at once. That is no steady load, so it comes later. */
  private static final int EPOCHS_BEFORE_CLOSING = 10;

  /**
   * What happened in one second of a run.
   *
   * @param cores the time that all participants were charged
   * @param busiestCores the time that the busiest participant was charged
   * @param droppedPackets by the full queues of links, since their monitors began
   */
  record Second(
      int number,
      long events,
      long monitoringBytes,
      double cores,
      String busiest,
      double busiestCores,
      long droppedPackets) {
    double bytesAnEvent() {
      return (double) monitoringBytes / Math.max(1, events);
    }
  }

  private final Load load;
  private final Layout layout;
  private final VirtualTime time = new VirtualTime();
  private final MeteredNetwork meter;
  private final VirtualCluster cluster;
  private final Disks disks;
  private final SplittableRandom saveTimes;
  private final long[] lastSavedMs;
  private final BatchBytes codec;
  private final CpuUsage cpu;
  private final long[] events;
  private final List<Second> course = new ArrayList<>();
  private Optional<Disturbance> disturbance = Optional.empty();
  private List<Integer> targets = List.of();
  private Baseline baseline = Baseline.ZERO;
  private ObligationCounts obligations = ObligationCounts.ZERO;
  private long clusterNanos;

  LoadRun(Load load, Settings settings, Capacity capacity, Disks disks, boolean parallel) {
    Floorplan floorplan = load.floorplan();
    this.load = load;
    this.layout = floorplan.layout();
    this.meter =
        new MeteredNetwork(layout, floorplan.sites(), time, settings.datagrams(), capacity) {
          @Override
          protected long commitMs() {
            return disks.commitMs();
          }
        };
    this.cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(load.rules(), layout, settings.tuning(), load.seed(), parallel),
            time,
            meter,
            load.subscriber(
                () -> time.nowMs() + disks.commitMs() + Sites.SUBSCRIBER_MS - START_MS));
    this.disks = disks;
    this.lastSavedMs = new long[layout.nodes()];
    this.saveTimes = new SplittableRandom(load.seed());
    this.codec = new BatchBytes(load.rules().schema(), layout.nodes());
    this.cpu = CpuUsage.none(layout.participants());
    this.events = new long[layout.participants()];
  }

  /** Call it before the run. */
  void plan(Disturbance planned) {
    disturbance = Optional.of(planned);
    targets = planned.namedIn(cluster);
  }

  /** Runs every epoch, and tells of each second when it is over. */
  void run(int warmupSeconds, Consumer<Second> afterSecond) {
    cluster.start();
    cluster.runFor(START_MS + EPOCH_MS);
    for (int second = 0; second < load.phases().seconds(); second++) {
      course.add(runSecond(second, second >= warmupSeconds));
      afterSecond.accept(course.getLast());
    }
    meter.count(false);
  }

  private Second runSecond(int second, boolean steady) {
    disturbance.filter(it -> it.second() == second).ifPresent(this::begin);
    meter.count(steady);
    CpuUsage before = CpuUsage.of(cluster);
    long bytesBefore = meter.bytesEver();
    ObligationCounts obligationsBefore = meter.obligationsEver();
    int end = Math.min((second + 1) * EPOCHS_PER_SECOND, load.phases().epochs());
    long sent = 0;
    for (int epoch = second * EPOCHS_PER_SECOND; epoch < end; epoch++) {
      sent += runEpoch(epoch, steady);
    }
    CpuUsage after = CpuUsage.of(cluster);
    CpuUsage used = CpuUsage.none(layout.participants());
    used.add(before, after);
    if (steady) {
      cpu.add(before, after);
      obligations = obligations.plus(meter.obligationsEver().minus(obligationsBefore));
    }
    int busiest = used.busiestOf(participants());
    return new Second(
        second,
        sent,
        meter.bytesEver() - bytesBefore,
        Arrays.stream(used.chargedNanos()).sum() / 1e9,
        nameOf(busiest),
        used.chargedNanos()[busiest] / 1e9,
        participants()
            .mapToLong(it -> cluster.leader(it).map(VirtualMonitor::droppedPackets).orElse(0L))
            .sum());
  }

  private void begin(Disturbance due) {
    if (targets.isEmpty() && due.kind() == Disturbance.Kind.SLOWDOWN) {
      participants().forEach(each -> due.hit(each, cluster, time));
    } else if (targets.isEmpty() && due.kind() != Disturbance.Kind.SURGE) {
      IntStream among = due.kind() == Disturbance.Kind.LOSS ? hubs() : nodes();
      targets = List.of(CpuUsage.of(cluster).busiestOf(among));
    }
    targets.forEach(target -> due.hit(target, cluster, time));
  }

  /** Returns how many events the epoch has. */
  private long runEpoch(int epoch, boolean steady) {
    List<Load.Sent> sent = load.send(epoch);
    for (int node : nodes().toArray()) {
      if (steady) {
        baseline = baseline.plus(sent.get(node).baseline());
        events[node] += sent.get(node).baseline().events();
        events[layout.hubOf(node)] += sent.get(node).baseline().events();
      }
      // A journal saves in order, so a slow save holds up the next.
      long saveMs = disks.saveMs(saveTimes, sent.get(node).baseline().events());
      long sentMs = time.nowMs();
      lastSavedMs[node] = Math.max(lastSavedMs[node] + 1, sentMs + saveMs);
      time.at(lastSavedMs[node], () -> save(node, sent.get(node).batches(), sentMs));
    }
    long startNanos = System.nanoTime();
    cluster.runFor(EPOCH_MS);
    clusterNanos += steady ? System.nanoTime() - startNanos : 0;
    load.catchUp();
    nodes().parallel().forEach(node -> cluster.journal(node).pack(codec));
    return sent.stream().mapToLong(it -> it.baseline().events()).sum();
  }

  private void save(int node, List<Batch> batches, long sentMs) {
    batches.forEach(batch -> cluster.save(node, batch));
    cluster
        .leader(node)
        .ifPresent(it -> ((NodeMonitor) it.monitor()).noteSave(time.nowMs() - sentMs));
  }

  /**
   * Closes the nodes, and waits for the verdicts that are left. Any that never come are missing.
   */
  void finish() {
    cluster.runFor((long) EPOCHS_BEFORE_CLOSING * EPOCH_MS);
    nodes().filter(node -> !cluster.journal(node).closed()).forEach(this::close);
    var completion = new Completion(cluster);
    for (int waited = 0; waited < MOST_EPOCHS_TO_FINISH && !completion.reached(); waited++) {
      cluster.runFor(EPOCH_MS);
      load.catchUp();
    }
  }

  private void close(int node) {
    Position end = cluster.journal(node).position();
    cluster.save(node, Batch.closing(end));
    cluster.control().endJournal(new JournalEnd(node, JournalEnd.CLOSE, end.epoch()));
  }

  Layout layout() {
    return layout;
  }

  MeteredNetwork meter() {
    return meter;
  }

  ObligationCounts obligations() {
    return obligations;
  }

  Baseline baseline() {
    return baseline;
  }

  /** Real time in the monitors, the state machines and what joins them up. */
  long clusterNanos() {
    return clusterNanos;
  }

  CpuUsage cpu() {
    return cpu;
  }

  List<Second> course() {
    return course;
  }

  /** Those whom the disturbance hit. */
  List<String> targets() {
    return targets.stream().map(this::nameOf).toList();
  }

  String nameOf(int participant) {
    return Disturbance.nameOf(cluster, participant);
  }

  /** A node's own, or those of all a hub's nodes. */
  long events(int participant) {
    return events[participant];
  }

  Monitor monitor(int participant) {
    return cluster.leader(participant).orElseThrow().monitor();
  }

  VerdictStateMachine stateMachine(int hub) {
    return cluster.partitionOf(hub).stateMachine();
  }

  IntStream nodes() {
    return IntStream.range(0, layout.nodes());
  }

  IntStream hubs() {
    return IntStream.range(layout.nodes(), layout.participants());
  }

  IntStream participants() {
    return IntStream.range(0, layout.participants());
  }
}

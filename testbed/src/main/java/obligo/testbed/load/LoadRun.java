package obligo.testbed.load;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Completion;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.monitor.Monitor;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Settings;
import obligo.testbed.workload.Sizing;
import obligo.verdicts.Register;

/** One workload on one healthy {@link VirtualCluster}. What it measures leaves out the warm-up. */
final class LoadRun {
  static final int WARMUP_EPOCHS = 40;

  private static final int EPOCH_MS = 1000 / Sizing.EPOCHS_PER_SECOND;
  private static final long START_MS = 2_000;
  private static final int MOST_EPOCHS_TO_FINISH = 600;

  private final Load load;
  private final Layout layout;
  private final VirtualTime time = new VirtualTime();
  private final Meter meter;
  private final VirtualCluster cluster;
  private final SplittableRandom saveTimes;
  private final BatchBytes codec;
  private final long[] monitorNanos;
  private final long[] registerNanos;
  private final long[] events;
  private Baseline baseline = Baseline.ZERO;
  private long clusterNanos;

  LoadRun(Load load, Settings settings, boolean parallel) {
    Floorplan floorplan = load.floorplan();
    this.load = load;
    this.layout = floorplan.layout();
    this.meter = new Meter(layout, floorplan.sites(), time, settings.datagrams());
    this.cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(load.rules(), layout, settings.tuning(), load.seed(), parallel),
            time,
            meter,
            (rule, node, epoch, index, verdict, _) ->
                load.note(rule, node, epoch, index, verdict, time.nowMs() + Sites.SUBSCRIBER_MS));
    this.saveTimes = new SplittableRandom(load.seed());
    this.codec = new BatchBytes(load.rules().schema(), layout.nodes());
    this.monitorNanos = new long[layout.participants()];
    this.registerNanos = new long[layout.participants()];
    this.events = new long[layout.participants()];
  }

  static long endOfEpochMs(long epoch) {
    return epoch < Epochs.MAX ? START_MS + (epoch + 1) * EPOCH_MS : Epochs.FOREVER;
  }

  /** Runs every epoch, and tells of each when it is over. */
  void run(IntConsumer afterEpoch) {
    warmUp(WARMUP_EPOCHS, afterEpoch);
    measureFrom(WARMUP_EPOCHS, afterEpoch);
  }

  void warmUp(int epochs, IntConsumer afterEpoch) {
    cluster.sharePlans();
    cluster.start();
    cluster.runFor(START_MS + EPOCH_MS);
    for (int epoch = 0; epoch < epochs; epoch++) {
      runEpoch(epoch);
      afterEpoch.accept(epoch);
    }
  }

  void measureFrom(int firstEpoch, IntConsumer afterEpoch) {
    meter.count(true);
    baseline = Baseline.ZERO;
    clusterNanos = 0;
    Arrays.setAll(monitorNanos, this::busyNanos);
    Arrays.setAll(registerNanos, this::registerBusyNanos);
    Arrays.fill(events, 0);
    for (int epoch = firstEpoch; epoch < load.epochs(); epoch++) {
      runEpoch(epoch);
      afterEpoch.accept(epoch);
    }
    meter.count(false);
    Arrays.setAll(monitorNanos, participant -> busyNanos(participant) - monitorNanos[participant]);
    Arrays.setAll(registerNanos, each -> registerBusyNanos(each) - registerNanos[each]);
  }

  private void runEpoch(int epoch) {
    List<Load.Sent> sent = load.send(epoch);
    for (int node : nodes().toArray()) {
      baseline = baseline.plus(sent.get(node).baseline());
      events[node] += sent.get(node).baseline().events();
      events[layout.hubOf(node)] += sent.get(node).baseline().events();
      // Disks do not finish in step, and a relay would gain unfairly if they did.
      long saveMs = Sites.SAVE_MS / 2L * saveTimes.nextInt(1, 5);
      time.after(
          saveMs, () -> sent.get(node).batches().forEach(batch -> cluster.save(node, batch)));
    }
    long startNanos = System.nanoTime();
    cluster.runFor(EPOCH_MS);
    clusterNanos += System.nanoTime() - startNanos;
    load.catchUp();
    nodes().parallel().forEach(node -> cluster.journal(node).pack(codec));
  }

  /** Closes the nodes, and checks the verdicts that are left. Any that never come are missing. */
  void finish() {
    nodes()
        .filter(node -> !cluster.journal(node).closed())
        .forEach(node -> cluster.save(node, Batch.closing(cluster.journal(node).position())));
    var completion = new Completion(cluster);
    for (int waited = 0; waited < MOST_EPOCHS_TO_FINISH && !completion.reached(); waited++) {
      cluster.runFor(EPOCH_MS);
      load.catchUp();
    }
  }

  Layout layout() {
    return layout;
  }

  Meter meter() {
    return meter;
  }

  Baseline baseline() {
    return baseline;
  }

  /** Real time in the monitors, the registers and what joins them up. */
  long clusterNanos() {
    return clusterNanos;
  }

  /** Processor time in one participant's monitor. */
  long monitorNanos(int participant) {
    return monitorNanos[participant];
  }

  /** Processor time in a hub's register. */
  long registerNanos(int participant) {
    return registerNanos[participant];
  }

  /** A node's own, or those of all a hub's nodes. */
  long events(int participant) {
    return events[participant];
  }

  Monitor monitor(int participant) {
    return cluster.leader(participant).orElseThrow().monitor();
  }

  Register register(int hub) {
    return cluster.partitionOf(hub).register();
  }

  private long registerBusyNanos(int participant) {
    return layout.isHub(participant) ? cluster.partitionOf(participant).busyNanos() : 0;
  }

  private long busyNanos(int participant) {
    return cluster.leader(participant).map(VirtualMonitor::busyNanos).orElse(0L);
  }

  private IntStream nodes() {
    return IntStream.range(0, layout.nodes());
  }
}

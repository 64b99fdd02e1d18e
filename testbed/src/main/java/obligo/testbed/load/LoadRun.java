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
import obligo.model.Layout;
import obligo.model.Position;
import obligo.monitor.Monitor;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.Scorecard;
import obligo.testbed.workload.Ledger;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sheet;
import obligo.testbed.workload.Sizing;
import obligo.verdicts.Register;

/** One workload on one healthy {@link VirtualCluster}. What it measures leaves out the warm-up. */
final class LoadRun {
  static final int WARMUP_EPOCHS = 40;

  private static final int EPOCH_MS = 1000 / Sizing.EPOCHS_PER_SECOND;
  private static final long START_MS = 2_000;
  private static final int MOST_EPOCHS_TO_FINISH = 600;

  private final Meridian workload;
  private final Layout layout;
  private final VirtualTime time = new VirtualTime();
  private final Meter meter;
  private final Scorecard scorecard;
  private final VirtualCluster cluster;
  private final List<Ledger> ledgers;
  private final List<Collector> collectors;
  private final SplittableRandom saveTimes;
  private final BatchBytes codec;
  private final long[] monitorNanos;
  private final long[] registerNanos;
  private final long[] events;
  private Baseline baseline = Baseline.ZERO;
  private long clusterNanos;

  LoadRun(Meridian workload, Strain strain, Settings settings, boolean parallel) {
    Floorplan floorplan = Floorplan.of(workload);
    Strain.Strained strained = strain.apply(workload.rules());
    int[] origins = strained.origins().stream().mapToInt(Integer::intValue).toArray();
    long seed = workload.sizing().seed();
    this.workload = workload;
    this.layout = floorplan.layout();
    this.meter = new Meter(layout, floorplan.sites(), time, settings.datagrams());
    this.scorecard =
        new Scorecard(workload, WARMUP_EPOCHS, epoch -> START_MS + (epoch + 1) * EPOCH_MS);
    this.cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(strained.rules(), layout, settings.tuning(), seed, parallel),
            time,
            meter,
            (rule, node, epoch, index, verdict, _) ->
                scorecard.note(
                    origins[rule],
                    node,
                    epoch,
                    index,
                    verdict,
                    time.nowMs() + Sites.SUBSCRIBER_MS));
    this.ledgers = nodes().mapToObj(workload::ledger).toList();
    this.collectors = nodes().parallel().mapToObj(_ -> new Collector(workload.rules())).toList();
    this.saveTimes = new SplittableRandom(seed);
    this.codec = new BatchBytes(workload.rules().schema(), layout.nodes());
    this.monitorNanos = new long[layout.participants()];
    this.registerNanos = new long[layout.participants()];
    this.events = new long[layout.participants()];
  }

  /** The workload whose steady part has this size. */
  static Meridian withWarmup(Sizing s) {
    int seconds = s.seconds() + WARMUP_EPOCHS / Sizing.EPOCHS_PER_SECOND;
    return new Meridian(new Sizing(s.variant(), s.nodes(), s.rate(), s.rules(), seconds, s.seed()));
  }

  /** Runs every epoch, and tells of each when it is over. */
  void run(IntConsumer afterEpoch) {
    cluster.sharePlans();
    cluster.start();
    cluster.runFor(START_MS + EPOCH_MS);
    for (int epoch = 0; epoch < workload.sizing().epochs(); epoch++) {
      if (epoch == WARMUP_EPOCHS) {
        meter.count(true);
        baseline = Baseline.ZERO;
        clusterNanos = 0;
        Arrays.setAll(monitorNanos, this::busyNanos);
        Arrays.setAll(registerNanos, this::registerBusyNanos);
        Arrays.fill(events, 0);
      }
      runEpoch(epoch);
      afterEpoch.accept(epoch);
    }
    meter.count(false);
    Arrays.setAll(monitorNanos, participant -> busyNanos(participant) - monitorNanos[participant]);
    Arrays.setAll(registerNanos, each -> registerBusyNanos(each) - registerNanos[each]);
  }

  private void runEpoch(int epoch) {
    record Sent(Batch batch, Baseline baseline) {}
    scorecard.expectEpoch(epoch);
    List<Sent> sent =
        nodes()
            .parallel()
            .mapToObj(
                node -> {
                  Sheet sheet = ledgers.get(node).next();
                  scorecard.expect(node, sheet);
                  return new Sent(sheet.batch(), sheet.weigh(collectors.get(node)));
                })
            .toList();
    for (int node : nodes().toArray()) {
      baseline = baseline.plus(sent.get(node).baseline());
      events[node] += sent.get(node).baseline().events();
      events[layout.hubOf(node)] += sent.get(node).baseline().events();
      // Disks do not finish in step, and a relay would gain unfairly if they did.
      long saveMs = Sites.SAVE_MS / 2L * saveTimes.nextInt(1, 5);
      time.after(saveMs, () -> cluster.save(node, sent.get(node).batch()));
    }
    long startNanos = System.nanoTime();
    cluster.runFor(EPOCH_MS);
    clusterNanos += System.nanoTime() - startNanos;
    scorecard.check();
    nodes().parallel().forEach(node -> cluster.journal(node).pack(codec));
  }

  /** Closes the nodes, and checks the verdicts that are left. Any that never come are missing. */
  void finish() {
    var end = new Position(workload.sizing().epochs(), 0);
    nodes().forEach(node -> cluster.save(node, Batch.closing(end)));
    var completion = new Completion(cluster);
    for (int waited = 0; waited < MOST_EPOCHS_TO_FINISH && !completion.reached(); waited++) {
      cluster.runFor(EPOCH_MS);
      scorecard.check();
    }
  }

  Layout layout() {
    return layout;
  }

  Meter meter() {
    return meter;
  }

  Scorecard scorecard() {
    return scorecard;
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

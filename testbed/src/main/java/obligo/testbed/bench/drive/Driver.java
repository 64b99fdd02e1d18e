package obligo.testbed.bench.drive;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.client.Ledger;
import obligo.client.Subscriber;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.gauge.Gauge;
import obligo.testbed.bench.gauge.KernelGauge;
import obligo.testbed.bench.plan.Schedule;

/** Feeds some machines' nodes in real time, checks their verdicts, and watches their processes. */
public final class Driver implements AutoCloseable {
  /** How long it goes on reading after the last verdict, in case one comes again. */
  private static final int LINGER_SECONDS = 2;

  private static final int PATIENCES_IN_ALL = 4;

  private final Assignment assignment;
  private final Part.Run run;
  private final Schedule schedule;
  private final List<String> nodes;
  private final Workload.Playback playback;
  private final Delays batchDelays;
  private final List<Feeder> feeders = new ArrayList<>();
  private final List<Gauge> gauges;
  private final KernelGauge kernel;
  private final List<Subscriber> subscribers;
  private final Crew crew = new Crew();

  /** The workload must have been prepared. */
  public Driver(Workload workload, Assignment assignment, Part.Run run, Schedule schedule) {
    this.assignment = assignment;
    this.run = run;
    this.schedule = schedule;
    nodes = workload.rules().topology().nodes();
    playback = workload.play(assignment, run.named(), schedule);
    batchDelays = new Delays(run.phases());
    gauges =
        assignment.processes().stream()
            .map(it -> new Gauge(it, assignment.connection(), run.phases()))
            .toList();
    kernel = new KernelGauge(assignment.connection().deployment(), gauges, run.phases());
    subscribers = assignment.subscribers();
  }

  /**
   * Runs until every verdict has come.
   *
   * @param patience how long to wait after the last epoch while none comes. A cluster that has
   *     fallen far behind may yield a few for ever, so it gets four times as long in all
   */
  public Part drive(Duration patience, Consumer<Progress> progress) throws InterruptedException {
    start();
    schedule.awaitEnd(-1);
    Duration cpuAtStart = ownCpu();
    int quietSeconds = 0;
    long verdicts = 0;
    boolean complete = false;
    for (int second = 1; crew.failures().isEmpty(); second++) {
      // Half an epoch on, the gauges have their readings and the last batches have been counted.
      schedule.await((long) second * EPOCHS_PER_SECOND, 0.5);
      Findings findings = playback.findingsAt((long) second * EPOCHS_PER_SECOND);
      progress.accept(new Progress(second, findings, playback.takeWorstDelay(), steadySoFar()));
      long came = findings.right() + findings.mistaken();
      quietSeconds = came > verdicts || second <= run.phases().seconds() ? 0 : quietSeconds + 1;
      verdicts = came;
      if (!complete && quietSeconds > 0 && feeders.stream().allMatch(Feeder::isDone)) {
        // The last verdicts may still be on their way from the log, so the lingering starts now.
        complete = playback.isComplete();
        // Asking processes that are down takes seconds, and those count towards giving up.
        int now = Math.max(second, (int) (schedule.nanosSinceStart() / 1_000_000_000));
        quietSeconds = complete ? 0 : quietSeconds + now - second;
        second = now;
      }
      if (complete && quietSeconds >= LINGER_SECONDS) {
        break;
      } else if (!complete && quietSeconds >= patience.toSeconds()) {
        crew.fail(
            "gave up on "
                + assignment.machines()
                + " after "
                + quietSeconds
                + " s with no verdict");
      } else if (!complete
          && second - run.phases().seconds() >= PATIENCES_IN_ALL * patience.toSeconds()) {
        crew.fail("gave up on " + assignment.machines() + ", whose verdicts were still coming");
      }
    }
    return part(ownCpu().minus(cpuAtStart));
  }

  @Override
  public void close() {
    crew.close();
    subscribers.forEach(Subscriber::close);
  }

  private void start() {
    subscribers.forEach(
        subscriber -> crew.start("subscriber", () -> subscriber.run(playback.sink())));
    gauges.forEach(gauge -> crew.start("gauge", () -> gauge.watch(schedule)));
    crew.start("kernel", () -> kernel.watch(schedule));
    assignment.ledgers().forEach(this::feed);
  }

  private void feed(int node, Ledger ledger) {
    Feeder.Source source = playback.sourceOf(node, ledger, crew);
    var feeder = new Feeder(nodes.get(node), source, ledger, run.phases(), schedule);
    feeders.add(feeder);
    crew.start("feeding " + nodes.get(node), () -> feeder.send(batchDelays));
  }

  private Report steadySoFar() {
    Traffic traffic =
        gauges.stream().map(it -> it.usage().steady()).reduce(Traffic.ZERO, Traffic::plus);
    return new Report(run.settings().journal(), 0, baseline(Feeder::steady), traffic);
  }

  private Baseline baseline(Function<Feeder, Baseline> period) {
    return feeders.stream().map(period).reduce(Baseline.ZERO, Baseline::plus);
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private Part part(Duration cpu) {
    Assessment checked = playback.assessment();
    Histograms histograms = checked.histograms();
    batchDelays.addTo(histograms);
    return new Part(
        run,
        assignment.machines(),
        baseline(Feeder::steady),
        baseline(Feeder::whole),
        checked.findings(),
        checked.late(),
        histograms.encoded(),
        playback.unchecked(),
        gauges.stream().map(Gauge::usage).toList(),
        kernel.comparison(),
        cpu.toMillis() / 1000.0,
        List.of(),
        crew.failures());
  }
}

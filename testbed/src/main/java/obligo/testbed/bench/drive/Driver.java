package obligo.testbed.bench.drive;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.client.Ledger;
import obligo.client.Subscriber;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Checker;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.gauge.Gauge;
import obligo.testbed.bench.gauge.KernelGauge;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Meridian;

/** Feeds some machines' nodes in real time, checks their verdicts, and watches their processes. */
public final class Driver implements AutoCloseable {
  /** How long it goes on reading after the last verdict, in case one comes again. */
  private static final int LINGER_SECONDS = 2;

  private final Meridian workload;
  private final Assignment assignment;
  private final Part.Run run;
  private final Schedule schedule;
  private final Inspection inspection;
  private final Delays batchDelays;
  private final List<Feeder> feeders = new ArrayList<>();
  private final List<Gauge> gauges;
  private final KernelGauge kernel;
  private final List<Subscriber> subscribers;
  private final Weigher weigher;
  private final Crew crew = new Crew();

  public Driver(Meridian workload, Assignment assignment, Part.Run run, Schedule schedule) {
    this.workload = workload;
    this.assignment = assignment;
    this.run = run;
    this.schedule = schedule;
    inspection = new Inspection(workload, run, assignment.owners(), schedule::millisSinceEnd);
    weigher = new Weigher(workload.rules());
    batchDelays = new Delays(run.plan());
    gauges =
        assignment.processes().stream()
            .map(it -> new Gauge(it, assignment.connection(), run.plan()))
            .toList();
    kernel = new KernelGauge(assignment.connection().deployment(), gauges, run.plan());
    subscribers = assignment.subscribers();
  }

  /**
   * Runs until every verdict has come.
   *
   * @param patience how long to wait after the last epoch while none comes
   */
  public Part drive(Duration patience, Consumer<Progress> progress) throws InterruptedException {
    start();
    int quietSeconds = 0;
    long verdicts = 0;
    for (int second = 1; crew.failures().isEmpty(); second++) {
      // Half an epoch on, the gauges have their readings and the last batches have been counted.
      schedule.await((long) second * EPOCHS_PER_SECOND, 0.5);
      inspection.expectGlobalThrough((long) second * EPOCHS_PER_SECOND);
      Findings findings = inspection.findings();
      progress.accept(new Progress(second, findings, inspection.takeWorstDelay(), steadySoFar()));
      long came = findings.right() + findings.mistaken();
      quietSeconds =
          came > verdicts || second <= run.plan().sizing().seconds() ? 0 : quietSeconds + 1;
      verdicts = came;
      boolean complete = findings.missing() == 0 && feeders.stream().allMatch(Feeder::isDone);
      if (complete && quietSeconds >= LINGER_SECONDS) {
        break;
      } else if (!complete && quietSeconds >= patience.toSeconds()) {
        crew.fail(
            "gave up on "
                + assignment.machines()
                + " after "
                + quietSeconds
                + " s with no verdict");
      }
    }
    return part();
  }

  @Override
  public void close() {
    crew.close();
    subscribers.forEach(Subscriber::close);
  }

  private void start() {
    subscribers.forEach(subscriber -> crew.start("subscriber", () -> subscriber.run(inspection)));
    gauges.forEach(gauge -> crew.start("gauge", () -> gauge.watch(schedule)));
    crew.start("kernel", () -> kernel.watch(schedule));
    assignment.ledgers().forEach(this::feed);
  }

  private void feed(int node, Ledger ledger) {
    String name = workload.topology().nodes().get(node);
    Feeder feeder = new Feeder(node, ledger, run.plan(), schedule, weigher);
    feeders.add(feeder);
    Checker checker = inspection.checker(node);
    IntPredicate isNamed = inspection.dependence(node);
    crew.start("generating " + name, () -> feeder.generate(workload));
    crew.start("judging " + name, () -> feeder.judge(workload, checker, isNamed));
    crew.start("encoding " + name, feeder::encode);
    crew.start("feeding " + name, () -> feeder.send(batchDelays));
  }

  private Report steadySoFar() {
    Traffic traffic =
        gauges.stream().map(it -> it.usage().steady()).reduce(Traffic.ZERO, Traffic::plus);
    return new Report(run.settings().journal(), 0, baseline(Feeder::steady), traffic);
  }

  private Baseline baseline(Function<Feeder, Baseline> period) {
    return feeders.stream().map(period).reduce(Baseline.ZERO, Baseline::plus);
  }

  private Part part() {
    Histograms histograms = new Histograms();
    inspection.addDelaysTo(histograms);
    batchDelays.addTo(histograms);
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new Part(
        run,
        assignment.machines(),
        baseline(Feeder::steady),
        baseline(Feeder::whole),
        inspection.findings(),
        inspection.late(),
        histograms.encoded(),
        gauges.stream().map(Gauge::usage).toList(),
        kernel.comparison(),
        cpu.toMillis() / 1000.0,
        List.of(),
        crew.failures());
  }
}

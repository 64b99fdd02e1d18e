package obligo.testbed.bench.results;

import static obligo.testbed.bench.check.Delays.Measure.ACKNOWLEDGEMENT;
import static obligo.testbed.bench.check.Delays.Measure.DELAY;
import static obligo.testbed.bench.check.Delays.Measure.SENDING;
import static obligo.testbed.bench.plan.Phases.Period.STEADY;
import static obligo.testbed.bench.plan.Phases.Period.WARMUP;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Deployment.Role;
import obligo.node.report.ObligationCounts;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.check.RecordCheck;
import obligo.testbed.bench.check.VerdictRecord;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.gauge.KernelGauge;
import obligo.testbed.bench.gauge.ThreadTimes.Job;
import obligo.testbed.bench.gauge.Usage;
import obligo.testbed.bench.plan.Phases;
import org.HdrHistogram.Histogram;

/** A whole run: the sum of its parts. */
public final class Results {
  private final List<Part> parts;
  private final Assessment assessment;

  /**
   * Takes the parts of one run, in which each machine has had exactly one driver. The checker is
   * called if they only recorded their verdicts.
   */
  public Results(List<Part> parts, Consumer<RecordCheck> checker) {
    this.parts = parts;
    if (parts.stream().map(Part::run).distinct().count() != 1) {
      throw new BadInput("the parts differ in their workload, their --start or their --split");
    }
    for (String machine : run().machines()) {
      long drivers = parts.stream().filter(part -> part.machines().contains(machine)).count();
      if (drivers != 1) {
        throw new BadInput(machine + " must be in exactly one part, but is in " + drivers);
      }
    }
    assessment =
        Stream.concat(parts.stream().map(Results::assessmentIn), checkRecords(checker).stream())
            .reduce(Assessment::plus)
            .orElseThrow();
  }

  private static Assessment assessmentIn(Part part) {
    var histograms = new Histograms();
    histograms.addEncoded(part.histograms());
    return new Assessment(part.findings(), histograms, part.late(), Optional.empty());
  }

  private Optional<Assessment> checkRecords(Consumer<RecordCheck> checker) {
    Optional<RecordCheck> check =
        parts.stream()
            .flatMap(part -> Stream.ofNullable(part.unchecked()))
            .map(VerdictRecord::decode)
            .reduce(VerdictRecord::addAll)
            .map(all -> new RecordCheck(all, run().phases()));
    check.ifPresent(checker);
    return check.map(RecordCheck::assessment);
  }

  Optional<String> checksum() {
    return assessment.checksum();
  }

  Part.Run run() {
    return parts.getFirst().run();
  }

  Findings findings() {
    return assessment.findings();
  }

  /** Of the steady part, the slowest first. */
  List<Late> late() {
    return assessment.late().stream()
        .filter(late -> run().phases().periodOf(late.decidable()) == STEADY)
        .sorted(Comparator.comparingLong(Late::delayMs).reversed())
        .toList();
  }

  long lateVerdicts() {
    return late().stream().mapToLong(Late::count).sum();
  }

  Weather weather() {
    return Weather.of(
        run().phases(), parts.stream().flatMap(part -> part.soundings().stream()).toList(), late());
  }

  List<String> failures() {
    return parts.stream().flatMap(part -> part.failures().stream()).toList();
  }

  public boolean passed() {
    return findings().wrong() == 0 && failures().isEmpty();
  }

  Report steady() {
    return report(findings().steadyExpected(), Part::steady, Usage::steady);
  }

  /** Start-up and closing included. Traffic that a monitor puts off cannot escape this one. */
  Report whole() {
    return report(findings().expected(), Part::whole, Usage::whole);
  }

  Histograms histograms() {
    return assessment.histograms();
  }

  /** Over the defined warm-up and the steady part. */
  Histogram overall(Object... labels) {
    Histogram sum = during(WARMUP, labels);
    sum.add(during(STEADY, labels));
    return sum;
  }

  Histogram during(Phases.Period period, Object... labels) {
    return histograms().sum(Stream.concat(Stream.of(period), Arrays.stream(labels)).toArray());
  }

  /** The largest first. */
  List<Usage> processes() {
    return parts.stream()
        .flatMap(part -> part.processes().stream())
        .sorted(Comparator.comparingDouble(Usage::maxRssMib).reversed())
        .toList();
  }

  ObligationCounts steadyObligations() {
    return processes().stream()
        .map(Usage::steadyObligations)
        .reduce(ObligationCounts.ZERO, ObligationCounts::plus);
  }

  double cpuS() {
    return processes().stream().mapToDouble(Usage::cpuS).sum();
  }

  double steadyCores() {
    return processes().stream().mapToDouble(Usage::steadyCpuS).sum()
        / run().phases().steadySeconds();
  }

  /** The process of this role that took most CPU in the steady part. */
  Usage busiest(Role role) {
    return processes().stream()
        .filter(it -> it.role() == role)
        .max(Comparator.comparingDouble(Usage::steadyCpuS))
        .orElseThrow();
  }

  /**
   * The log process that worked most. Relaying, rendezvous and the log happen nowhere else. Its
   * work includes collecting garbage, serving subscribers and its rules of {@code on epoch}.
   */
  Usage busiestHub() {
    return processes().stream()
        .filter(it -> it.role() == Role.LOG)
        .max(Comparator.comparingDouble(Usage::steadyWorkS))
        .orElseThrow();
  }

  /** The steady cores of these processes' threads, by what they work for. */
  Map<Job, Double> coresByJob(List<Usage> processes) {
    Map<Job, Double> cores = new EnumMap<>(Job.class);
    for (Usage process : processes) {
      process
          .steadyJobsS()
          .forEach((job, s) -> cores.merge(job, s / run().phases().steadySeconds(), Double::sum));
    }
    return cores;
  }

  double hubWork() {
    return busiestHub().steadyWorkS() / run().phases().steadySeconds();
  }

  double steadyCores(Usage process) {
    return process.steadyCpuS() / run().phases().steadySeconds();
  }

  double driverCpuS() {
    return parts.stream().mapToDouble(Part::driverCpuS).sum();
  }

  int maxRssMib() {
    return processes().getFirst().maxRssMib();
  }

  int medianRssMib() {
    return processes().get(processes().size() / 2).maxRssMib();
  }

  KernelGauge.Comparison kernel() {
    return parts.stream()
        .map(Part::kernel)
        .reduce(KernelGauge.Comparison.NONE, KernelGauge.Comparison::plus);
  }

  /** A few lines for a person. */
  public String summary() {
    Findings findings = findings();
    String figures =
        String.format(
            Locale.ROOT,
            """
            verdicts         %,d checked, %,d broken, %,d wrong%s
            shares           %s; %.3f bytes an event
            obligations      %s (steady)
            delay            %s
              steady         %s
              steady broken  %s
              over 500 ms    %,d (steady)
            acknowledgement  %s (steady)
            driver's lag     %s (steady)
            monitor          %.1f cores steady, %.0f s in all; %d MiB at most, %d MiB median
              busiest        %s %.2f cores, %s %.2f
              a hub's work   %.2f cores at most, compiling aside
            kernel's count   %s
            machines         %s
            """,
            findings.expected(),
            findings.broken(),
            findings.wrong(),
            checksum().map(it -> "; checksum " + it).orElse(""),
            steady().shares(),
            steady().bytesAnEvent(),
            steadyObligations().describe(),
            Histograms.describe(overall(DELAY)),
            Histograms.describe(during(STEADY, DELAY)),
            Histograms.describe(during(STEADY, DELAY, Verdict.BROKEN)),
            lateVerdicts(),
            Histograms.describe(during(STEADY, ACKNOWLEDGEMENT)),
            Histograms.describe(during(STEADY, SENDING)),
            steadyCores(),
            cpuS(),
            maxRssMib(),
            medianRssMib(),
            busiest(Role.NODE).name(),
            steadyCores(busiest(Role.NODE)),
            busiest(Role.LOG).name(),
            steadyCores(busiest(Role.LOG)),
            hubWork(),
            describe(kernel()),
            weather().describe());
    return Stream.concat(findings.examples().stream(), failures().stream())
        .reduce(figures, (text, line) -> text + line + "\n");
  }

  private static String describe(KernelGauge.Comparison counts) {
    if (counts.kernel().monitoringBytes() == 0) {
      return "not available";
    }
    return String.format(
        Locale.ROOT,
        "%.3f of the program's for monitoring, %.3f for copies",
        (double) counts.kernel().monitoringBytes() / counts.program().monitoringBytes(),
        (double) counts.kernel().copyBytes() / counts.program().copyBytes());
  }

  private Report report(
      long instances, Function<Part, Baseline> baseline, Function<Usage, Traffic> traffic) {
    return new Report(
        run().settings().journal(),
        instances,
        parts.stream().map(baseline).reduce(Baseline.ZERO, Baseline::plus),
        processes().stream().map(traffic).reduce(Traffic.ZERO, Traffic::plus));
  }
}

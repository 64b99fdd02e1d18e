package obligo.testbed.bench.results;

import static obligo.testbed.bench.check.Delays.Measure.ACKNOWLEDGEMENT;
import static obligo.testbed.bench.check.Delays.Measure.DELAY;
import static obligo.testbed.bench.check.Delays.Measure.SENDING;
import static obligo.testbed.bench.plan.Plan.Period.STEADY;
import static obligo.testbed.bench.plan.Plan.Period.WARMUP;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.node.baseline.Baseline;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.gauge.KernelGauge;
import obligo.testbed.bench.gauge.Usage;
import obligo.testbed.bench.plan.Plan;
import org.HdrHistogram.Histogram;

/** A whole run: the sum of its parts. */
public final class Results {
  private final List<Part> parts;
  private final Histograms histograms = new Histograms();

  /** Takes the parts of one run, in which each machine has had exactly one driver. */
  public Results(List<Part> parts) {
    this.parts = parts;
    if (parts.stream().map(Part::run).distinct().count() != 1) {
      throw new BadInput("the parts differ in their plan, their --start or their --split");
    }
    for (String machine : run().machines()) {
      long drivers = parts.stream().filter(part -> part.machines().contains(machine)).count();
      if (drivers != 1) {
        throw new BadInput(machine + " must be in exactly one part, but is in " + drivers);
      }
    }
    parts.forEach(part -> histograms.addEncoded(part.histograms()));
  }

  Part.Run run() {
    return parts.getFirst().run();
  }

  Findings findings() {
    return parts.stream().map(Part::findings).reduce(Findings.NONE, Findings::plus);
  }

  /** Of the steady part, the slowest first. */
  List<Late> late() {
    return parts.stream()
        .flatMap(part -> part.late().stream())
        .filter(late -> run().plan().periodOf(late.decidable()) == STEADY)
        .sorted(Comparator.comparingLong(Late::delayMs).reversed())
        .toList();
  }

  long lateVerdicts() {
    return late().stream().mapToLong(Late::count).sum();
  }

  Weather weather() {
    return Weather.of(
        run().plan(), parts.stream().flatMap(part -> part.soundings().stream()).toList(), late());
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
    return histograms;
  }

  /** Over the defined warm-up and the steady part. */
  Histogram overall(Object... labels) {
    Histogram sum = during(WARMUP, labels);
    sum.add(during(STEADY, labels));
    return sum;
  }

  Histogram during(Plan.Period period, Object... labels) {
    return histograms.sum(Stream.concat(Stream.of(period), Arrays.stream(labels)).toArray());
  }

  /** The largest first. */
  List<Usage> processes() {
    return parts.stream()
        .flatMap(part -> part.processes().stream())
        .sorted(Comparator.comparingDouble(Usage::maxRssMib).reversed())
        .toList();
  }

  double cpuS() {
    return processes().stream().mapToDouble(Usage::cpuS).sum();
  }

  double steadyCores() {
    return processes().stream().mapToDouble(Usage::steadyCpuS).sum() / run().plan().steadySeconds();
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
            verdicts         %,d checked, %,d broken, %,d wrong
            shares           %s
            delay            %s
              steady         %s
              steady broken  %s
              over 500 ms    %,d (steady)
            acknowledgement  %s (steady)
            driver's lag     %s (steady)
            monitor          %.1f cores steady, %.0f s in all; %d MiB at most, %d MiB median
            kernel's count   %s
            machines         %s
            """,
            findings.expected(),
            findings.broken(),
            findings.wrong(),
            steady().shares(),
            describe(overall(DELAY)),
            describe(during(STEADY, DELAY)),
            describe(during(STEADY, DELAY, Verdict.BROKEN)),
            lateVerdicts(),
            describe(during(STEADY, ACKNOWLEDGEMENT)),
            describe(during(STEADY, SENDING)),
            steadyCores(),
            cpuS(),
            maxRssMib(),
            medianRssMib(),
            describe(kernel()),
            weather().describe());
    return Stream.concat(findings.examples().stream(), failures().stream())
        .reduce(figures, (text, line) -> text + line + "\n");
  }

  private static String describe(Histogram millis) {
    return "p50 %d, p99 %d, p99.9 %d, max %d ms"
        .formatted(
            millis.getValueAtPercentile(50),
            millis.getValueAtPercentile(99),
            millis.getValueAtPercentile(99.9),
            millis.getMaxValue());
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

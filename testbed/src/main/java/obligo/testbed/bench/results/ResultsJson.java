package obligo.testbed.bench.results;

import static obligo.testbed.bench.check.Delays.Measure.ACKNOWLEDGEMENT;
import static obligo.testbed.bench.check.Delays.Measure.DELAY;
import static obligo.testbed.bench.check.Delays.Measure.DELAY_IN_STEP;
import static obligo.testbed.bench.check.Delays.Measure.SENDING;
import static obligo.testbed.bench.plan.Phases.Period.STEADY;
import static obligo.testbed.bench.results.Documents.percentiles;
import static obligo.testbed.bench.results.Documents.shares;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import obligo.model.Verdict;
import obligo.node.deployment.Deployment.Role;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Delays.Need;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.gauge.Usage;
import obligo.testbed.bench.plan.Phases;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A benchmark's report. {@code docs/benchmarks.md} says what each member means. */
public final class ResultsJson {
  private static final int MOST_SLOWEST = 100;
  private static final int MOST_STEPS = 3;

  private final Results results;
  private final Phases phases;

  private ResultsJson(Results results) {
    this.results = results;
    this.phases = results.run().phases();
  }

  public static void save(Results results, Path file) throws IOException {
    Files.writeString(file, new ResultsJson(results).report().toPrettyString() + "\n");
  }

  private ObjectNode report() {
    ObjectNode report = Documents.tree(results.run().description());
    report.put("seconds", phases.steadySeconds()).put("warmup_epochs", phases.warmupEpochs());
    report.put("machines", results.run().machines().size());
    report.put("start_unix_ms", results.run().startUnixMs());
    report.setAll(shares(results.steady()));
    report.put("cross_site_bytes", results.steady().traffic().crossSiteBytes());
    report.set("obligations", Documents.tree(results.steadyObligations()));
    report.put("wrong", results.findings().wrong());
    results.checksum().ifPresent(it -> report.put("checksum", it));
    report.set("delay_ms", delays(labels -> results.overall(DELAY, labels)));
    report.set("steady_delay_ms", delays(labels -> results.during(STEADY, DELAY, labels)));
    report.put("late", results.lateVerdicts());
    report.set("ack_ms", percentiles(results.overall(ACKNOWLEDGEMENT)));
    report.set("steady_ack_ms", percentiles(results.during(STEADY, ACKNOWLEDGEMENT)));
    report.set("driver_lag_ms", percentiles(results.overall(SENDING)));
    report.put("cpu_s", round(results.cpuS())).put("steady_cores", round(results.steadyCores()));
    for (Role role : Role.values()) {
      Usage busiest = results.busiest(role);
      report
          .putObject("busiest_" + name(role))
          .put("name", busiest.name())
          .put("steady_cores", round(results.steadyCores(busiest)));
    }
    report.set("threads", threads(results.processes()));
    report
        .putObject("hub_work")
        .put("name", results.busiestHub().name())
        .put("steady_cores", round(results.hubWork()))
        .set("threads", threads(List.of(results.busiestHub())));
    report.put("max_rss_mib", results.maxRssMib()).put("median_rss_mib", results.medianRssMib());
    report.put("driver_cpu_s", round(results.driverCpuS()));
    report.set("verdicts", Documents.JSON.valueToTree(results.findings()));
    report.set("failures", Documents.JSON.valueToTree(results.failures()));
    report.set("kernel_check", Documents.JSON.valueToTree(results.kernel()));
    report.set("weather", Documents.JSON.valueToTree(results.weather()));
    report.set("whole_run", shares(results.whole()));
    report.set("settings", Documents.JSON.valueToTree(results.run().settings()));
    report.set("split", Documents.JSON.valueToTree(results.run().named()));
    report.set(
        "slowest",
        Documents.JSON.valueToTree(results.late().stream().limit(MOST_SLOWEST).toList()));
    addSagas(report.putObject("saga_delay_ms"));
    addProcesses(report.putArray("processes"));
    addCourse(report.putArray("course"));
    return report;
  }

  /** Of all verdicts, with those of each kind inside. */
  private ObjectNode delays(Function<Object, Histogram> labelled) {
    ObjectNode delays = Documents.delays(labelled);
    needs().forEach(need -> delays.set(name(need), percentiles(labelled.apply(need))));
    return delays;
  }

  private void addSagas(ObjectNode bySteps) {
    for (int steps = 2; steps <= MOST_STEPS; steps++) {
      Histogram delays = results.during(Phases.Period.STEADY, Delays.Measure.DELAY_OF_SAGA, steps);
      if (delays.getTotalCount() > 0) {
        bySteps.set(steps + "_steps", percentiles(delays));
      }
    }
  }

  private void addProcesses(ArrayNode list) {
    for (Usage usage : results.processes()) {
      ObjectNode process = list.addObject();
      process
          .put("name", usage.name())
          .put("steady_cores", round(results.steadyCores(usage)))
          .put("max_rss_mib", usage.maxRssMib())
          .put("messages", usage.steady().messages())
          .put("monitoring_bytes", usage.steady().monitoringBytes())
          .put("copy_bytes", usage.steady().copyBytes())
          .put("cross_site_bytes", usage.steady().crossSiteBytes())
          .put("restarts", usage.restarts())
          .put("missed_samples", usage.missedSamples())
          .set("threads", threads(List.of(usage)));
      addOfNode(process, "steady_ack_ms", Delays.Measure.ACKNOWLEDGEMENT_AT_NODE, usage.name());
      addOfNode(process, "steady_delay_ms", Delays.Measure.DELAY_AT_NODE, usage.name());
    }
  }

  private void addOfNode(ObjectNode process, String member, Delays.Measure measure, String node) {
    results
        .histograms()
        .find(measure, Delays.nodeLabel(node))
        .ifPresent(millis -> process.set(member, percentiles(millis)));
  }

  private ObjectNode threads(List<Usage> processes) {
    ObjectNode threads = Documents.JSON.createObjectNode();
    results
        .coresByJob(processes)
        .forEach((job, cores) -> threads.put(name(job), Math.round(cores * 1000) / 1000.0));
    return threads;
  }

  private void addCourse(ArrayNode course) {
    for (int step = 0; step < phases.steps(); step++) {
      String label = Delays.stepLabel(step);
      Histograms histograms = results.histograms();
      ObjectNode point = course.addObject().put("second", step * phases.stepSeconds());
      point.set("delay_ms", percentiles(histograms.sum(DELAY_IN_STEP, label)));
      point.put("broken", histograms.sum(DELAY_IN_STEP, label, Verdict.BROKEN).getTotalCount());
      needs().forEach(need -> point.set(name(need), percentiles(histograms.sum(label, need))));
      addUsage(point, step);
    }
  }

  private void addUsage(ObjectNode point, int step) {
    List<Usage> processes = results.processes();
    int seconds = Math.min(phases.stepSeconds(), phases.seconds() - step * phases.stepSeconds());
    long cpuMs = processes.stream().mapToLong(usage -> usage.cpuMs()[step]).sum();
    int[] rss =
        processes.stream()
            .mapToInt(it -> it.rssMib()[step])
            .filter(it -> it > 0)
            .sorted()
            .toArray();
    point.put("cores", round(cpuMs / 1000.0 / seconds));
    long events = processes.stream().mapToLong(usage -> usage.events()[step]).sum();
    long bytes = processes.stream().mapToLong(usage -> usage.monitoringBytes()[step]).sum();
    if (events > 0) {
      point.put("bytes_an_event", round((double) bytes / events));
    }
    if (rss.length > 0) {
      point.put("max_rss_mib", rss[rss.length - 1]).put("median_rss_mib", rss[rss.length / 2]);
    }
  }

  private List<Need> needs() {
    return results.run().named().isEmpty() ? List.of() : List.of(Need.values());
  }

  private static String name(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}

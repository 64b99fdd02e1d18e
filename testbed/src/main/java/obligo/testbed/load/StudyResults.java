package obligo.testbed.load;

import static java.util.Comparator.comparingLong;
import static obligo.testbed.bench.check.Delays.Measure.DELAY;
import static obligo.testbed.bench.check.Delays.Measure.DELAY_IN_STEP;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.cli.traffic.MeteredNetwork;
import obligo.cli.traffic.MeteredNetwork.Flow;
import obligo.cli.traffic.MeteredNetwork.Tally;
import obligo.language.RuleSet;
import obligo.model.Verdict;
import obligo.node.deployment.Settings.JournalMode;
import obligo.testbed.bench.check.Assessment;
import obligo.testbed.bench.check.Delays;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Histograms;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.results.Documents;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a {@link TrafficStudy} found, for a person or as JSON. */
public final class StudyResults {
  /** A command goes to two followers, and each replies. */
  private static final int FOLLOWERS = 2;

  private static final int MOST_EXAMPLES = 8;

  private final RuleSet rules;
  private final Phases phases;
  private final Measurements measured;
  private final Assessment assessment;
  private final Optional<Recovery> recovery;

  StudyResults(
      Load load, Measurements measured, Assessment assessment, Optional<Disturbance> disturbance) {
    this.rules = load.rules();
    this.phases = load.phases();
    this.measured = measured;
    this.assessment = assessment;
    this.recovery =
        disturbance
            .map(it -> new Disturbance(it.kind(), it.second(), it.seconds(), measured.targets()))
            .map(it -> Recovery.of(it, phases, measured.course(), assessment.late()));
  }

  /** Verdicts that are wrong, missing, extra or repeated, or that came impossibly early. */
  public long wrong() {
    return assessment.findings().wrong() + assessment.findings().early();
  }

  /** Present if the run had a disturbance. */
  public Optional<Recovery> recovery() {
    return recovery;
  }

  public void print(PrintStream out) {
    Report report = report();
    Findings findings = assessment.findings();
    out.println(
        line(
            "%d nodes and %d hubs; %,d events in %.0f s after warm-up, %.1f central bytes each",
            measured.layout().nodes(),
            measured.layout().partitions(),
            report.baseline().events(),
            measured.seconds(),
            perEvent(report.baseline().centralBytes())));
    printFlows(out);
    measured.loads().forEach(out::println);
    if (recovery.isPresent() || !assessment.late().isEmpty()) {
      printCourse(out);
    }
    out.println(
        line(
            """
            traffic:  %.3f bytes an event, in %,.0f packets a second
            asked:    %s
            shares:   %s, with the log's copies estimated
            cores:    %s
            delay:    %s
              broken: %s
              over %d ms: %s
            verdicts: %,d met, %,d broken, %,d undecided; %swrong: %,d""",
            report.bytesAnEvent(),
            packets() / measured.seconds(),
            measured.obligations().describe(),
            report.shares(),
            String.join(", ", measured.cores().stream().map(Measurements.Cores::describe).toList()),
            Histograms.describe(assessment.histograms().sum(DELAY)),
            Histograms.describe(assessment.histograms().sum(DELAY, Verdict.BROKEN)),
            Late.PROMISED_MS,
            describeLate(),
            findings.met(),
            findings.broken(),
            findings.undecided(),
            assessment.checksum().map(it -> "checksum " + it + "; ").orElse(""),
            wrong()));
    findings.examples().stream().limit(MOST_EXAMPLES).forEach(it -> out.println("  " + it));
    recovery.ifPresent(it -> out.println("recovery: " + it.describe()));
  }

  /** The members that a benchmark's report also has mean the same there. */
  public void save(Path file) throws IOException {
    ObjectNode json = Documents.shares(report());
    json.put("packets", packets()).put("seconds", measured.seconds()).put("wrong", wrong());
    assessment.checksum().ifPresent(it -> json.put("checksum", it));
    json.set("obligations", Documents.tree(measured.obligations()));
    json.set("verdicts", Documents.tree(assessment.findings()));
    json.set("delay_ms", Documents.delays(it -> assessment.histograms().sum(DELAY, it)));
    json.put("late", lateVerdicts());
    ObjectNode cores = json.putObject("cores");
    measured.cores().forEach(it -> cores.set(it.of(), Documents.tree(it).without("of")));
    ObjectNode flows = json.putObject("bytes_an_event_by_flow");
    Flow.MONITORING.forEach(it -> flows.put(nameOf(it), perEvent(measured.of(it).bytes())));
    recovery.ifPresent(it -> json.set("recovery", Documents.tree(it)));
    ArrayNode course = json.putArray("course");
    for (LoadRun.Second second : measured.course()) {
      course.add(Documents.tree(second).set("delay_ms", Documents.percentiles(delaysIn(second))));
    }
    Files.writeString(file, json.toPrettyString() + "\n");
  }

  private void printFlows(PrintStream out) {
    out.println(
        line(
            "%-14s %10s %14s %12s %9s", "", "messages/s", "payload/event", "bytes/event", "share"));
    for (Flow flow : Flow.values()) {
      Tally tally = measured.of(flow);
      out.println(
          line(
              "%-14s %,10.0f %14.3f %12.3f %8.2f%%",
              nameOf(flow).replace('_', ' '),
              tally.messages() / measured.seconds(),
              perEvent(tally.payloadBytes()),
              perEvent(tally.bytes()),
              100.0 * tally.bytes() / measured.baseline().centralBytes()));
    }
  }

  private void printCourse(PrintStream out) {
    out.println("second      events  bytes/event   p50 ms   max ms   dropped    cores  busiest");
    for (LoadRun.Second second : measured.course()) {
      Histogram delays = delaysIn(second);
      out.println(
          line(
              "%6d %,11d %12.2f %8d %8d %9d %8.2f  %.2f %s",
              second.number(),
              second.events(),
              second.bytesAnEvent(),
              delays.getValueAtPercentile(50),
              delays.getMaxValue(),
              second.droppedPackets(),
              second.cores(),
              second.busiestCores(),
              second.busiest()));
    }
  }

  private Histogram delaysIn(LoadRun.Second second) {
    int step = second.number() / phases.stepSeconds();
    return assessment.histograms().sum(DELAY_IN_STEP, Delays.stepLabel(step));
  }

  private String describeLate() {
    return assessment.late().stream()
        .max(comparingLong(Late::delayMs))
        .map(
            slowest ->
                line(
                    "%,d of those timed; the slowest is %s at %s, epoch %d, index %d",
                    lateVerdicts(),
                    rules.rules().get(slowest.rule()).name(),
                    slowest.owner(),
                    slowest.epoch(),
                    slowest.index()))
        .orElse("none");
  }

  private long lateVerdicts() {
    return assessment.late().stream().mapToLong(Late::count).sum();
  }

  private long packets() {
    return Flow.MONITORING.stream().mapToLong(flow -> measured.of(flow).packets()).sum();
  }

  private Report report() {
    Tally proposals = measured.of(Flow.PROPOSALS);
    long copyBytes = FOLLOWERS * MeteredNetwork.copyBytes(proposals);
    Traffic traffic =
        Flow.MONITORING.stream()
            .map(measured::of)
            .map(tally -> new Traffic(tally.messages(), tally.bytes(), 0))
            .reduce(new Traffic(2 * FOLLOWERS * proposals.messages(), 0, copyBytes), Traffic::plus);
    return new Report(
        JournalMode.LOCAL, assessment.findings().steadyExpected(), measured.baseline(), traffic);
  }

  private double perEvent(long bytes) {
    return (double) bytes / measured.baseline().events();
  }

  private static String nameOf(Flow flow) {
    return flow.name().toLowerCase(Locale.ROOT);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private static String line(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}

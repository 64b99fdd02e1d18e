package obligo.testbed.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.backtest.Capacity;
import obligo.cli.report.Report;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Settings;
import obligo.testbed.workload.Sizing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code ./obligo simulate} that choose a {@link TrafficStudy}. */
public final class StudyOptions {
  private static final int USUAL_SECONDS = 10;
  private static final int USUAL_TAKEOVER_SECONDS = 3;

  @Option(names = "--folder", paramLabel = "FOLDER", description = "Run this workload folder.")
  @Nullable Path folder;

  @Option(
      names = "--expect",
      paramLabel = "CHECKSUM",
      description = "With --folder: the verdicts' checksum. By default the oracle works it out.")
  @Nullable String expected;

  @Option(
      names = "--strain",
      description =
          "With --workload: harder rules: ${COMPLETION-CANDIDATES}. Longer deadlines change verdicts, which then count as wrong.")
  Strain strain = Strain.NONE;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "With a workload: how many cores a busy node can use. Default: 1.")
  int threads = 1;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "With a workload: each monitor's speed, such as 0.5 or Infinity. Default: 1.")
  double cores = 1;

  @Option(
      names = "--link-mbits",
      paramLabel = "N",
      description = "With a workload: what each monitor can send. Default: ${DEFAULT-VALUE}.")
  double linkMbits = Capacity.MEASURED.linkMbits();

  @Option(
      names = "--disks",
      description =
          "With a workload: how long saves take: ${COMPLETION-CANDIDATES}. Default: uneven, as on busy machines.")
  Disks disks = Disks.UNEVEN;

  @Option(
      names = "--disturb",
      paramLabel = "KIND",
      description =
          "With a workload: surge (three times the rate), pause, loss or slowdown, and report the recovery.")
  Disturbance.@Nullable Kind kind;

  @Option(
      names = "--at",
      paramLabel = "SECOND",
      description =
          "When the disturbance begins. A slowdown at 0 is a cold start. Default: ${DEFAULT-VALUE}.")
  int second = 8;

  @Option(
      names = "--for",
      paramLabel = "SECONDS",
      description = "How long it lasts. Default: 10, or 3 until a replica takes over from a loss.")
  @Nullable Integer seconds;

  @Option(
      names = "--target",
      paramLabel = "NAME",
      split = ",",
      description =
          "Nodes, or hubs as hub-0. Default: the busiest node is paused, the busiest hub is lost.")
  List<String> targets = new ArrayList<>();

  @Option(names = "--report", paramLabel = "FILE", description = "With a workload: write JSON.")
  @Nullable Path report;

  /** Runs the study, prints its results and returns the exit status. */
  public int run(Sizing sizing, Settings settings) throws IOException {
    if (!(cores > 0 && linkMbits > 0 && threads > 0)) {
      throw new BadInput("--cores, --threads and --link-mbits must be more than 0");
    }
    if (report != null) {
      Report.requireWritable(report);
    }
    Capacity capacity =
        Capacity.MEASURED.withCores(cores).withLinkMbits(linkMbits).withThreads(threads);
    var study =
        new TrafficStudy(settings, capacity, disks, Optional.ofNullable(kind).map(this::plan));
    long startNanos = System.nanoTime();
    Consumer<String> progress =
        line ->
            System.err.printf(
                "%4d s  %s%n", (System.nanoTime() - startNanos) / 1_000_000_000, line);
    StudyResults results =
        folder == null
            ? study.run(sizing, strain, progress)
            : study.run(
                WorkloadFolder.load(folder),
                sizing.seed(),
                Optional.ofNullable(expected),
                progress);
    results.print(System.out);
    if (report != null) {
      results.save(report);
    }
    return results.wrong() == 0 ? 0 : 1;
  }

  private Disturbance plan(Disturbance.Kind chosen) {
    int usual = chosen == Disturbance.Kind.LOSS ? USUAL_TAKEOVER_SECONDS : USUAL_SECONDS;
    return new Disturbance(
        chosen, second, seconds == null ? usual : seconds, targets.stream().distinct().toList());
  }
}

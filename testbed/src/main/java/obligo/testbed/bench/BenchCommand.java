package obligo.testbed.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import obligo.cli.Subcommand;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.report.Report;
import obligo.model.BadInput;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.plan.Homes;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.results.Results;
import obligo.testbed.bench.results.ResultsJson;
import obligo.testbed.workload.Meridian;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo bench}. */
@Command(
    name = "bench",
    description = {
      "Run a synthetic workload on real processes, and check every verdict.",
      "Its own commands do the same on many machines."
    },
    subcommands = {PlanCommand.class, DriveCommand.class, MergeCommand.class},
    footer = {
      "",
      "Example:",
      "  ./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 60 --report report.json"
    })
public final class BenchCommand implements Subcommand {
  @Mixin RunOptions options = new RunOptions();

  @Mixin DriveOptions driving = new DriveOptions();

  @Option(names = "--report", paramLabel = "FILE", description = "Write all the figures here.")
  @Nullable Path report;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Keep the cluster's data and logs here. By default they are deleted.")
  @Nullable Path data;

  @Option(
      names = "--start",
      paramLabel = "UNIX_SECONDS",
      description = "When epoch 0 begins. By default, as soon as the cluster serves.")
  @Nullable Long start;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = options.plan();
    Settings settings = options.settings();
    if (report != null) {
      Report.requireWritable(report);
    }
    Meridian workload = plan.workload();
    List<String> named = driving.named(workload.topology());
    try (LocalCluster cluster = start(workload, settings)) {
      Results results =
          schedule(plan, workload, cluster)
              .drive(named, driving.patience(), progress -> System.err.println(progress.line()));
      if (report != null) {
        ResultsJson.save(results, report);
      }
      System.out.print(results.summary());
      cluster.requireAlive();
      return results.passed() ? 0 : 1;
    }
  }

  private LocalRun schedule(Plan plan, Meridian workload, LocalCluster cluster) {
    if (start == null) {
      return new LocalRun(plan, workload, cluster);
    }
    long spare = start - Instant.now().getEpochSecond();
    if (spare < 2) {
      throw new BadInput(
          "--start must be at least " + (2 - spare) + " s later, for the cluster to serve");
    }
    System.err.println("ready, " + spare + " s before the start");
    return new LocalRun(plan, workload, cluster, Instant.ofEpochSecond(start));
  }

  private LocalCluster start(Meridian workload, Settings settings)
      throws IOException, InterruptedException {
    if (data == null) {
      return LocalCluster.startTemporary(workload.asFolder(), settings, Homes.busy(workload));
    }
    if (new DataFolder(data).holdsCluster()) {
      throw new BadInput(data + " holds a cluster already; use another --data");
    }
    return LocalCluster.start(workload.asFolder(), data, settings, Homes.busy(workload));
  }
}

package obligo.testbed.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import obligo.cli.Subcommand;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.report.Report;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.drive.FolderWorkload;
import obligo.testbed.bench.drive.GeneratedWorkload;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.drive.Workload;
import obligo.testbed.bench.plan.Homes;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.results.Results;
import obligo.testbed.bench.results.ResultsJson;
import obligo.testbed.days.DaysCommand;
import obligo.testbed.workload.FolderTrace;
import obligo.testbed.workload.Meridian;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo bench}. */
@Command(
    name = "bench",
    description = {
      "Run a synthetic workload or a workload folder on real processes, and check every verdict.",
      "Its own commands do the same on many machines."
    },
    subcommands = {
      PlanCommand.class,
      NodesCommand.class,
      DriveCommand.class,
      MergeCommand.class,
      DaysCommand.class
    },
    footer = {
      "",
      "Examples:",
      "  ./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 60 --report report.json",
      "  ./obligo bench --folder my-workload --report report.json"
    })
public final class BenchCommand implements Subcommand {
  @Mixin RunOptions options = new RunOptions();

  @Mixin FolderOptions checking = new FolderOptions();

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
    Settings settings = options.settings(Settings.DEFAULT);
    if (report != null) {
      Report.requireWritable(report);
    }
    Optional<WorkloadFolder> folder = checking.load();
    if (folder.isPresent()) {
      var trace = FolderTrace.weigh(folder.get(), _ -> true);
      var workload =
          new FolderWorkload(trace, Phases.ofTrace(trace.epochs(), options.warmupEpochs));
      return run(workload, folder.get(), settings.withUndeclaredTypes(true), Set.of());
    }
    Plan plan = options.plan();
    Meridian meridian = plan.workload();
    var workload = new GeneratedWorkload(meridian, plan.phases());
    return run(workload, meridian.asFolder(), settings, Homes.busy(meridian));
  }

  private int run(Workload workload, WorkloadFolder rules, Settings settings, Set<String> busy)
      throws IOException, InterruptedException {
    List<String> named = driving.named(rules.topology());
    try (LocalCluster cluster = start(rules, settings, busy)) {
      Part part =
          new LocalRun(workload, cluster, Optional.ofNullable(start).map(Instant::ofEpochSecond))
              .drive(named, driving.patience(), progress -> System.err.println(progress.line()));
      var results = new Results(List.of(part), checking::check);
      if (report != null) {
        ResultsJson.save(results, report);
      }
      System.out.print(results.summary());
      cluster.requireAlive();
      return results.passed() ? 0 : 1;
    }
  }

  private LocalCluster start(WorkloadFolder rules, Settings settings, Set<String> busy)
      throws IOException, InterruptedException {
    if (data == null) {
      return LocalCluster.startTemporary(rules, settings, busy);
    }
    if (new DataFolder(data).holdsCluster()) {
      throw new BadInput(data + " holds a cluster already; use another --data");
    }
    return LocalCluster.start(rules, data, settings, busy);
  }
}

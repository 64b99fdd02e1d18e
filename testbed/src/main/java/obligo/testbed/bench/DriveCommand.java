package obligo.testbed.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.cli.report.Report;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.testbed.bench.drive.Assignment;
import obligo.testbed.bench.drive.Driver;
import obligo.testbed.bench.drive.FolderWorkload;
import obligo.testbed.bench.drive.GeneratedWorkload;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.drive.Sounder;
import obligo.testbed.bench.drive.Workload;
import obligo.testbed.bench.gauge.KernelGauge;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.bench.results.Documents;
import obligo.testbed.workload.FolderTrace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo bench drive}. */
@Command(
    name = "drive",
    description = {
      "Feed and check the nodes of some machines, and write a part for bench merge.",
      "It may run on one of those machines or on any other. Elsewhere, its clock must agree."
    },
    footer = {"", "Example:", "  ./obligo bench drive run m1 --start 1800000000 --part m1.json"})
final class DriveCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "What bench plan wrote, or, with --folder, what ./obligo place did.")
  Path data = Path.of("");

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "MACHINE", description = "Whose nodes.")
  List<String> machines = new ArrayList<>();

  @Option(
      names = "--start",
      paramLabel = "UNIX_SECONDS",
      description = {
        "When epoch 0 begins. The same for every driver.",
        "Without it, the driver prints ready once it is, and reads the time from standard input."
      })
  @Nullable Long start;

  @Option(names = "--part", required = true, paramLabel = "FILE", description = "Where to write.")
  Path file = Path.of("");

  @Option(
      names = "--folder",
      paramLabel = "FOLDER",
      description = "Play this workload folder. It needs only the traces of these machines' nodes.")
  @Nullable Path folder;

  @Option(
      names = "--epochs",
      paramLabel = "N",
      description = "With --folder: how long the whole trace is. The same for every driver.")
  int epochs;

  @Mixin DriveOptions options = new DriveOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report.requireWritable(file);
    Connection connection = Connection.to(new DataFolder(data));
    List<String> own = machines.stream().distinct().toList();
    Workload workload = workload(Assignment.nodesOn(connection.deployment(), own));
    List<String> named = options.named(workload.rules().topology());
    try (var assignment = Assignment.open(workload, connection, own)) {
      workload.prepare(assignment);
      Instant begin = Instant.ofEpochSecond(start == null ? askForStart() : start);
      Schedule byOwnClock = new Schedule(begin);
      try (Sounder sounder = sounder(connection.deployment(), byOwnClock)) {
        Schedule schedule = sounder == null ? byOwnClock : sounder.agree();
        try (var driver =
            new Driver(workload, assignment, assignment.run(begin, named), schedule)) {
          Part part = drive(driver, begin);
          return save(
              sounder == null ? part : part.with(List.of(sounder.reading(workload.phases()))));
        }
      }
    }
  }

  private static long askForStart() {
    IO.println("ready");
    String line = IO.readln();
    if (line == null || !line.strip().matches("\\d{1,12}")) {
      throw new BadInput("give the start in Unix seconds, with --start or on standard input");
    }
    return Long.parseLong(line.strip());
  }

  private Workload workload(List<String> nodes) throws IOException {
    if (folder == null) {
      Plan plan = Documents.read(data.resolve(PlanCommand.PLAN_FILE), Plan.class);
      return new GeneratedWorkload(plan.workload(), plan.phases());
    }
    if (epochs == 0) {
      throw new BadInput("--folder needs --epochs, since a driver may have only part of the trace");
    }
    Phases phases = Phases.ofTrace(epochs, Phases.DEFINED_WARMUP_EPOCHS);
    return new FolderWorkload(
        FolderTrace.weigh(WorkloadFolder.load(folder), nodes::contains), phases);
  }

  /** Only a driver that runs on one of its machines can speak for it. */
  private @Nullable Sounder sounder(Deployment deployment, Schedule own) throws IOException {
    for (String machine : machines) {
      if (deployment.processesOn(machine).stream().anyMatch(it -> KernelGauge.isHere(it.host()))) {
        return new Sounder(deployment, machine, own);
      }
    }
    return null;
  }

  private Part drive(Driver driver, Instant begin) throws InterruptedException {
    long spare = begin.getEpochSecond() - Instant.now().getEpochSecond();
    System.err.println(
        spare > 0 ? "ready, " + spare + " s before the start" : "ready, but " + -spare + " s late");
    return driver.drive(options.patience(), it -> System.err.println(it.line()));
  }

  private int save(Part part) throws IOException {
    Documents.write(part, file);
    part.findings().examples().forEach(System.err::println);
    part.failures().forEach(System.err::println);
    return part.findings().wrong() == 0 && part.failures().isEmpty() ? 0 : 1;
  }
}

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import obligo.model.BadInput;
import obligo.node.baseline.Collector.Form;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.SizingOptions;
import obligo.testbed.workload.Variant;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Starts {@code ./obligo bench} and the Flink job, with the same seed and the same epoch 0. */
@Command(
    name = "compare",
    description = "Run Obligo and a Flink job on the same events at the same time.",
    showDefaultValues = true)
final class Compare implements Callable<Integer> {
  @Mixin SizingOptions sizing = new SizingOptions();

  @Option(names = "--warmup", paramLabel = "EPOCHS", description = "Before the measured seconds.")
  int warmupEpochs = 40;

  @Option(names = "--journal", paramLabel = "MODE", description = "Obligo's: replicated or local.")
  String journal = "replicated";

  @Option(names = "--form", description = "What Flink is sent: whole events, or lean ones.")
  Form form = Form.WHOLE;

  @Option(names = "--parallelism", paramLabel = "N", description = "Flink's.")
  int parallelism = 4;

  @Option(names = "--buffer-ms", paramLabel = "MS", description = "Flink's buffer timeout.")
  int bufferMs = 5;

  @Option(names = "--lead", paramLabel = "SECONDS", description = "For the processes to start.")
  int leadSeconds = 30;

  @Option(names = "--flink-only", description = "Leave Obligo out, to tune Flink.")
  boolean flinkOnly;

  @Option(names = "--help", usageHelp = true, description = "Show this.")
  boolean help;

  public static void main(String[] arguments) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    System.exit(
        new CommandLine(new Compare())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (problem, _, _) -> {
                  System.err.println("compare: " + problem.getMessage());
                  return problem instanceof BadInput ? 2 : 1;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Plan plan = Plan.of(sizing.sizing(), warmupEpochs);
    if (plan.sizing().variant() == Variant.UNADDRESSED) {
      throw new BadInput("the Flink job needs holds that say where they settle");
    } else if (parallelism < 1 || parallelism > plan.sizing().nodes()) {
      throw new BadInput("--parallelism must be from 1 to the number of nodes");
    }
    Path scratch = Files.createTempDirectory("obligo-flink");
    try {
      return compare(plan, scratch);
    } finally {
      try (var files = Files.walk(scratch)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  private int compare(Plan plan, Path scratch) throws Exception {
    long start = Instant.now().getEpochSecond() + leadSeconds;
    Path report = scratch.resolve("obligo.json");
    Process bench = flinkOnly ? null : bench(start, report);
    var central = new Central(plan, new Schedule(Instant.ofEpochSecond(start)), form);
    Figures flink = central.run(scratch, parallelism, bufferMs);
    if (bench == null) {
      System.out.print(Figures.table(List.of(flink)));
      return flink.wrong() == 0 ? 0 : 1;
    }
    int status = bench.waitFor();
    if (!Files.exists(report)) {
      throw new IOException("Obligo's benchmark failed; if it started late, raise --lead");
    }
    Figures obligo = Figures.ofObligo(new JsonMapper().readTree(report));
    System.out.print(Figures.table(List.of(obligo, flink)));
    if (!obligo.baseline().equals(flink.baseline())) {
      throw new IllegalStateException("the two did not get the same events");
    }
    return status == 0 && flink.wrong() == 0 ? 0 : 1;
  }

  private Process bench(long start, Path report) throws IOException {
    Sizing size = sizing.sizing();
    List<String> command = new ArrayList<>(List.of(System.getProperty("obligo"), "bench"));
    command.addAll(List.of("--workload=" + size.variant(), "--nodes=" + size.nodes()));
    command.addAll(List.of("--rate=" + size.rate(), "--rules=" + size.rules()));
    command.addAll(List.of("--seconds=" + size.seconds(), "--seed=" + size.seed()));
    command.addAll(List.of("--warmup=" + warmupEpochs, "--journal=" + journal));
    command.addAll(List.of("--start=" + start, "--report=" + report));
    return new ProcessBuilder(command).inheritIO().start();
  }
}

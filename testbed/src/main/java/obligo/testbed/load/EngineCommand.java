package obligo.testbed.load;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import obligo.cli.Subcommand;
import obligo.node.deployment.Settings;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.SizingOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo bench-engine}. */
@Command(
    name = "bench-engine",
    description = {
      "Time the monitors and registers of a whole cluster on one thread, with no I/O.",
      "Making events and checking verdicts are outside the timing."
    },
    footer = {
      "",
      "Example, with the collector and the compiler on that core too:",
      "  taskset -c 0 ./obligo bench-engine --nodes 8 --rate 100000 --rules 5000 --seconds 10"
    })
public final class EngineCommand implements Subcommand {
  private static final double QUIET_COMPILER_SHARE = 0.1;

  @Mixin SizingOptions options = new SizingOptions();

  @Option(
      names = "--strain",
      split = ",",
      paramLabel = "NAME",
      description = "Any of none, rules, shapes and deadlines. Default: all, in that order.")
  List<Strain> strains = List.of(Strain.values());

  @Option(
      names = "--warm-ups",
      paramLabel = "N",
      description = "The most runs to make first, while the JVM is still compiling. Default: 8.")
  int mostWarmUps = 8;

  private long wrong;

  @Override
  public Integer call() {
    warmUp();
    strains.forEach(strain -> measure(strain, strain.description));
    return wrong == 0 ? 0 : 1;
  }

  /** On one core the compiler takes turns with the engine, and needs several runs to finish. */
  private void warmUp() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    for (int run = 0; run < mostWarmUps; run++) {
      long compiledMs = compiler.getTotalCompilationTime();
      long startNanos = System.nanoTime();
      measure(Strain.NONE, "(to warm the JVM up)");
      long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (compiler.getTotalCompilationTime() - compiledMs < tookMs * QUIET_COMPILER_SHARE) {
        return;
      }
    }
  }

  private void measure(Strain strain, String label) {
    Sizing s = options.sizing();
    Load load = new MeridianLoad(s, strain);
    var run = new LoadRun(load, Settings.DEFAULT, /* parallel= */ false);
    run.run(_ -> {});
    double events = run.baseline().events();
    long clusterNanos = run.clusterNanos();
    long monitorNanos =
        IntStream.range(0, run.layout().participants()).mapToLong(run::monitorNanos).sum();
    String verdicts = "verdicts not checked";
    if (strain.keepsVerdicts()) {
      run.finish();
      wrong += load.marks().wrong();
      verdicts = load.marks().wrong() + " wrong";
    }
    System.out.printf(
        Locale.ROOT,
        "%-28s %,10.0f events/s, %5.0f ns an event (%.0f in monitors), %.2f instances each, %s%n",
        label,
        events * 1e9 / clusterNanos,
        clusterNanos / events,
        monitorNanos / events,
        (double) load.marks().instances() / s.rate() / load.epochs() * Sizing.EPOCHS_PER_SECOND,
        verdicts);
  }
}

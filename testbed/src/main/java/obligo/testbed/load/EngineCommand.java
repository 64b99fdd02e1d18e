package obligo.testbed.load;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import obligo.backtest.Capacity;
import obligo.cli.Subcommand;
import obligo.model.BadInput;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.SizingOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo bench-engine}. */
@Command(
    name = "bench-engine",
    description = {
      "Time the monitors and state machines of a whole cluster on one thread, with no I/O.",
      "Making events and checking verdicts are outside the timing."
    },
    footer = {
      "",
      "Example, with the collector and the compiler on that core too:",
      "  taskset -c 0 ./obligo bench-engine --nodes 8 --rate 100000 --rules 5000 --seconds 30"
    })
public final class EngineCommand implements Subcommand {
  /** What every load has. */
  private static final int LEAST_WARMUP_SECONDS =
      Phases.DEFINED_WARMUP_EPOCHS / Sizing.EPOCHS_PER_SECOND;

  private static final int MOST_WARMUP_SECONDS = 3_600;

  @Mixin SizingOptions options = new SizingOptions();

  @Option(
      names = "--strain",
      split = ",",
      paramLabel = "NAME",
      description = "Any of none, rules, shapes and deadlines. Default: all, in that order.")
  List<Strain> strains = List.of(Strain.values());

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = {
        "Seconds of events that come first in each run, and are not timed. On one core the JVM",
        "needs about 6 million events to finish compiling. Default: 60."
      })
  int warmupSeconds = 60;

  private long wrong;

  @Override
  public Integer call() {
    if (warmupSeconds < LEAST_WARMUP_SECONDS || warmupSeconds > MOST_WARMUP_SECONDS) {
      throw new BadInput(
          "--warmup-seconds must be from %d to %d"
              .formatted(LEAST_WARMUP_SECONDS, MOST_WARMUP_SECONDS));
    }
    strains.forEach(this::measure);
    return wrong == 0 ? 0 : 1;
  }

  private void measure(Strain strain) {
    Sizing s = options.sizing();
    int seconds = s.seconds() + warmupSeconds - LEAST_WARMUP_SECONDS;
    var longer = new Sizing(s.variant(), s.nodes(), s.rate(), s.rules(), seconds, s.seed());
    Load load = new MeridianLoad(longer, strain);
    var run =
        new LoadRun(load, Settings.DEFAULT, Capacity.UNLIMITED, Disks.EVEN, /* parallel= */ false);
    run.run(warmupSeconds, _ -> {});
    double events = run.baseline().events();
    long clusterNanos = run.clusterNanos();
    long monitorNanos = Arrays.stream(run.cpu().monitorNanos()).sum();
    String verdicts = "verdicts not checked";
    if (strain.keepsVerdicts()) {
      run.finish();
      Findings findings = load.assess().findings();
      wrong += findings.wrong() + findings.early();
      verdicts = findings.wrong() + findings.early() + " wrong";
    }
    System.out.printf(
        Locale.ROOT,
        "%-28s %,10.0f events/s, %5.0f ns an event (%.0f in monitors), %.2f instances each, %s%n",
        strain.description,
        events * 1e9 / clusterNanos,
        clusterNanos / events,
        monitorNanos / events,
        (double) load.assess().findings().expected() / s.rate() / load.phases().seconds(),
        verdicts);
  }
}

package obligo.testbed.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.cli.Subcommand;
import obligo.engine.Tuning;
import obligo.model.BadInput;
import obligo.node.deployment.Settings;
import obligo.testbed.load.StudyOptions;
import obligo.testbed.workload.SizingOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./obligo simulate}. */
@Command(
    name = "simulate",
    description = {
      "Run the monitors in virtual time, under seeded faults, and audit every verdict.",
      "With --workload, a size or --folder, run that workload, check every verdict and count its traffic."
    },
    footer = {
      "",
      "Examples:",
      "  ./obligo simulate --seeds 10000",
      "  ./obligo simulate --seed 4711 --shrink",
      "  ./obligo simulate --folder my-workload",
      "  ./obligo simulate --folder my-workload --disturb pause --report report.json",
      "  ./obligo simulate --workload meridian --nodes 400 --rate 2000000 --rules 5000 --seconds 10"
    })
public final class SimulateCommand implements Subcommand {
  private static final int MOST_FAILURES_SHOWN = 10;
  private static final List<String> WORKLOAD_OPTIONS =
      List.of("--folder", "--workload", "--nodes", "--rate", "--rules", "--seconds", "--disturb");

  @Spec CommandSpec spec = CommandSpec.create();

  @Mixin SizingOptions sizes = new SizingOptions();

  @Mixin StudyOptions study = new StudyOptions();

  @Option(
      names = "--seeds",
      paramLabel = "K",
      description = "How many, from --seed on. Default: 1.")
  int seeds = 1;

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      description =
          "The kind of trouble and of rules: ${COMPLETION-CANDIDATES}. Default: crossed, which draws the rules, the trace, the faults and the thresholds apart.")
  @Nullable Mode mode;

  @Option(names = "--healthy", description = "The same as --mode healthy.")
  boolean healthy;

  @Option(names = "--shrink", description = "Cut one failing seed down, and print what is left.")
  boolean shrink;

  @Option(names = "--keep", paramLabel = "FOLDER", description = "Write one seed's workload here.")
  @Nullable Path keep;

  /**
   * Gains nothing: it counts 129 bytes beyond each payload, and not 47 (journal/datagrams.md). It
   * is off because clusters use datagrams. Turn it on to predict one that cannot.
   */
  @Option(names = "--no-datagrams", description = "With --workload: count every packet as TCP.")
  boolean noDatagrams;

  @Option(
      names = "--fingerprint-bits",
      paramLabel = "N",
      description = "With --workload: 0 sends whole keys. Default: adaptive.")
  int fingerprintBits = Tuning.DEFAULT.fingerprintBits();

  @Override
  public Integer call() throws IOException {
    if (WORKLOAD_OPTIONS.stream().anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
      return study();
    }
    long seed = sizes.sizing().seed();

    Optional<Mode> chosen = healthy ? Optional.of(Mode.HEALTHY) : Optional.ofNullable(mode);
    if (seeds < 1) {
      throw new BadInput("--seeds must be at least 1");
    }
    if (!shrink && keep == null) {
      return runCampaign(seed, chosen);
    }
    if (seeds > 1 || (mode != null && !mode.hasRandomRules())) {
      throw new BadInput(
          "--shrink and --keep work on one seed, in any mode but loaded and hostile");
    }
    return examine(Scenario.of(seed, chosen.orElse(Mode.CROSSED)));
  }

  private int study() throws IOException {
    Tuning tuning = Tuning.DEFAULT.withFingerprintBits(fingerprintBits);
    var settings = Settings.DEFAULT.withTuning(tuning).withDatagrams(!noDatagrams);
    return study.run(sizes.sizing(), settings);
  }

  private int runCampaign(long seed, Optional<Mode> chosen) {
    var shown = new AtomicInteger();
    var campaign =
        new Campaign(
            chosen,
            failure ->
                System.out.println(
                    shown.incrementAndGet() <= MOST_FAILURES_SHOWN
                        ? failure
                        : "seed %d broke %s"
                            .formatted(
                                failure.seed(), failure.violations().getFirst().invariant())));
    campaign.run(seed, seeds);
    System.out.println(campaign.summary());
    return campaign.failedRuns() == 0 ? 0 : 1;
  }

  private int examine(Scenario whole) throws IOException {
    Scenario scenario = whole;
    List<Violation> violations = Simulation.run(scenario).violations();
    if (shrink && !violations.isEmpty()) {
      scenario = Shrinker.shrink(whole, violations.getFirst().invariant());
      violations = Simulation.run(scenario).violations();
      new Story(scenario).tell(System.out);
    }
    if (keep != null) {
      new Story(scenario).write(keep);
    }
    violations.stream().limit(MOST_FAILURES_SHOWN).forEach(System.out::println);
    System.out.println(violations.size() + " violations");
    return violations.isEmpty() ? 0 : 1;
  }
}

package obligo.testbed.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.cli.Subcommand;
import obligo.engine.Core;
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
          "healthy, silent, faulty, siege, changing, changing_healthy, rendezvous, rendezvous_healthy, rendezvous_silent, groups, skewed, harsh, harsh_changing, late_start, losses or loaded; on the new core also language, language_healthy, language_silent, language_changing or language_harsh. Default: a mix of the first five.")
  @Nullable Mode mode;

  /**
   * The new core knows the whole language. It is off because it sends more bytes so far. Turn it on
   * to test or measure it: see journal/new-core-layout.md.
   */
  @Option(
      names = "--core",
      paramLabel = "old|new",
      description = "Whose monitors run. Default: old.")
  Core core = Core.DEFAULT;

  @Option(names = "--healthy", description = "The same as --mode healthy.")
  boolean healthy;

  @Option(names = "--shrink", description = "Cut one failing seed down, and print what is left.")
  boolean shrink;

  @Option(names = "--keep", paramLabel = "FOLDER", description = "Write one seed's workload here.")
  @Nullable Path keep;

  @Option(
      names = "--patience",
      paramLabel = "PERCENT",
      description = "With --workload: how long news may wait for company. Default: 100.")
  int patience = Tuning.DEFAULT.patiencePercent();

  /**
   * Spares the hubs their routing, a gain that was not measured. It is off because Meridian's bytes
   * then rose from 8.9% to 18.0% of central forwarding (journal/keys-routes-and-flushing.md). Turn
   * it on to see what relaying saves on a workload.
   */
  @Option(names = "--no-relay", description = "With --workload: send every flow direct.")
  boolean noRelay;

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

  @Option(
      names = "--rendezvous",
      description =
          "With a workload: when a group feeds its keys to hubs: ${COMPLETION-CANDIDATES}.")
  Tuning.Choice rendezvous = Tuning.DEFAULT.rendezvous();

  @Option(
      names = "--subformulas",
      description = "With a workload: when parts of rules travel whole: ${COMPLETION-CANDIDATES}.")
  Tuning.Choice subformulas = Tuning.DEFAULT.subformulas();

  @Override
  public Integer call() throws IOException {
    if (WORKLOAD_OPTIONS.stream().anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
      return study();
    }
    long seed = sizes.sizing().seed();
    if (mode != null && mode != mode.withBasicForms() && core != Core.NEW) {
      throw new BadInput("this mode needs --core new");
    }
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
    return examine(Scenario.of(seed, chosen.orElse(Mode.of(seed))).on(core));
  }

  private int study() throws IOException {
    Tuning usual = Tuning.DEFAULT;
    var tuning =
        new Tuning(
            usual.epochMs(),
            patience,
            !noRelay,
            fingerprintBits,
            rendezvous,
            subformulas,
            usual.historyEvents(),
            usual.lagEpochs(),
            usual.checkpointEpochs(),
            usual.routerThreads());
    var settings = Settings.DEFAULT.withTuning(tuning).withDatagrams(!noDatagrams);
    return study.run(sizes.sizing(), settings, core);
  }

  private int runCampaign(long seed, Optional<Mode> chosen) {
    var shown = new AtomicInteger();
    var campaign =
        new Campaign(
            core,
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

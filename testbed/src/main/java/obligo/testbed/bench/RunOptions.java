package obligo.testbed.bench;

import obligo.engine.Tuning;
import obligo.model.BadInput;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.workload.SizingOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say what a benchmark runs, and on what settings. */
final class RunOptions {
  @Mixin SizingOptions sizing = new SizingOptions();

  @Option(
      names = "--warmup",
      paramLabel = "EPOCHS",
      description = "Run before the measured --seconds. Default: ${DEFAULT-VALUE}.")
  int warmupEpochs = Phases.DEFINED_WARMUP_EPOCHS;

  @Option(names = "--journal", paramLabel = "MODE", description = "As for ./obligo place.")
  @Nullable JournalMode journal;

  @Option(
      names = "--fingerprints",
      paramLabel = "BITS",
      description = "adaptive (default), whole for whole keys, or a fixed length.")
  String fingerprints = "adaptive";

  @Option(
      names = "--datagrams",
      paramLabel = "BOOLEAN",
      arity = "1",
      description = "Whether busy links use UDP. Default: ${DEFAULT-VALUE}.")
  boolean datagrams = Settings.DEFAULT.datagrams();

  Plan plan() {
    return Plan.of(sizing.sizing(), warmupEpochs);
  }

  Settings settings(Settings defaults) {
    return (journal == null ? defaults : defaults.withJournal(journal))
        .withDatagrams(datagrams)
        .withTuning(Tuning.DEFAULT.withFingerprintBits(fingerprintBits()));
  }

  private int fingerprintBits() {
    return switch (fingerprints) {
      case "adaptive" -> Tuning.ADAPTIVE;
      case "whole" -> Tuning.WHOLE_KEYS;
      case String bits when bits.matches("[1-9][0-9]?") -> Integer.parseInt(bits);
      default -> throw new BadInput("--fingerprints takes adaptive, whole or a number of bits");
    };
  }
}

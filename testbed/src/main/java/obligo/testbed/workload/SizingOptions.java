package obligo.testbed.workload;

import picocli.CommandLine.Option;

/** The options that choose a workload and its size. */
public final class SizingOptions {
  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "meridian (default), meridian-money, holds-only, one-settler, unaddressed or scattered.")
  String workload = "meridian";

  @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int nodes = 8;

  @Option(
      names = "--rate",
      paramLabel = "EVENTS_PER_S",
      description = "At all nodes together. Default: ${DEFAULT-VALUE}.")
  int rate = 8_000;

  @Option(names = "--rules", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int rules = 500;

  @Option(names = "--seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int seconds = 20;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  public Sizing sizing() {
    return new Sizing(Variant.named(workload), nodes, rate, rules, seconds, seed);
  }
}

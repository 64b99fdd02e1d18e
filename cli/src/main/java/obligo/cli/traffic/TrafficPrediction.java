package obligo.cli.traffic;

import static java.util.Comparator.comparingDouble;

import java.io.IOException;
import java.util.List;
import java.util.function.IntConsumer;
import obligo.cli.trace.Trace;
import obligo.cli.traffic.SampleRun.Step;
import obligo.engine.rules.PlanCache;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;

/**
 * The monitoring traffic of the part of a sample that follows its warm-up. Bytes are totals over
 * that part.
 *
 * @param baseline its events, and what a central collector would be sent for them
 * @param joins those that caused any traffic, the cheapest first
 * @param verdictBytes on their way from their owners to the log
 * @param watermarkBytes with all else that a message holds whatever it carries
 * @param headerBytes those of IP, UDP or TCP, and TLS
 * @param crossSiteBytes what goes between sites of all that, and of the verdict log's copies
 */
public record TrafficPrediction(
    int warmupEpochs,
    int epochs,
    double seconds,
    Baseline baseline,
    long messages,
    List<JoinCost> joins,
    double verdictBytes,
    double watermarkBytes,
    double headerBytes,
    double crossSiteBytes,
    SiteTraffic sites,
    DiskPrediction disk) {
  /** Routes and coders have settled by then, and most instances of the first epoch are decided. */
  private static final int WARMUP_STEPS = 4;

  private static final int LEAST_EPOCHS = 20;

  /** One join's share. {@code obligations} counts those that owners sent. */
  public record JoinCost(String description, List<String> rules, long obligations, double bytes) {}

  /**
   * Runs a folder's trace. A sample that is shorter than twice the usual warm-up is half warm-up.
   *
   * @param progress hears how many epochs have been run
   */
  public static TrafficPrediction of(
      WorkloadFolder folder, Floorplan floorplan, Settings settings, IntConsumer progress)
      throws IOException {
    RuleSet rules = folder.ruleSet();
    List<Step> all;
    try (var files =
        new Trace(
            folder, new Vocabulary(rules.schema(), rules.topology(), true), EpochOffset.NONE)) {
      all = SampleRun.run(rules, floorplan, settings, files.ledgers(), progress);
    }
    if (epochsOf(all) < LEAST_EPOCHS) {
      throw new BadInput(
          "%s holds %d epochs. A prediction needs %d, and 80 are better"
              .formatted(folder.path().resolve("trace"), epochsOf(all), LEAST_EPOCHS));
    }
    int warmup = Math.min(WARMUP_STEPS, all.size() / 2);
    List<Step> steps = all.subList(warmup, all.size());
    var counts = new QueryTraffic();
    steps.forEach(step -> step.counts().moveTo(counts));
    List<JoinCost> joins =
        counts.costs(PlanCache.compile(rules)).stream()
            .sorted(comparingDouble(JoinCost::bytes).thenComparing(JoinCost::description))
            .toList();
    long payloadBytes = steps.stream().mapToLong(Step::payloadBytes).sum();
    int warmupEpochs = epochsOf(all) - epochsOf(steps);
    Deployment deployment = floorplan.deployment();
    var sites = SiteTraffic.of(folder, deployment, warmupEpochs, epochsOf(steps));
    double logFollowersAbroad =
        deployment.partitions().stream()
            .mapToLong(partition -> SiteTraffic.followersAbroad(deployment, partition.seats()))
            .average()
            .orElseThrow();
    return new TrafficPrediction(
        warmupEpochs,
        epochsOf(steps),
        epochsOf(steps) * (settings.tuning().epochMs() / 1000.0),
        sites.baseline(),
        steps.stream().mapToLong(Step::messages).sum(),
        joins,
        (double) counts.recordBytes,
        payloadBytes - counts.recordBytes - joins.stream().mapToDouble(JoinCost::bytes).sum(),
        (double) (steps.stream().mapToLong(Step::bytes).sum() - payloadBytes),
        steps.stream()
            .mapToDouble(step -> step.crossSiteBytes() + logFollowersAbroad * step.logCopyBytes())
            .sum(),
        sites,
        DiskPrediction.of(folder));
  }

  public double totalBytes() {
    return joins.stream().mapToDouble(JoinCost::bytes).sum()
        + verdictBytes
        + watermarkBytes
        + headerBytes;
  }

  private static int epochsOf(List<Step> steps) {
    return steps.stream().mapToInt(Step::epochs).sum();
  }
}

package obligo.testbed.bench.drive;

import java.util.List;
import java.util.Map;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.check.Late;
import obligo.testbed.bench.gauge.KernelGauge;
import obligo.testbed.bench.gauge.Usage;
import obligo.testbed.bench.plan.Phases;
import org.jspecify.annotations.Nullable;

/**
 * What one driver saw.
 *
 * @param machines those whose nodes it fed and checked, and whose processes it watched
 * @param unchecked the record of a folder's verdicts, which the findings and delays do not cover
 * @param failures what kept it from doing all of that
 */
@SuppressWarnings("ArrayRecordComponent") // JSON has a compact form for bytes alone.
public record Part(
    Run run,
    List<String> machines,
    Baseline steady,
    Baseline whole,
    Findings findings,
    List<Late> late,
    Map<String, String> histograms,
    byte @Nullable [] unchecked,
    List<Usage> processes,
    KernelGauge.Comparison kernel,
    double driverCpuS,
    List<Sounder.Reading> soundings,
    List<String> failures) {

  public Part with(List<Sounder.Reading> readings) {
    return new Part(
        run,
        machines,
        steady,
        whole,
        findings,
        late,
        histograms,
        unchecked,
        processes,
        kernel,
        driverCpuS,
        readings,
        failures);
  }

  /**
   * What all parts of a run have in common.
   *
   * @param machines all of the deployment's
   * @param named the nodes by which delays are split
   */
  public record Run(
      Workload.Description description,
      Phases phases,
      Settings settings,
      long startUnixMs,
      List<String> machines,
      List<String> named) {}
}

package obligo.testbed.bench.gauge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Optional;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.node.deployment.Deployment.Role;
import obligo.node.link.Traffic;
import obligo.node.report.ObligationCounts;
import obligo.node.report.ProcessReport;
import obligo.testbed.bench.plan.Phases;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GaugeTest {
  private static final Phases PHASES = Phases.ofTrace(140, 40);
  private static final double CORES = 2;

  @ParameterizedTest
  @CsvSource({"0, 0", "8, 120", "2, 6"})
  void samplesThatAProcessWasTooBusyToGiveAddNoCores(int missedFrom, int missedBefore) {
    var neverAsked = new Operator(Endpoints.of(List.of("http://localhost:1"), "token"));
    var gauge = new Gauge("a", Role.NODE, neverAsked, /* isHere= */ false, PHASES);
    for (int second = 0; second <= 130; second++) {
      boolean isMissed = second >= missedFrom && second < missedBefore;
      gauge.record(second, isMissed ? Optional.empty() : Optional.of(reportAt(second)));
    }

    assertThat(gauge.usage().steadyCpuS() / PHASES.steadySeconds()).isCloseTo(CORES, within(0.01));
  }

  private static ProcessReport reportAt(int second) {
    return new ProcessReport(
        "a",
        0,
        0,
        1,
        0,
        0,
        CORES * second,
        0,
        0,
        new Traffic(0, 0, 0, 0, 0, 0, 0, 0),
        new Traffic(0, 0, 0, 0, 0, 0, 0, 0),
        ObligationCounts.ZERO,
        List.of(),
        null,
        null,
        List.of());
  }
}

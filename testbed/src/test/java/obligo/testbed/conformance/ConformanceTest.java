package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected verdicts of these folders were computed by VeriMon, a verified monitor. */
class ConformanceTest {
  @ParameterizedTest
  @ValueSource(ints = {101, 102, 103, 104, 105, 106, 107, 108})
  void theOracleAgreesWithVeriMon(int number) throws IOException {
    assertThat(folder(number).checkOracle()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {101, 102, 103, 104, 105, 106, 107, 108})
  void backtestAgreesWithVeriMon(int number) throws IOException {
    assertThat(folder(number).checkBacktest()).isEmpty();
  }

  private static Conformance folder(int number) throws IOException {
    var conformance = new Conformance(Path.of("src/test/resources/conformance/verimon-" + number));
    assertThat(conformance.instances()).isPositive();
    return conformance;
  }
}

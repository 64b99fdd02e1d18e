package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected verdicts of the numbered folders were computed by VeriMon, a verified monitor. */
class ConformanceTest {
  @ParameterizedTest
  @ValueSource(ints = {101, 102, 103, 104, 105, 106, 107, 108})
  void theOracleAgreesWithVeriMon(int number) throws IOException {
    assertThat(folder(number).checkOracle()).isEmpty();
  }

  static List<Path> allFolders() throws IOException {
    try (Stream<Path> basic = Files.list(Path.of("src/test/resources/conformance"));
        Stream<Path> more = Files.list(Path.of("src/test/resources/more-language"))) {
      return Stream.concat(basic, more).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("allFolders")
  void backtestGivesTheExpectedVerdicts(Path folder) throws IOException {
    assertThat(new Conformance(folder).checkBacktest()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("allFolders")
  void aClusterGivesThemUnderFaultsToo(Path folder) throws IOException {
    long seed = folder.toFile().getName().hashCode();
    assertThat(new Conformance(folder).checkUnderFaults(seed)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("allFolders")
  void storiesAgreeWithThem(Path folder) throws IOException {
    assertThat(new Conformance(folder).checkStories()).isEmpty();
  }

  private static Conformance folder(int number) throws IOException {
    var conformance = new Conformance(Path.of("src/test/resources/conformance/verimon-" + number));
    assertThat(conformance.instances()).isPositive();
    return conformance;
  }
}

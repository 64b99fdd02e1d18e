package obligo.sources.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockWarningsTest {
  private static final String SOURCES =
      """
      {"sources": [
        {"from": "http", "at": "one", "time": "/ts", "lateness": "1s", "writers": ["w"]},
        {"from": "http", "at": "many", "time": "/ts", "lateness": "1s", "writers": "any"},
        {"from": "http", "at": "door", "time": "arrival"}]}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one  | eventually[0,5s] b at many                        | r: b may seem to come just before a
          one  | once[0,5s] b at door                              | r: b may seem to come just after a
          many | always[1,5s] not b at many                        | r: b may seem to come just before a
          one  | some[-1s,5s] x: b at many then eventually[0,5] a at one | r: a may seem to come just before b
          one  | once[0,1s] b at many or eventually[0,5s] b at many | ''
          one  | eventually[2s,5s] b at many                       | ''
          one  | eventually[0,5s] b at one                         | ''
          door | eventually[0,5s] b at door                        | ''
          """)
  void aWindowThatStopsAtAnotherClocksEventIsNamed(String node, String formula, String warning) {
    RuleSet rules =
        Rules.compile(
            "event a(n: int) event b(n: int) rule r on t: a at %s expect %s"
                .formatted(node, formula),
            new Topology(List.of("one", "many", "door"), Map.of()));
    String all = String.join("\n", ClockWarnings.of(Sources.fromText(SOURCES, rules), rules));
    assertThat(all.replaceAll(",.*", "")).isEqualTo(warning);
  }
}

package obligo.sources.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.sources.Shop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourcesTest {
  @Test
  void epochsTooShortToNumberFrom1970AreRefused() {
    String text = "{'sources': [{'from': 'http', 'at': 'all', 'time': 'arrival'}]}";
    var rules = Rules.compile("epoch 1ms\nevent sale(n: int)", Shop.NODES);
    assertThatThrownBy(() -> Sources.fromText(text.replace('\'', '"'), rules))
        .hasMessageContaining("longer than 1ms");
  }

  @Test
  void whatIsLeftOutHasItsDefault() {
    Source source =
        Shop.source("'time': '/ts', 'id': '/uid', 'lateness': '30s', 'writers': ['a', 'b']");
    assertThat(source.nodes()).containsExactly(0, 1);
    assertThat(source.shape().type()).hasToString("/type");
    assertThat(source.timing())
        .isEqualTo(
            new Source.Timing(
                List.of("a", "b"),
                30_000,
                120_000,
                10_000,
                80_000,
                60_000,
                0,
                Long.MAX_VALUE,
                2_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'lateness': '1s'                                      | sources[0] lacks "time"
          'time': 'meta.ts'                                     | must be a JSON pointer, such as "/meta/ts"
          'time': '/ts'                                         | lacks "lateness"
          'time': '/ts', 'lateness': 5                          | lateness must be a whole number of ms
          'time': '/ts', 'lateness': '5s'                       | lacks "writers"
          'time': '/ts', 'lateness': '5s', 'writers': 'a'       | writers must be a list of names
          'time': '/ts', 'lateness': '5s', 'writers': []        | writers must be a list of names
          'time': '/ts', 'lateness': '5s', 'writers': ['a','a'] | writers[1] is given twice
          'time': '/ts', 'lateness': '5s', 'max_lateness': '1s' | must be at least the lateness
          'time': '/ts', 'unit': 'sec'                          | unit must be "s"
          'time': 'arrival', 'unit': 's'                        | unit means nothing
          'time': 'arrival', 'ids': '/uid'                      | sources[0].ids is not known
          'time': 'arrival', 'repeats_within': 60               | must be a whole number of ms
          'time': 'arrival'}, {'from': 'file'                   | sources[1].from must be "http" or "kafka"
          'time': 'record', 'lateness': '1s'                    | "record" only from Kafka
          'topic': 't', 'time': 'arrival'                       | "arrival" only over HTTP
          'topic': 't', 'time': 'record'                        | lacks "lateness"
          'topic': 't', 'time': 'record', 'writers': 'any'      | writers is not known
          'topic': 'a b', 'time': 'record', 'lateness': '1s'    | topic must consist of
          'topic': 't', 'time': 'record', 'lateness': '1s', 'idle': 'yes' | idle must be "wait" or "cut"
          'time': 'arrival'}], 'sinks': [{'to': 'kafka', 'only': ['bad']  | only[0] must be "met"
          'time': 'arrival'}], 'sinks': [{'to': 'kafka', 'topic': 't', 'properties': '../k.properties' | in the same folder
          'time': 'arrival'}, {'from': 'http', 'at': 'tills'    | at must name a node or a group
          'time': 'arrival'}, {'from': 'http', 'at': 'till'     | lacks "states", since the rules have the state open
          'states': 'x', 'time': 'arrival'}, {'from': 'http', 'at': 'bank', 'time': 'arrival', 'states': 'x' | second source for bank
          """)
  void aMistakeIsNamedWithItsPlace(String members, String complaint) {
    assertThatThrownBy(() -> Shop.source(members))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(complaint);
  }
}

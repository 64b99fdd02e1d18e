package obligo.sources.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import obligo.formats.JsonLines;
import obligo.model.BadInput;
import obligo.sources.Shop;
import obligo.sources.settings.Source;
import obligo.sources.settings.Timestamps;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordJsonTest {
  private static final Source FLAT =
      Shop.source("'time': '/ts', 'id': '/uid', 'lateness': '1s', 'writers': 'any'");

  @Test
  void aTypeThatDiffersOnlyInCaseIsRefused() {
    assertThatThrownBy(() -> Shop.read(FLAT, "{'type': 'Sale', 'n': 1}", Shop.NOON_MS))
        .hasMessageContaining("\"Sale\" differs from \"sale\" only in case");
  }

  @Test
  void fieldsThatAreAStringAreNotTakenAsAbsent() {
    Source nested = Shop.source("'fields': '/data', 'time': 'arrival'");
    assertThatThrownBy(() -> Shop.read(nested, "{'type': 'ping', 'data': '{}'}", Shop.NOON_MS))
        .hasMessageContaining("no object at /data");
  }

  @Test
  void partsAreFoundInAnyOrderAndAtAnyDepth() {
    Source nested = Shop.source("'type': '/meta/0/a~1b', 'fields': '/x/data', 'time': 'arrival'");
    String lines =
        """
        {'n': 9, 'x': {'n': [8], 'data': {'type': 'card', 'n': 1}, 'y': {}}, 'meta': [{'a/b': 'sale'}, {'a/b': 'no'}]}

        {'meta': [{'a/b': 'noise'}], 'x': {'data': {'n': 'text'}}}
        [{'meta': [{'a/b': 'ping'}]}, {'meta': [{'a/b': 'opened'}], 'x': {'data': {'n': 2}}}]
        """;
    assertThat(Shop.read(nested, lines, Shop.NOON_MS))
        .map(it -> it.type() + " " + it.event() + " " + it.changesState())
        .containsExactly(
            "sale Event0[1][] false",
            "noise null false",
            "ping Event3[][] false",
            "opened Event1[2][] true");
  }

  /** Some are read in one pass, and for the others a second parser must catch up. */
  @Test
  void aRecordIsReadAlikeWhereverItsTypeStandsAndWhateverCameBefore() {
    Source source = Shop.source("'time': 'arrival', 'id': '/uid'");
    var random = new Random(1);
    List<String> lines = new ArrayList<>();
    List<String> inOrder = new ArrayList<>();
    for (int n = 0; n < 300; n++) {
      String type = List.of("sale", "opened", "ping", "noise").get(random.nextInt(4));
      var members =
          Arrays.asList("'type': '" + type + "'", "'n': " + n, "'uid': 'u'", "'m': [{'n': 0}]");
      inOrder.add("{" + String.join(", ", members) + "}");
      Collections.shuffle(members, random);
      lines.add((n % 7 == 0 ? "[{%s}]" : "{%s}").formatted(String.join(", ", members)));
    }
    assertThat(Shop.read(source, String.join("\n", lines), 0))
        .map(it -> it.event() + " " + it.id())
        .isEqualTo(
            inOrder.stream()
                .map(it -> Shop.read(source, it, 0).getFirst())
                .map(it -> it.event() + " " + it.id())
                .toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type': 'sale', 'a': {'b': {'n': 1}, 'b': {}}}    | /a/b is given twice
          {'type': 'sale', 'a': {'b': {'n': 1}}, 'a': {}}    | /a is given twice
          {'type': 'sale', 'a': {'b': {'n': 1, 'n': 1}}}     | is given twice
          {'type': 'sale', 'a': {'b': {'n': [1]}}}           | must be a whole number
          """)
  void aFlawAfterTheTypeIsNotOverlooked(String line, String complaint) {
    Source nested = Shop.source("'fields': '/a/b', 'time': 'arrival'");
    assertThatThrownBy(() -> Shop.read(nested, line, 0)).hasMessageContaining(complaint);
  }

  @Test
  void theHeapOfParsersCoversALongStringFullOfQuotesButNotManyShortOnes() {
    byte[] escaped = ("{\"a\": \"" + "\\\"".repeat(50_000) + "\"}").getBytes(UTF_8);
    assertThat(RecordJson.heapOfParsers(escaped)).isGreaterThan(2 * JsonLines.bufferBytes(99_999));
    assertThat(RecordJson.heapOfParsers("{\"a\": 1}".repeat(50_000).getBytes(UTF_8)))
        .isLessThan(10_000);
  }

  @ParameterizedTest
  @CsvSource({
    "2030-01-31T12:00:00.25Z,",
    "2030-01-31t12:00:00.250000000z,",
    "2030-01-31T13:00:00.25+01:00,",
    "2030-01-31T06:30:00.25-0530,",
    "2030-01-31 14:00:00.25+02,",
    "2030-01-31 12:00:00.25 +0000,",
    "1896091200.25, SECONDS",
    "1.89609120025E9, SECONDS",
    "1896091200250, MILLISECONDS",
    "1896091200250000000, NANOSECONDS"
  })
  void aTimeIsReadExactlyInItsUsualForms(String text, @Nullable TimeUnit unit) {
    assertThat(new Timestamps(unit).parseNs(text)).isEqualTo((Shop.NOON_MS + 250) * 1_000_000);
  }

  @Test
  void aTimeIsReadAlikeWhateverCameBefore() {
    List<String> ends = List.of("00Z", "00.5Z", "00.000000007Z", "00.5+01:00", "01.5Z", "00+01:00");
    var shared = new Timestamps(null);
    for (String before : ends) {
      for (String end : ends) {
        var _ = shared.parseNs("2030-01-31T12:00:" + before);
        assertThat(Instant.EPOCH.plusNanos(shared.parseNs("2030-01-31T12:00:" + end)))
            .isEqualTo(Instant.parse("2030-01-31T12:00:" + end));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type': 'sale', 'n': 1                                             | not JSON
          17                                                                  | must be a JSON object
          {'kind': 'sale'}                                                    | no type at /type
          {'type': 'noise', 'type': 'sale'}                                   | /type is given twice
          {'type': 'sale', 'uid': 1, 'ts': '2030-01-31T12:00:00Z'}            | field "n" of sale is missing
          {'type': 'sale', 'n': 1, 'uid': 1}                                  | no time at /ts
          {'type': 'sale', 'n': 1, 'uid': '', 'ts': '2030-01-31T12:00:00Z'}   | no id at /uid
          {'type': 'sale', 'n': 1, 'uid': 1, 'ts': '2030-01-31T12:00:00'}     | ISO 8601 with a zone
          {'type': 'sale', 'n': 1, 'uid': 1, 'ts': '2029-02-30T12:00:00Z'}    | ISO 8601 with a zone
          {'type': 'sale', 'n': 1, 'uid': 1, 'ts': 1896091200}                | give the source a "unit"
          {'type': 'sale', 'n': 1, 'uid': 1, 'ts': '9999-01-31T12:00:00Z'}    | not between 1971 and 2262
          {'type': 'sale', 'n': 1, 'uid': 1, 'ts': '2030-01-31T12:01:01Z'}    | more than 1m ahead
          """)
  void aBadRecordIsNamedWithItsLine(String line, String complaint) {
    assertThatThrownBy(
            () -> Shop.read(FLAT, "{'type': 'noise', 'ts': 'never'}\r\n" + line, Shop.NOON_MS))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining(complaint);
  }
}

package obligo.sources.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.Objects;
import obligo.formats.Vocabulary;
import obligo.sources.Shop;
import obligo.sources.settings.Source;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One record gives the same with "type" as with "events", and as JSON as in a table. */
class FormsAgreeTest {
  private static final String SETTINGS =
      "'time': '/ts', 'unit': 'ms', 'id': ['/id'], 'lateness': '1s', 'writers': 'any', 'bad': 'gap'";

  /** In a record, @ stands for its time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'type': 'sale', 'id': 1, 'n': 1, @                  | event
          'type': 'sale', 'id': 1, 'n': 1, 'x': 1, 'x': 2, @  | event
          'type': 'lookup', 'n': 1, 'n': 2, @                 | nothing
          'id': 1, 'id': 2, 'type': 'lookup', @               | nothing
          'type': 'sale', 'id': 1, 'n': 1, 'n': 2, @          | bad
          'id': 1, 'id': 2, 'type': 'sale', 'n': 1, @         | bad
          'type': 'lookup', 'type': 'sale', 'id': 1, 'n': 1, @ | bad
          'type': 'Sale', 'id': 1, 'n': 1, @                  | bad
          'type': 'sale ', 'id': 1, 'n': 1, @                 | bad
          'type': 'sale', 'id': 1, 'n': 1, @, @               | bad with no time
          'type': 'sale', 'id': 1, 'n': 1, @, @, @            | bad with no time
          """)
  void typeAndEventsAgree(String members, String expected) {
    String record = "{" + members.replace("@", "'ts': " + Shop.NOON_MS) + "}";
    assertThat(ofJson(Shop.source(SETTINGS), record)).as("type").isEqualTo(expected);
    assertThat(ofJson(mapped("'/type': 'sale'"), record)).as("events").isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          200          | 200     | 200     | event
          200          | '+200'  | +200    | event
          0.001        | 1e-3    | 1E-3    | event
          200          | 201     | 201     | nothing
          ['', 'none'] | ''      | ``      | event
          'none'       | ''      | ``      | nothing
          null         | null    | ``      | event
          null         | null    | \\N     | event
          ''           | null    | \\N     | nothing
          null         | 'NULL'  | NULL    | bad
          'ok '        | 'ok '   | `ok `   | event
          'ok '        | 'ok'    | ok      | bad
          true         | true    | TRUE    | event
          true         | 't'     | t       | event
          true         | false   | f       | nothing
          false        | 'f'     | f       | event
          true         | 1       | 1       | bad
          true         | 'Y'     | Y       | bad
          true         | 0       | 0       | nothing
          [true, 1]    | 1       | 1       | event
          'caf\u00e9'  | 'cafe\u0301' | cafe\u0301 | bad
          'TRUE'       | true    | true    | bad
          """)
  void jsonAndTablesAgree(String wanted, String value, String cell, String expected) {
    Source source = mapped("'/k': " + wanted);
    assertThat(ofJson(source, withK(value))).as("JSON").isEqualTo(expected);
    assertThat(ofATable(source, cell)).as("a table").isEqualTo(expected);
  }

  /** Exports pad their columns, so there it is known to be the same value. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"'200' | `200 `", "200 | `200 `", "true | ` true`", "'' | ` `"})
  void aPaddedValueIsNeverPassedOver(String wanted, String text) {
    Source source = mapped("'/k': " + wanted);
    assertThat(ofJson(source, withK("'" + text + "'"))).isEqualTo("bad");
    assertThat(ofJson(source, withK("'" + text.replace(' ', '\u00a0') + "'"))).isEqualTo("bad");
    assertThat(ofATable(source, text)).isEqualTo("event");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"'/k': 1, '/n': 2", "'/n': 2, '/k': 1"})
  void oneConditionThatFailsSettlesItWhereverItIsListed(String when) {
    assertThat(ofJson(mapped(when), withK("1, 'k': 1"))).isEqualTo("nothing");
  }

  @Test
  void aPostMayBeJoinedOfFilesAndHaveNulls() {
    String marked = "\ufeff" + withK("1") + "\n";
    assertThat(Shop.read(mapped("'/k': 1"), marked + "null\n" + marked, Shop.NOON_MS))
        .map(FormsAgreeTest::outcomeOf)
        .containsExactly("event", "nothing with no time", "event");
  }

  @Test
  void aConditionThatLeadsIntoAStringOfJsonIsNotTakenToFail() {
    Source source = mapped("'/k/kind': 'paid'");
    assertThat(ofJson(source, withK("'{\\'kind\\': \\'paid\\'}'"))).isEqualTo("bad");
    assertThat(ofJson(source, withK("'[INFO] {started}'"))).isEqualTo("nothing");
  }

  private static String withK(String value) {
    return "{'k': %s, 'id': 1, 'n': 1, 'ts': %d}".formatted(value, Shop.NOON_MS);
  }

  private static Source mapped(String when) {
    return Shop.source(SETTINGS + ", 'events': [{'type': 'sale', 'when': {" + when + "}}]");
  }

  private static String ofJson(Source source, String record) {
    return outcomeOf(Shop.read(source, record, Shop.NOON_MS).getFirst());
  }

  private static String ofATable(Source source, String cell) {
    var vocabulary = new Vocabulary(Shop.RULES.schema(), Shop.NODES);
    var maker = new RecordMaker(source, vocabulary, Shop.RULES.states(), Shop.RULES.schema(), 7);
    String table = "id,k,n,ts\n1,%s,1,%d\n".formatted(cell, Shop.NOON_MS);
    try (var rows = new RecordCsv(maker, new ByteArrayInputStream(table.getBytes(UTF_8)), ',')) {
      return outcomeOf(Objects.requireNonNull(rows.next()));
    }
  }

  private static String outcomeOf(SourceRecord record) {
    String kind = record.flaw() != null ? "bad" : record.event() != null ? "event" : "nothing";
    return kind + (record.timeNs() == SourceRecord.NO_TIME ? " with no time" : "");
  }
}

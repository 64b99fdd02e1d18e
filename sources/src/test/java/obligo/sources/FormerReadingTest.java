package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RecordMaker;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.SourceSettings.Former;
import obligo.sources.settings.Sources;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sale had the member "a" until 10 s after noon, "b" until 20 s, and has "c" since. */
class FormerReadingTest {
  private static final String TOPIC = "'topic': 't', 'unit': 'ms', 'lateness': '1s', ";
  private static final String SALE = "{'type': 'sale', 'when': {'/%s': 1}}";

  @ParameterizedTest
  @CsvSource({
    "a,  5, 5, sale",
    "b, 15, 15, sale",
    "c, 25, 25, sale",
    "a, 15, 15, nothing",
    "b, 25, 25, nothing",
    "a,  5, 25, sale",
    "c,  5, 25, sale",
    "c, 25, 1, sale",
    "c, 15, 15, sale gap",
    "p, 15, 15, nothing",
    "p, 25, 25, ping"
  })
  void aMessageIsReadByTheSettingsOfItsTime(String member, int timeS, int writtenS, String gives) {
    RecordJson json =
        reader(
            mapped("/ts", SALE.formatted("c") + ", {'type': 'ping', 'when': {'/p': 1}}"),
            until(10, mapped("/ts", SALE.formatted("a"))),
            until(20, mapped("/ts", SALE.formatted("b"))));

    assertThat(read(json, member, "ts", timeS, writtenS)).isEqualTo(gives);
  }

  @Test
  void onlyAMessageFromAfterTheChangeMustFitTheLaterSettings() {
    String sale = SALE.formatted("a");
    RecordJson json = reader(mapped("/at", sale), until(10, mapped("/ts", sale)));

    assertThat(read(json, "a", "ts", 5, 5)).isEqualTo("sale");
    assertThat(read(json, "a", "at", 5, 5))
        .as("one that had halted its partition")
        .isEqualTo("sale");
    assertThatThrownBy(() -> read(json, "a", "ts", 15, 15)).isInstanceOf(BadInput.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'new': 7            | [{n=1, fee=7}]
          'old': 7            | [{n=1, fee=7}]
          'old': 7, 'new': 7  | [{n=1, fee=7}]
          'old': 7, 'new': 8  | [{n=1, fee=7}, gap]
          """)
  void ofTwoReadingsTheOneWithMoreFieldsCounts(String members, String gives) {
    var rules = Rules.compile("event sale(n: int, fee: int?)", Shop.NODES);
    var vocabulary = new Vocabulary(rules.schema(), Shop.NODES);
    Function<Source, RecordMaker> makers =
        it -> new RecordMaker(it, vocabulary, List.of(), rules.schema(), 7);
    String text =
        "{'sources': [{'from': 'kafka', 'at': 'till', 'properties': 'k.properties', "
            + TOPIC
            + "'time': '/ts', 'events': [{'type': 'sale', 'fields': {'n': '/n', 'fee': '/%s'}}]}]}";
    Function<String, Source> withFeeAt =
        it -> Sources.fromText(text.formatted(it).replace('\'', '"'), rules).all().getFirst();
    Source source = withFeeAt.apply("new");
    RecordJson json = RecordJson.of(settings(source, until(10, withFeeAt.apply("old"))), makers);

    List<String> read = new ArrayList<>();
    for (SourceRecord record : json.read(message(members + ", 'n': 1", "ts", 5, 5), at(60))) {
      Map<String, Object> event = makers.apply(source).membersOf(record);
      read.add(
          record.flaw() != null
              ? "gap"
              : "{n=%s, fee=%s}".formatted(event.get("n"), event.get("fee")));
    }
    assertThat(read).hasToString(gives);
  }

  @Test
  void aLaterZoneDoesNotMoveAnOlderMessagePastTheChange() {
    String zoned = "'topic': 't', 'lateness': '1s', 'time': '/ts', 'zone': '%s'";
    RecordJson json =
        reader(
            Shop.source(zoned.formatted("America/Lima")),
            until(10, Shop.source(zoned.formatted("UTC"))));
    var local = LocalDateTime.ofInstant(Instant.ofEpochMilli(at(5)), ZoneOffset.UTC);
    String text = "{'type': 'sale', 'n': 1, 'ts': '%s'}".formatted(local).replace('\'', '"');

    var message = new TopicPost.Message(0, 0, at(5), false, text.getBytes(UTF_8));

    assertThat(json.read(message, at(86_400))).extracting(SourceRecord::timeMs).containsOnly(at(5));
  }

  @Test
  void aBadRecordIsNotPassedOverByTheOtherSettings() {
    RecordJson json =
        reader(mapped("/ts", SALE.formatted("b")), until(10, mapped("/ts", SALE.formatted("a"))));

    assertThatThrownBy(() -> json.read(message("'b': 1, 'n': 'x'", "ts", 5, 25), at(60)))
        .as("in the new form, from a producer that lags")
        .isInstanceOf(BadInput.class);
    assertThat(json.read(message("'a': 1, 'n': 'x'", "ts", 5, 5), at(60)))
        .as("in the old form, in a backlog")
        .singleElement()
        .matches(it -> it.flaw() != null && it.timeMs() == at(5));
  }

  /** The former settings pass each over, the later find a flaw, and Kafka has the record's time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'events': [{'type': 'sale', 'when': {'/b': 1}}]               | 'b': 1, 'n': 'x'         | true
          'bad': 'gap', 'events': [{'type': 'sale', 'when': {'/b': 1}}] | 'b': 1, 'n': 'x'         | true
          'type': '/kind'                                               | 'kind': 'sale', 'n': 'x' | true
          'type': '/kind'                                               | 'tick': 1                | false
          'events': [{'type': 'sale', 'when': {'/a': 1}}, {'type': 'opened', 'when': {'/b': 1}}] | 'b': 1, 'n': 'x' | false
          """)
  void aBadRecordThatMayBeInTheNewFormIsAGap(String later, String members, boolean isAGap) {
    RecordJson json =
        reader(
            Shop.source(TOPIC + "'time': '/ts', " + later),
            until(10, mapped("/ts", SALE.formatted("a"))));

    assertThat(json.read(message(members, "ts", 5, 5), at(60)))
        .singleElement()
        .matches(it -> (it.flaw() != null) == isAGap && it.timeMs() == at(5));
  }

  @Test
  void aBacklogIsAGapOnlyIfItWasPromisedALongerLateness() {
    String plain = "'topic': 't', 'time': '/ts', 'lateness': '%ds'";
    for (int formerS : List.of(2, 3)) {
      var context = new TestNode(plain.formatted(2)).context();
      var live = new LiveSource(context, TestNode.FIRST_EPOCH);
      List<Former> former = List.of(until(10, Shop.source(plain.formatted(formerS))));
      live.noteSettings(new SourceSettings.Note(2, 7, 0), former, at(30));
      live.noteWidenings(List.of(7L), former);

      var saved = new SourceState(context, TestNode.FIRST_EPOCH);
      saved.readEntry(live.notePosition(at(30)).entry());
      assertThat(saved.lostUntilMs).isEqualTo(formerS == 2 ? at(0) : at(10));
      assertThat(saved.widenings.epochsByVersionId())
          .isEqualTo(Map.of(7L, TestNode.FIRST_EPOCH + 101));
    }
  }

  private static Source mapped(String time, String entries) {
    return Shop.source(TOPIC + "'time': '%s', 'events': [%s]".formatted(time, entries));
  }

  private static Former until(int seconds, Source source) {
    return new Former(source, at(seconds), true);
  }

  private static long at(int seconds) {
    return Shop.NOON_MS + 1000L * seconds;
  }

  private static RecordJson reader(Source source, Former... former) {
    var vocabulary = new Vocabulary(Shop.RULES.schema(), Shop.NODES);
    return RecordJson.of(
        settings(source, former),
        it -> new RecordMaker(it, vocabulary, Shop.RULES.states(), Shop.RULES.schema(), 7));
  }

  private static SourceSettings settings(Source source, Former... former) {
    return new SourceSettings(source, Json.parse("{}"), 3, 3, 3, 0, Map.of(), List.of(former));
  }

  private static TopicPost.Message message(String members, String time, int timeS, int writtenS) {
    String text = "{%s, '%s': %d}".formatted(members, time, at(timeS)).replace('\'', '"');
    return new TopicPost.Message(0, 0, at(writtenS), false, text.getBytes(UTF_8));
  }

  private static String read(RecordJson json, String member, String time, int timeS, int writtenS) {
    var message = message("'%s': 1, 'n': 1".formatted(member), time, timeS, writtenS);
    return json.read(message, at(60)).stream()
        .map(it -> it.flaw() != null ? "gap" : it.matters() ? it.type() : "nothing")
        .collect(Collectors.joining(" "));
  }
}

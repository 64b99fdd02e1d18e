package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import obligo.sources.SourceSettings.Former;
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
    return new Former(source, at(seconds));
  }

  private static long at(int seconds) {
    return Shop.NOON_MS + 1000L * seconds;
  }

  private static RecordJson reader(Source source, Former... former) {
    var vocabulary = new Vocabulary(Shop.RULES.schema(), Shop.NODES);
    return RecordJson.of(
        new SourceSettings(source, Json.parse("{}"), 3, 3, 3, 0, Map.of(), List.of(former)),
        it -> new RecordMaker(it, vocabulary, Shop.RULES.states(), Shop.RULES.schema(), 7));
  }

  private static String read(RecordJson json, String member, String time, int timeS, int writtenS) {
    String text = "{\"%s\": 1, \"n\": 1, \"%s\": %d}".formatted(member, time, at(timeS));
    var message = new TopicPost.Message(0, 0, at(writtenS), false, text.getBytes(UTF_8));
    return json.read(message, at(60)).stream()
        .map(it -> it.flaw() != null ? "gap" : it.matters() ? it.type() : "nothing")
        .collect(Collectors.joining(" "));
  }
}

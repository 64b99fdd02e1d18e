package obligo.sources.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import obligo.model.BadInput;
import obligo.sources.Shop;
import obligo.sources.TestNode;
import obligo.sources.TopicSourceTest;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Source;
import obligo.sources.settings.Timestamps;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class MappingTest {
  /** A basket gives a sale for each of its items. */
  public static final String BASKETS =
      """
      'time': '/ts', 'unit': 'ms',
      'events': [{'type': 'sale', 'when': {'/is': 'basket'}, 'each': '/items', 'fields': {'n': '.'}}],
      """;

  private static final String GUESSED = "'lateness': '1s', 'retry': '1s', 'writers': ['w']";

  public static String basket(long id, long timeMs, Object... items) {
    return "{'is': 'basket', 'id': %d, 'ts': %d, 'items': %s}\n"
        .formatted(id, Shop.NOON_MS + timeMs, List.of(items));
  }

  public static String noise(long timeMs) {
    return "{'is': 'noise', 'ts': %d}\n".formatted(Shop.NOON_MS + timeMs);
  }

  /** Only records that give no event move the time on. */
  public static void tickUntil(long timeMs, TestNode node) {
    while (node.nowMs < timeMs) {
      node.runUntil(node.nowMs + 500);
      assertThat(node.post("w", noise(node.nowMs)).passedOver()).isOne();
    }
  }

  private static String events(String entries, String record) {
    Source source = Shop.source("'time': 'arrival', 'events': [" + entries + "]");
    return Shop.read(source, record, Shop.NOON_MS).stream()
        .map(it -> it.event() == null ? "-" : it.type() + it.event().words()[0])
        .collect(Collectors.joining(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type': 'sale'}                                           | {'type': 'card', 'n': 1}               | sale1
          {'type': 'sale', 'fields': {'n': '/a/1/b~1c'}}             | {'a': [7, {'b/c': '-012'}]}            | sale-12
          {'type': 'opened'}, {'type': 'sale', 'each': '/a'}         | {'a': [{'n': 2}, {'n': 3}], 'n': 1}    | opened1 sale2 sale3
          {'type': 'sale', 'each': '/a', 'fields': {'n': '/a/1/m'}}  | {'a': [{}, {'m': 3}]}                  | sale3 sale3
          {'type': 'sale', 'each': '/a', 'when': {'./k': [1, 'x']}}  | {'a': [{'k': 1.0, 'n': 1}, {'k': 2}, 5, {'k': 'x', 'n': 3}]} | sale1 sale3
          {'type': 'sale', 'each': '/a'}                             | {'a': []} {'a': null} {}               | - - -
          {'type': 'sale', 'when': {'/k': null}}                     | {'n': 1} {'n': 2, 'k': null} {'k': {}} | sale1 sale2 -
          {'type': 'sale', 'when': {'/k': true, '/j/i': 200}}        | {'k': true, 'j': {'i': '200'}, 'n': 1} {'k': true, 'j': 200} {'j': {'i': 200}} | sale1 - -
          {'type': 'sale', 'when': {'/k': '07'}}                     | {'k': 7, 'n': 'bad'} {'k': '07', 'n': 2} | - sale2
          """)
  void everyEntryThatFitsGivesAnEvent(String entries, String records, String expected) {
    assertThat(events(entries, records)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'a': [{'n': 1}, {'m': 2}]}     | for /a/1, there is no value at ./n for the field "n" of sale
          {'a': [{'n': 12.5}]}            | for /a/0, field "n" of sale must be a whole number of 64 bits, but is 12.5
          {'a': [{'n': true}]}            | for /a/0, field "n" of sale must be a whole number of 64 bits, but is true
          {'a': [{'n': '1 000'}]}         | for /a/0, field "n" of sale must be a whole number of 64 bits, but is the text "1 000"
          {'a': [{'n': {'value': 1}}]}    | must be a whole number
          {'a': ['{}']}                   | /n leads through a value that is no object
          {'a': {'n': 1}}                 | "each" points to /a, which must be a list
          {'a': [], 'a': [{'n': 1}]}      | /a is given twice
          """)
  void aBadRecordIsNamedWithItsLineAndTheCause(String record, String complaint) {
    assertThatThrownBy(() -> events("{'type': 'sale', 'each': '/a'}", "{}\n" + record))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining(complaint);
  }

  @Test
  void aValueThatDiffersOnlyInCaseOrSpacesIsRefusedUnlessAnEntryListsIt() {
    String entry = "{'type': 'sale', 'when': {'/k': 'd', '/j': 1}}";
    for (String near : List.of("D", "d ")) {
      assertThatThrownBy(() -> events(entry, "{'k': '" + near + "', 'j': 1, 'n': 1}"))
          .hasMessageContaining("at /k differs only in case or spaces");
    }
    assertThat(events(entry, "{'k': 'D', 'j': 2}")).isEqualTo("-");
    assertThat(
            events(
                entry + ", {'type': 'opened', 'when': {'/k': 'D'}}", "{'k': 'D', 'j': 1, 'n': 1}"))
        .isEqualTo("opened1");
  }

  @Test
  void aRecordWithTooManyEventsIsRefusedAndNotCut() {
    String entry = "{'type': 'sale', 'each': '/a', 'fields': {'n': '.'}}";
    String most = "{'a': " + Collections.nCopies(10_000, 1) + "}";
    assertThat(events(entry, most).split(" ")).hasSize(10_000);
    assertThatThrownBy(() -> events(entry, most.replace("[", "[1,")))
        .hasMessageContaining("at most 10000 elements");
    assertThatThrownBy(() -> events(entry + "," + entry, most))
        .hasMessageContaining("at most 10000 events");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'events': []                                          | must have an entry
          'events': [{'type': 'Sale'}]                          | events[0].type is "Sale", which the rules do not declare
          'events': [{'type': 'sale', 'fields': {'m': '/m'}}]   | fields.m is not a field of sale, which has (n)
          'events': [{'type': 'sale', 'fields': {'n': 'a.b'}}]  | must be a JSON pointer, such as "/a/b"
          'events': [{'type': 'sale', 'where': {}}]             | where is not known
          'events': [{'type': 'sale', 'when': {'/a': []}}]      | lists no value
          'events': [{'type': 'sale', 'when': {'/a': {}}}]      | must be a string, a number
          'events': [{'type': 'sale'}], 'type': '/t'            | type means nothing beside
          'events': [{'type': 'sale'}], 'id': '/id'             | id must be a list
          'zone': 'Berlin'                                      | must be a zone such as
          'zone': 'UTC', 'unit': 'ms'                           | zone means nothing
          """)
  void aMistakeInTheSettingsIsNamed(String members, String complaint) {
    assertThatThrownBy(() -> Shop.source("'time': '/ts', " + GUESSED + ", " + members))
        .hasMessageContaining(complaint);
  }

  @Test
  void anEntryMayNameOnlyATopicThatIsRead() {
    String members =
        "'topic': 't', 'time': 'record', 'lateness': '0s', 'events': [{'type': 'sale', 'topic': '%s'}]";
    assertThat(Shop.source(members.formatted("t")).shape().events().getFirst().topic())
        .isEqualTo("t");
    assertThatThrownBy(() -> Shop.source(members.formatted("u")))
        .hasMessageContaining("which this source does not read");
  }

  @Test
  void settingsThatAreReadAgainAreEqual() {
    assertThat(Shop.source(BASKETS + GUESSED))
        .isEqualTo(Shop.source(BASKETS + GUESSED))
        .isNotEqualTo(Shop.source(BASKETS.replace("basket", "box") + GUESSED));
  }

  @Test
  void equalEventsOfOneRecordAllCountButARepeatOfItDoesNotEvenAfterAFailover() {
    var node = new TestNode(BASKETS + "'id': ['/id'], " + GUESSED);
    String basket = basket(1, 50, 7, 7, 8);
    assertThat(node.post("w", basket + basket)).isEqualTo(new RecordCounts(3, 0, 3, 0));
    node.failOverFor(100);
    assertThat(node.post("w", basket + basket(2, 60, 7))).isEqualTo(new RecordCounts(1, 0, 3, 0));
    tickUntil(4000, node);
    assertThat(node.sealedEvents()).containsExactly("7@0", "7@0", "8@0", "7@0");
    assertThat(node.post("w", basket(3, 70, 1, 2))).isEqualTo(new RecordCounts(2, 2, 0, 0));
  }

  @Test
  void aRecordKeepsItsIdWhenItsSourceGainsEventsOrAnEntry() {
    String line = "{'type': 'sale', 'n': 1, 'id': 5}";
    String plain = "'time': 'arrival', 'id': ['/id']";
    String mapped = plain + ", 'events': [{'type': 'opened'}, {'type': 'sale'}]";
    assertThat(Shop.read(Shop.source(mapped), line, 0).getLast().id())
        .isEqualTo(Shop.read(Shop.source(plain), line, 0).getLast().id());
  }

  @Test
  void anExactWritersPostIsSavedOnceWithAllItsEvents() {
    var node = new TestNode(BASKETS + "'writers': ['w'], 'exact': true");
    node.post("w", 1, 300, basket(1, 150, 4, 4) + noise(200));
    node.failOverFor(100);
    assertThat(node.post("w", 1, 300, basket(1, 150, 4, 4) + noise(200)).saved()).isZero();
    node.runUntil(400);
    assertThat(node.sealedEvents()).containsExactly("4@100", "4@100");
  }

  @Test
  void oneRecordCanRestateTheStates() {
    var node =
        new TestNode(
            """
            'time': '/ts', 'unit': 'ms', 'states': 'snapshot', 'writers': ['w'], 'exact': true,
            'events': [{'type': 'snapshot'}, {'type': 'opened', 'each': '/items', 'fields': {'n': '.'}}]
            """);
    node.post("w", 1, 300, basket(1, 150, 4, 5));
    node.runUntil(400);
    assertThat(node.sealedEvents()).containsExactly("4@100", "5@100");
    assertThat(node.startsOf(it -> it.restate())).containsExactly(100L);
  }

  /** Two events in place of two bad lines must not pass for the correction of both. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aRefusedPostHasReturnedOnlyIfAllItsRecordsHave(boolean isWhole) {
    var node = new TestNode(BASKETS + GUESSED);
    node.runUntil(500);
    String last = basket(3, 450, 8, 9);
    node.refuse("w", basket(1, 150, "'x'") + basket(2, 250, "'y'") + last);
    node.post("w", basket(1, 150, 1, 2) + (isWhole ? basket(2, 250, 3) : "") + last);
    tickUntil(4000, node);
    assertThat(node.sealedUntilMs()).isGreaterThan(500);
    assertThat(node.gaps()).isEqualTo(isWhole ? List.of() : List.of(100L, 200L));
  }

  /** Some messages give so many events that a post can be read only in part. */
  @Test
  void aTopicsMessagesAreSavedWholeAndOnceThroughFailovers() {
    var node = new TestNode(BASKETS + "'topic': 't', 'lateness': '0s', 'id': ['/id']");
    List<String> log = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < 40; id++) {
      int items = id % 4 * 300;
      log.add(basket(id, id * 1000L, Collections.nCopies(items, id % 10).toArray()));
      expected.addAll(Collections.nCopies(items, id % 10 + "@" + id * 1000));
    }
    log.add(log.getLast());
    log.add(noise(41_000));
    node.failOverFor(42_000);
    TopicPosition at = node.feed(1, List.of());
    int rounds = 0;
    for (long from = -1; from < log.size(); from = at.partitions().getFirst().offset()) {
      assertThat(rounds++).isLessThan(40);
      List<String> left = log.subList((int) Math.max(0, from), log.size());
      at = node.feed(1, List.of(TopicSourceTest.part(0, from, left)));
      node.failOverFor(10);
    }
    assertThat(rounds).isGreaterThan(1);
    while (!node.stepToClose()) {
      assertThat(rounds++).isLessThan(100);
    }
    assertThat(node.sealedEvents()).isEqualTo(expected);
  }

  @Test
  void aPackedMessageIsLimitedByWhatItUnpacksTo() throws IOException {
    RecordJson json = Shop.json(Shop.source(BASKETS + "'topic': 't', 'lateness': '0s'"));
    assertThat(json.read(packed(basket(1, 0, 1, 2)), Shop.NOON_MS)).hasSize(2);
    TopicPost.Message bomb = packed(" ".repeat(16 << 20) + basket(1, 0, 1));
    assertThatThrownBy(() -> json.read(bomb, Shop.NOON_MS)).hasMessageContaining("at most 15 MiB");
  }

  private static TopicPost.Message packed(String value) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(value.replace('\'', '"').getBytes(UTF_8));
    }
    return new TopicPost.Message(0, 0, 0, false, bytes.toByteArray());
  }

  @Test
  void aRuleOnANewTypeIsHeldBackWhileOpenEpochsMayLackIt() {
    var node = new TestNode(BASKETS + GUESSED);
    node.post("w", basket(1, 450, 1));
    assertThat(node.status().lastEpochWithout("refund")).isEqualTo(TestNode.FIRST_EPOCH + 4);
  }

  @ParameterizedTest
  @CsvSource({
    "2030-01-31 13:00:00.25, 2030-01-31T12:00:00.25Z",
    "2030-07-31T13:00:00, 2030-07-31T11:00:00Z",
    "2030-07-31T13:00:00Z, 2030-07-31T13:00:00Z",
    "2030-10-27T02:30:00+01:00, 2030-10-27T01:30:00Z"
  })
  void aZoneIsForTheTimesThatNameNone(String text, Instant time) {
    long ns = new Timestamps(null, ZoneId.of("Europe/Berlin")).parseNs(text);
    assertThat(Instant.EPOCH.plusNanos(ns)).isEqualTo(time);
  }

  @ParameterizedTest
  @CsvSource({
    "2030-10-27T02:30:00, comes twice",
    "2030-03-31T02:30:00, never comes",
    "2030-01-31, must be ISO 8601",
    "2030-01-31 13:00:00 EST, must be ISO 8601"
  })
  void aZoneNeverGuesses(String text, String complaint) {
    assertThatThrownBy(() -> new Timestamps(null, ZoneId.of("Europe/Berlin")).parseNs(text))
        .hasMessageContaining(complaint);
  }
}

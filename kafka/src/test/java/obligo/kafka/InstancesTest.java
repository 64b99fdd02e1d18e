package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.storage.state.ScratchMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * An epoch is a second. The source of node a has sealed those from 5 to 7 again, and the topic of
 * node t has lost them.
 */
class InstancesTest {
  private static final String STATUS =
      """
      {"nodes": [{"name": "a", "source":
        {"sealed_until": "1970-01-01T00:00:09Z", "lost": [{"from_ms": 5000, "until_ms": 8000}]}},
       {"name": "t", "source":
        {"sealed_until": "1970-01-01T00:00:09Z", "lost": [{"from_ms": 5000, "until_ms": 8000}]}}]}
      """;

  private static final String RULES =
      "event ask(id: text) %s rule r on x: ask at t expect eventually[0, %ds] ask at a";

  /** The later versions widen the window, declare an event, do both, and do neither. */
  private static final List<RuleSet> VERSIONS =
      Stream.of(
              RULES.formatted("", 1),
              RULES.formatted("", 9),
              RULES.formatted("event scan(id: text)", 1),
              RULES.formatted("event scan(id: text, shop: int?)", 9),
              RULES.formatted("", 1))
          .map(text -> Rules.compile(text, new Topology(List.of("a", "t"), Map.of())))
          .toList();

  private int declaredTypes = 1;
  private final ScratchMap scratch;
  private final Instances written;

  InstancesTest(@TempDir Path folder) {
    scratch = new ScratchMap(folder.resolve("scratch"));
    var bases = new RuleBases(version -> VERSIONS.get(version - 1), () -> declaredTypes);
    written =
        new Instances(
            scratch,
            new ResealedEpochs(Set.of("a", "t"), Set.of("t"), () -> STATUS),
            bases,
            VERSIONS.getFirst().schema());
  }

  @AfterEach
  void close() {
    scratch.close();
  }

  @ParameterizedTest(name = "in epoch {0}, after {1}, {2} is left out: {3}")
  @CsvSource({
    "5, 0 broken x, 0 undecided y, false",
    "5, 0 met, 0 undecided y, false",
    "5, 0 broken x, 0 met, false",
    "5, 1 broken x, 0 undecided y, false",
    "5, 0 broken x, 0 undecided x, true",
    "5, 0 met, 0 met, true",
    "4, 0 met, 0 undecided x, true",
    "8, 0 undecided x, 0 met, true",
    "4, 0 broken x, 1 broken x, false",
    "4, 0 broken x, 0 broken y, false",
    "4, 0 met, 0 broken y, false",
    "4, 0 met, 1 met, false"
  })
  void aVerdictIsLeftOutOnlyIfItsEventHadOne(long epoch, String old, String now, boolean leftOut) {
    written.add(Instances.Instance.of(line(epoch, old)));
    assertThat(written.hasThatOf(line(epoch, now))).isEqualTo(leftOut);
  }

  @ParameterizedTest(name = "in epoch {0}, broken by version {1} is left out: {2}")
  @CsvSource({"4, 1, true", "4, 2, false", "5, 1, false"})
  void rulesThatARestoreHasUndoneGiveAMetInstanceNoSecondVerdict(
      long epoch, int version, boolean leftOut) {
    written.namesOfLogged(line("t", 2, epoch, "0 met")).forEach(written::add);
    assertThat(written.hasThatOf(line("t", version, epoch, "0 broken x"))).isEqualTo(leftOut);
  }

  @ParameterizedTest(name = "after met by version {0}, {1} with {2} types")
  @CsvSource({
    "3, 0 broken x, 1",
    "3, 0 undecided x, 1",
    "4, 0 broken x, 1",
    "5, 0 broken x, 1",
    "2, 0 broken x, 2",
    "1, 0 undecided x, 2"
  })
  void anAlarmIsWrittenIfATopicsSecondReadingMayHaveGivenItsEventTheIndexOfAMetOne(
      int oldVersion, String now, int types) {
    declaredTypes = types;
    written.namesOfLogged(line("t", oldVersion, 4, "0 met")).forEach(written::add);
    assertThat(written.hasThatOf(line("t", 1, 4, now))).isFalse();
  }

  @Test
  @KnownBug(value = "lost-twin", fails = "left out")
  void anEqualEventWhoseTwinWasLostGetsItsOwnVerdict() {
    written.namesOf(line(5, "1 broken x")).forEach(written::add);
    assertThat(written.hasThatOf(line(5, "0 broken x"))).as("left out").isFalse();
  }

  @Test
  void anAlarmIsWrittenIfTheUndoneRulesOfAMetVerdictAreUnknown() {
    written.namesOf(line("t", 3, 4, "0 met")).forEach(written::add);
    assertThat(written.hasThatOf(line("t", 1, 4, "0 broken x"))).isFalse();
  }

  @ParameterizedTest(name = "in epoch {0}, after {1} by version 2, {3} by version {2}: {4}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "4 | 'id':'x','shop':7 | 1 | 'id':'x' | true",
        "4 | 'id':'x','shop':{'id':7} | 1 | 'id':'x' | true",
        "4 | 'id':'x','shop':7 | 3 | 'id':'x','fee':1 | true",
        "4 | 'id':'x' | 3 | 'id':'x','shop':7 | true",
        "4 | 'id':'x','shop':7 | 1 | 'id':'y' | false",
        "4 | 'id':'x','shop':7 | 2 | 'id':'x' | false",
        "4 | 'id':'x','shop':7 | 2 | 'id':'x','shop':8 | false",
        "5 | 'id':'x','shop':7 | 1 | 'id':'x' | false"
      })
  void aFieldThatARestoreHasUndoneGivesNoSecondVerdict(
      long epoch, String old, int version, String now, boolean leftOut) {
    written.namesOf(broken(2, epoch, old)).forEach(written::add);
    assertThat(written.hasThatOf(broken(2, epoch, old))).isTrue();
    assertThat(written.hasThatOf(broken(version, epoch, now))).isEqualTo(leftOut);
  }

  @ParameterizedTest
  @CsvSource({"x, true", "y, false"})
  void anUndoneFieldOfAnAddedEventGivesNoSecondVerdict(String id, boolean leftOut) {
    written.namesOfLogged(ofAScan(broken(4, 4, "'id':'x','shop':7"))).forEach(written::add);
    assertThat(written.hasThatOf(ofAScan(broken(3, 4, "'id':'" + id + "'")))).isEqualTo(leftOut);
  }

  private static byte[] ofAScan(byte[] verdict) {
    return new String(verdict, UTF_8).replace("ask", "scan").getBytes(UTF_8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 met", "0 broken x"})
  void aVerdictWithoutAddedFieldsHasOneName(String verdict) {
    assertThat(written.namesOf(line(4, verdict)))
        .containsExactly(Instances.Instance.of(line(4, verdict)));
  }

  private static byte[] broken(int version, long epoch, String fields) {
    return new String(line("t", version, epoch, "0 broken x"), UTF_8)
        .replace("\"id\":\"x\"", fields.replace('\'', '"'))
        .getBytes(UTF_8);
  }

  @Test
  void anInstanceThatWasSavedWithoutItsVersionIsStillLeftOut() {
    String saved = "{'rule':'r','node':'a','epoch':4,'index':0,'digest':0}".replace('\'', '"');
    written.add(JsonMapper.shared().readValue(saved, Instances.Instance.class));
    assertThat(written.hasThatOf(line(4, "0 met"))).isTrue();
    assertThat(written.hasThatOf(line(4, "0 broken x"))).isFalse();
  }

  @Test
  void anEventWhoseIndexHasMovedGetsNoSecondVerdict() {
    written.add(Instances.Instance.of(line(5, "1 broken x")));
    assertThat(written.hasThatOf(line(5, "0 undecided x"))).isTrue();

    written.add(Instances.Instance.of(line("t", 1, 4, "1 broken x")));
    assertThat(written.hasThatOf(line("t", 1, 4, "0 broken x"))).isTrue();
  }

  @Test
  void aVerdictThatStandsForAMovedEventDoesNotAlsoStandForAnEqualOneAtItsIndex() {
    written.add(Instances.Instance.of(line(5, "1 broken x")));
    written.add(Instances.Instance.of(line(5, "2 broken x")));

    assertThat(List.of("0 broken x", "2 broken x", "1 broken x"))
        .filteredOn(now -> !written.hasThatOf(line(5, now)))
        .containsExactly("1 broken x");
  }

  @ParameterizedTest(name = "{0} and then {1}")
  @CsvSource({"1 met x, 0 undecided x", "1 broken x, 0 met x", "1 met x, 0 met x"})
  void aMetEventWhoseIndexHasMovedGetsNoSecondVerdict(String old, String now) {
    written.namesOfLogged(line(5, old)).forEach(written::add);
    assertThat(written.hasThatOf(line(5, now))).isTrue();

    byte[] another = line(5, "1 undecided y");
    assertThat(written.hasThatOf(another)).isFalse();
    assertThat(written.mayHaveThatOf(another)).isFalse();
  }

  @Test
  void aMetVerdictThatAnEarlierReleaseWroteWithNoTriggerIsKnownByItsIndex() {
    written.add(Instances.Instance.of(line(5, "1 met")));
    assertThat(written.hasThatOf(line(5, "1 met x"))).isTrue();
  }

  @ParameterizedTest(name = "at {0}, saved in epoch {1} and then in {2}")
  @CsvSource({"t, 4, 2", "t, 2, 4", "t, 3, 4", "a, 5, 8"})
  void anEventThatIsLateOnlyOnceOrByAnotherDelayGetsNoSecondVerdict(
      String node, long old, long now) {
    written.namesOfLogged(ofEpoch2(node, old, "0 met x")).forEach(written::add);
    assertThat(written.hasThatOf(line(node, 1, 4, "0 broken x"))).as("of epoch 4").isFalse();
    assertThat(written.hasThatOf(ofEpoch2(node, now, "0 broken x"))).isTrue();
    assertThat(written.hasThatOf(ofEpoch2(node, now, "1 broken x"))).as("an equal one").isFalse();
  }

  @Test
  void equalLateEventsAtOneIndexOfTwoEpochsEachStandForOne() {
    LongStream.of(2, 3, 4)
        .forEach(it -> written.add(Instances.Instance.of(ofEpoch2("t", it, "0 broken x"))));
    assertThat(List.of("0 broken x", "1 broken x", "2 broken x", "3 broken x"))
        .filteredOn(now -> !written.hasThatOf(ofEpoch2("t", 2, now)))
        .containsExactly("3 broken x");
  }

  @ParameterizedTest(name = "after {1} by version {0}, {3} by version {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"4 | 'id':'x','shop':7 | 3 | 'id':'x'", "3 | 'id':'x' | 4 | 'id':'x','shop':7"})
  void anEventThatHasBothMovedAndOtherFieldsGetsNoSecondVerdict(
      int oldVersion, String old, int version, String now) {
    written.namesOfLogged(ofAScan(broken(oldVersion, 5, old))).forEach(written::add);
    String line = new String(ofAScan(broken(version, 5, now)), UTF_8);
    assertThat(List.of(1, 0))
        .filteredOn(
            it -> written.hasThatOf(line.replace("index\":0", "index\":" + it).getBytes(UTF_8)))
        .containsExactly(1);
  }

  private static byte[] ofEpoch2(String node, long savedIn, String indexVerdictAndId) {
    return new String(line(node, 1, savedIn, indexVerdictAndId), UTF_8)
        .replace("\"time", savedIn == 2 ? "\"time" : "\"own_epoch\":2,\"time")
        .getBytes(UTF_8);
  }

  @ParameterizedTest(name = "at {0} in epoch {1}: {2}")
  @CsvSource({"a, 4, false", "a, 5, true", "a, 7, false", "t, 2, true", "t, 7, false"})
  void aVerdictMayRepeatOnlyWhereASourceHasJudgedItsEpochAgain(
      String node, long epoch, boolean may) {
    written.add(Instances.Instance.of(line(node, 1, 6, "1 met")));
    assertThat(written.mayHaveThatOf(line(node, 1, epoch, "0 undecided x"))).isEqualTo(may);
  }

  @ParameterizedTest(name = "in epoch {0}")
  @ValueSource(longs = {4, 5})
  void oneVerdictDoesNotStandForTwoEqualEvents(long epoch) {
    written.add(Instances.Instance.of(line(epoch, "0 broken x")));
    written.add(Instances.Instance.of(line(epoch, "1 broken y")));

    assertThat(List.of("0 broken x", "1 broken x", "2 broken x"))
        .filteredOn(now -> written.hasThatOf(line(epoch, now)))
        .containsExactly("0 broken x");
  }

  @Test
  void anIndexKeepsAllItsEventsOverSeveralRestores() {
    List<String> old = List.of("0 met", "0 broken x", "0 broken y");
    assertThat(old).allMatch(it -> written.add(Instances.Instance.of(line(5, it))));

    assertThat(old).allMatch(it -> written.hasThatOf(line(5, it)));
    assertThat(old).noneMatch(it -> written.add(Instances.Instance.of(line(5, it))));
    assertThat(written.hasThatOf(line(5, "0 broken z"))).isFalse();
  }

  @Test
  void aSinkGoesOnThoughTheVerdictsAfterTheBackupExceedItsHeap() {
    written.add(Instances.Instance.of(line(0, "0 met")));
    long before = liveHeapBytes();
    LongStream.range(1, 200_000)
        .forEach(epoch -> written.add(Instances.Instance.of(line(epoch, "0 met"))));

    assertThat(liveHeapBytes() - before).isLessThan(1 << 20);
    assertThat(
            LongStream.rangeClosed(0, 200_000)
                .filter(epoch -> !written.hasThatOf(line(epoch, "0 met"))))
        .containsExactly(200_000L);
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    // The present usage would count whole buffers that threads have taken since.
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  @Test
  void nothingIsGuessedWhileTheSourceCannotSay() {
    written.add(Instances.Instance.of(line(9, "0 met")));
    assertThatThrownBy(() -> written.hasThatOf(line(9, "0 undecided x")))
        .hasMessageContaining("waits for the source of a");
  }

  private static byte[] line(long epoch, String indexVerdictAndId) {
    return line("a", 1, epoch, indexVerdictAndId);
  }

  private static byte[] line(String node, int version, long epoch, String indexVerdictAndId) {
    String[] words = indexVerdictAndId.split(" ", -1);
    String trigger = words.length < 3 ? "" : ",'trigger':{'type':'ask','id':'" + words[2] + "'}";
    return "{'rule':'r','node':'%s','version':%d,'epoch':%d,'index':%s,'verdict':'%s'%s,'time':'%s'}"
        .formatted(node, version, epoch, words[0], words[1], trigger, Instant.ofEpochSecond(epoch))
        .replace('\'', '"')
        .getBytes(UTF_8);
  }
}

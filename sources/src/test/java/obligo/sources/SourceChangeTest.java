package obligo.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import obligo.language.Amendment;
import obligo.language.ChangeDetails;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.Topology;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceChange;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.SourceSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceChangeTest {
  private static final String FIRST =
      """
      {'sources': [
        {'from': 'http', 'at': 'a', 'time': '/ts', 'id': '/n', 'lateness': '5s', 'writers': ['x', 'y']},
        {'from': 'http', 'at': 'b', 'time': '/t', 'exact': true, 'writers': ['u', 'v']},
        {'from': 'kafka', 'at': 'tills', 'topic': 'sales', 'properties': 'k.properties', 'time': 'record', 'node': '/at', 'lateness': '2s'}]}
      """;
  private static final List<String> NODES = List.of("a", "b", "c", "d");
  private static final long NOW_MS = 1_900_000_000_000L;

  @TempDir Path folder;
  private SourceHistory history;

  @BeforeEach
  void begin() throws IOException {
    begin(FIRST);
  }

  private void begin(String sources) throws IOException {
    Files.writeString(folder.resolve("sources.json"), sources.replace('\'', '"'));
    Files.writeString(
        folder.resolve("topology.json"),
        "{'nodes': ['a', 'b', 'c', 'd'], 'groups': {'tills': ['c']}}".replace('\'', '"'));
    Files.writeString(folder.resolve("rules.obl"), "event sale(n: int)");
    var workload = WorkloadFolder.load(folder);
    history = SourceHistory.of(workload, Rulebook.of(workload.ruleSet()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'/ts'      | '/at'                  | a | time     | true",
        "'5s'       | '4s'                   | a | lateness | true",
        "'5s'       | '6s'                   | a | lateness | false",
        "'5s'       | '5s', 'retry': '20s'   | a | retry    | false",
        "['x', 'y'] | ['x']                  | a | writers  | true",
        "['x', 'y'] | 'any'                  | a | writers  | true",
        "['x', 'y'] | ['x', 'y', 'z']        | a | writers  | false",
        "['u', 'v'] | ['u']                  | b | writers  | false",
        "'2s'       | '2s', 'fields': '/new' | c | fields   | true"
      })
  void onlyAChangeThatCouldMakeASealFalseLeavesAGap(
      String old, String next, String node, String member, boolean gap) {
    assertThat(apply(FIRST.replace(old, next), NODES, "c"))
        .containsExactly(new SourceChange(node, List.of(member), gap));

    SourceSettings settings = history.at(NODES.indexOf(node)).orElseThrow();
    assertThat(settings.version()).isEqualTo(2);
    assertThat(settings.lastGapId()).isEqualTo(gap ? history.rulebook().id() : 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'/n'          | ['/n']                  | could be saved twice",
        "'/n'          | '/n', 'fields': '/data' | is one pointer",
        "'exact': true | 'lateness': '1s'        | could be saved twice",
        "'sales'       | 'other'                 | those of its topic",
        "'at': 'b'     | 'at': 'd'               | 'b' has a source",
        "'2s'}         | '2s'}, {'from': 'http', 'at': 'd', 'time': 'arrival'} | 'd' takes batches",
        "'2s'}]        | '2s'}], 'sinks': [{'to': 'kafka', 'topic': 'v', 'properties': 'k.properties'}] | the sinks differ"
      })
  void oneThatCouldLoseOrRepeatRecordsIsRefusedWithTheCause(String old, String next, String cause) {
    assertThatThrownBy(() -> apply(FIRST.replace(old, next), NODES, "c"))
        .hasMessageContaining(cause);
  }

  @Test
  void anEntryMayFollowOthersOfItsTypeButNotComeBeforeThem() throws IOException {
    String mapped = FIRST.replace("'2s'", "'2s', 'id': ['/n'], 'events': [%s]");
    String one = "{'type': 'sale', 'when': {'/kind': 'one'}}";
    String other = "{'type': 'sale', 'when': {'/kind': 'other'}}";
    begin(mapped.formatted(one));

    assertThatThrownBy(() -> apply(mapped.formatted(other + "," + one), NODES, "c"))
        .hasMessageContaining("must keep their order");
    assertThat(apply(mapped.formatted(one + "," + other), NODES, "c"))
        .containsExactly(new SourceChange("c", List.of("events"), true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'type': '/k'                  | 'type': '/kind'                                  | true
          'type': '/k'                  | 'events': [{'type': 'sale'}]                     | true
          'events': [{'type': 'sale'}]  | 'type': '/k'                                     | true
          'events': [{'type': 'sale'}]  | 'events': [{'type': 'sale', 'each': '/all'}]     | true
          'events': [{'type': 'sale'}]  | 'events': [{'type': 'sale', 'when': {'/k': 1}}]  | true
          'events': [{'type': 'sale'}]  | 'events': [{'type': 'sale', 'fields': {'n': '/m'}}] | false
          'type': '/k'                  | 'type': '/k', 'fields': '/f'                     | false
          """)
  void aChangeThatMayMakeEventsOfOtherRecordsIsKept(String before, String after, boolean widens)
      throws IOException {
    String source = "{'sources': [{'from': 'http', 'at': 'a', 'time': 'arrival', %s}]}";
    begin(source.formatted(before));

    assertThat(apply(source.formatted(after), NODES, "c")).hasSize(1);
    assertThat(history.at(0).orElseThrow().widenedBy())
        .isEqualTo(widens ? Map.of("sale", history.rulebook().id()) : Map.of());
  }

  @Test
  void aTopicKeepsItsSettingsFromBeforeAChangeThatLeavesNoGap() {
    Source before = history.at(2).orElseThrow().source();

    var _ = apply(FIRST.replace("'2s'", "'2s', 'ticks': false"), NODES, "c");

    long madeAtMs = history.rulebook().version(2).details().madeAtMs();
    assertThat(history.at(2).orElseThrow().former())
        .containsExactly(new SourceSettings.Former(before, madeAtMs, false));
  }

  @Test
  void aNewNodeGetsTheSourceOfItsGroupAndAnOldOneKeepsItsBatches() {
    assertThat(apply(FIRST, List.of("a", "b", "c", "d", "e"), "c", "d", "e"))
        .containsExactly(
            new SourceChange("c", List.of("at"), false), new SourceChange("e", List.of(), true));

    assertThat(history.sources().nodesWithTopics()).containsExactly(2, 4);
    assertThat(history.at(2).orElseThrow().source().nodes()).contains(4);
    assertThat(history.at(4).orElseThrow().firstEpoch(7)).isEqualTo(NOW_MS / 100);
  }

  @Test
  void aMemberAndTheOneThatReplacesItPassOverEachOthersRecords() {
    var _ = apply(FIRST, List.of("a", "b", "c", "d", "e"), "e");

    for (int node : List.of(2, 4)) {
      Source source = history.sources().withFellowReaders(history.at(node).orElseThrow().source());
      assertThat(source.nodes()).containsExactly(2, 4);
    }
  }

  @Test
  void aRetiredNodeKeepsItsSourceAndAnUndoneVersionLeavesNone() {
    assertThat(apply(FIRST.replace("'5s'", "'6s'"), List.of("a", "c", "d"), "c")).hasSize(1);

    assertThat(history.sources().nodes()).containsExactly(0, 1, 2);
    assertThat(history.sources().at(0).orElseThrow().timing().latenessMs()).isEqualTo(6000);
    assertThat(history.under(history.rulebook().upTo(1)).at(0).orElseThrow().version()).isOne();
  }

  @Test
  void eachMaxAheadIsKeptForAJournalThatIsOlderThanItsChange() {
    for (String ahead : List.of("4m", "10s", "5s")) {
      String next = FIRST.replace("'id': '/n'", "'id': '/n', 'max_ahead': '" + ahead + "'");
      assertThat(apply(next, NODES, "c")).hasSize(1);
    }

    assertThat(List.of(1, 2, 3, 4))
        .map(history.at(0).orElseThrow()::mostAheadMsSince)
        .containsExactly(240_000L, 240_000L, 10_000L, 5000L);
  }

  private List<SourceChange> apply(String sources, List<String> nodes, String... tills) {
    String text = sources.replace('\'', '"');
    RuleSet base = history.rulebook().newest();
    Topology topology =
        new Topology(nodes, Map.of("tills", List.of(tills)))
            .numberedAs(nodes.size() > NODES.size() ? nodes : NODES);
    var amendment = Amendment.of(base, base.sources(), topology);
    List<SourceChange> changes = SourceChange.between(history, text, amendment);
    var details =
        ChangeDetails.NONE.with(SourceChange.toLog(changes, text, topology)).madeAt(NOW_MS);
    history = history.under(history.rulebook().extend(9, 9, amendment.with(details).bytes()));
    return changes;
  }
}

package obligo.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.golden.KnownBug;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.sources.settings.Sources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TiersTest {
  private static final Topology NODES = new Topology(List.of("ledger", "quick", "slow"), Map.of());
  private static final String SOURCES =
      """
      {"sources": [{"at": "quick", "from": "http", "time": "/t", "writers": ["w"], "lateness": "1s"},
                   {"at": "slow", "from": "http", "time": "/t", "writers": ["w"], "lateness": "10s"}]}""";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          on e: a at all expect a at here                         | 0 | -1
          on e: a at all expect a at here                         | 1 | 1000
          on e: a at all expect a at here                         | 2 |
          on e: a at ledger expect a at quick                     | 0 | 1000
          on e: a at ledger expect count[0,5](a at quick) < 2     | 0 | 1000
          on e: a at ledger expect sum[0,5](n of a at slow) < 2   | 0 |
          on e: a at ledger expect a at here and once[0,3] a at all | 0 |
          on epoch expect a at ledger                             | -1 |
          """)
  void anInstanceIsTimedByTheLatestSourceThatItMayRead(String rule, int node, Long lowerTier) {
    assertThat(tierOf(rule, node)).isEqualTo(lowerTier == null ? Tiers.HIGHEST : lowerTier);
  }

  @Test
  @KnownBug(value = "K60-rest", fails = "its tier")
  void oneWhoseEventNamesALedgersNodeIsTimedByThat() {
    assertThat(tierOf("on e: a(to == \"ledger\") at ledger expect a at e.to", 0))
        .as("its tier")
        .isEqualTo(Tiers.OF_LEDGERS);
  }

  @Test
  void aClusterWithNoSourcesHasOneTier() {
    assertThat(new Tiers(Sources.NONE).lowerFrom(Tiers.OF_LEDGERS)).isEmpty();
  }

  private static long tierOf(String rule, int node) {
    RuleSet rules = Rules.compile("event a(n: int, to: node) rule r " + rule, NODES);
    return new Tiers(Sources.fromText(SOURCES, rules)).of(rules.rules().getFirst(), node);
  }
}

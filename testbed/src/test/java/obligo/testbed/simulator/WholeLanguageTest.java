package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.engine.Tuning;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WholeLanguageTest {
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "LANGUAGE.*")
  void everyPromiseHolds(Mode mode) {
    assertEveryInvariantHolds(mode, 1, 6);
  }

  @Test
  void aWindowThatOrderCutsShortIsNotAwaitedToItsEnd() {
    assertEveryInvariantHolds(Mode.LANGUAGE_HEALTHY, 124, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not ack(after p) at all",
        "not once[0,3] ack(before p) at all",
        "nodes(ack(after p) at all) < 1"
      })
  void anEpochThatOrderRulesOutIsNotAwaitedFromASilentNode(String formula) {
    var cluster =
        new ScriptedCluster(
            new Topology(List.of("a", "b", "silent"), Map.of()),
            Tuning.DEFAULT,
            "rule r on p: pay at a expect " + formula);

    cluster.seal("a", 0, 20, cluster.event("pay", 1));
    cluster.seal("b", 0, 20);
    cluster.runFor(10_000);

    assertThat(cluster.verdicts).containsExactly(Verdict.MET);
  }

  private static void assertEveryInvariantHolds(Mode mode, long firstSeed, int seeds) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);

    campaign.run(firstSeed, seeds);

    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}

package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.engine.Core;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  private static void assertEveryInvariantHolds(Mode mode, long firstSeed, int seeds) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Core.NEW, Optional.of(mode), failures::add);

    campaign.run(firstSeed, seeds);

    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}

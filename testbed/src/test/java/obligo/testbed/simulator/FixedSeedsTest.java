package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Longer campaigns are {@code ./obligo simulate --seeds K}. */
class FixedSeedsTest {
  @ParameterizedTest
  @EnumSource(
      names = {
        "HEALTHY",
        "SILENT",
        "FAULTY",
        "SIEGE",
        "CHANGING",
        "STARTING_NOW",
        "DECLARING",
        "GROUPS",
        "SKEWED",
        "HARSH",
        "LANES",
        "HARSH_CHANGING",
        "LATE_START",
        "LOSSES",
        "SITES",
        "LOST_SITE"
      })
  void everyPromiseIsKept(Mode mode) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);
    campaign.run(1, 12);
    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}

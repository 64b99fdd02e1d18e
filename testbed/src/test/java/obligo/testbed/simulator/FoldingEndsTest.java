package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FoldingEndsTest {
  /** This seed's instances were folded for ever, since each fold dropped the same gap. */
  @Test
  void theGapBeforeTheFirstEpochIsNoReasonToFoldAgain() {
    List<Campaign.Failure> failures = new ArrayList<>();
    new Campaign(Optional.of(Mode.LATE_START), failures::add).run(115, 1);
    assertThat(failures).isEmpty();
  }
}

package obligo.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class TurnsTest {
  private static final long FOR_EVER = Long.MAX_VALUE;

  @Test
  void aQuestionThatNobodyWaitsForLeavesTheQueueUnasked() {
    Turns turns = new Turns(1, 600_000);

    assertThat(turns.take(FOR_EVER, () -> turns.take(10, () -> Optional.of("late")))).isEmpty();
    assertThat(turns.take(0, () -> Optional.of("next"))).contains("next");
  }

  @Test
  void aSilentProcessGivesUpItsTurn() {
    Turns turns = new Turns(1, 10);

    assertThat(turns.take(FOR_EVER, () -> turns.take(FOR_EVER, () -> Optional.of("next"))))
        .contains("next");
  }
}

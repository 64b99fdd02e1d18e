package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JournalStateTest {
  private static final Optional<String> NONE = Optional.empty();

  @Test
  void aLossOutweighsACheckAndAHandoverOutweighsALoss() {
    assertThat(JournalState.of(NONE, true, Optional.of("lost"), true).refusal()).hasValue("lost");
    assertThat(JournalState.of(Optional.of("new"), true, Optional.of("lost"), true).refusal())
        .hasValue("new");
  }

  @Test
  void onlyALeaderRefusesForWantOfACheck() {
    assertThat(JournalState.of(NONE, true, NONE, false).refusal()).isPresent();
    assertThat(JournalState.of(NONE, false, NONE, false).refusal()).isEmpty();
    assertThat(JournalState.of(NONE, true, NONE, true).refusal()).isEmpty();
  }

  @Test
  void aCheckIsNeverForgotten() {
    for (boolean wasElected : List.of(true, false)) {
      JournalState checked = JournalState.of(NONE, wasElected, NONE, true);
      for (boolean isElected : List.of(true, false)) {
        JournalState next = JournalState.of(NONE, isElected, NONE, true);
        assertThat(checked.moveTo(next)).isEqualTo(next);
        assertThatIllegalStateException()
            .isThrownBy(() -> checked.moveTo(JournalState.of(NONE, isElected, NONE, false)));
      }
    }
  }
}

package obligo.engine.settler;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.engine.settler.StateHistory.Change;
import obligo.protocol.Feed;
import obligo.protocol.Matches;
import org.junit.jupiter.api.Test;

class ForgottenStatesTest {
  @Test
  void aFeedThatPausesAtTheEndOfTheForgottenEpochsStillGetsTheValuesAfterThem() {
    StateHistory history = StateHistory.startingAt(10, Matches.OFF);

    assertThat(history.changes(3, 9, /* isNew= */ true, _ -> true))
        .containsExactly(new Change(3, 0, 0, Feed.RESET + Matches.UNKNOWN));
    assertThat(history.changes(10, 10, /* isNew= */ false, _ -> true))
        .containsExactly(new Change(10, 0, 0, Feed.RESET + Matches.OFF));
  }
}

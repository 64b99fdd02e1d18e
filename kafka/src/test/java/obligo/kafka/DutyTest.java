package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import org.junit.jupiter.api.Test;

class DutyTest {
  @Test
  void oneThatCannotStartOrFailsIsMadeAgainAndEndsNothingElse() {
    List<String> steps = new ArrayList<>();
    Duty.Maker maker =
        () -> {
          steps.add("made");
          if (steps.size() == 1) {
            throw new BadInput("its token is missing");
          }
          return () -> {
            if (steps.size() == 2) {
              throw new IllegalStateException("a mistake");
            }
            steps.add("worked");
          };
        };
    new Duty("a sink", maker, Duration.ZERO).run();
    assertThat(steps).containsExactly("made", "made", "made", "worked");
  }
}

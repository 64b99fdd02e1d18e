package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void itsEventsTriggerItsRules() throws Exception {
    assertThat(new Rehearsal(10, Duration.ofMinutes(5)).run()).isGreaterThan(5_000);
  }
}

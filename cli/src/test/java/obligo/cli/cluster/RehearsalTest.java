package obligo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void itsEventsTriggerItsRules() throws Exception {
    assertThat(new Rehearsal(10).run()).isGreaterThan(5_000);
  }
}

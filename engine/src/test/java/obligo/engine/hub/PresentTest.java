package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PresentTest {
  private static final int NODES = 40;

  private final Present present = new Present();

  @Test
  void aNodeThatSealsInAdvanceMakesNoOtherLate() {
    present.note(0, 500);
    for (int epoch = 1; epoch < 100; epoch += 2) {
      othersReach(epoch);
      assertThat(present.at(100L * epoch)).isEqualTo(epoch);
    }
  }

  @Test
  void itIsHeardOnceTheOthersStandStill() {
    present.note(0, 500);
    othersReach(1);
    assertThat(present.at(100)).isEqualTo(1);
    assertThat(present.movesAtMs(100)).isEqualTo(500);
    assertThat(present.at(500)).isEqualTo(500);
  }

  @Test
  void aMajorityThatStaysLateDoesNotHoldUpTheRest() {
    othersReach(1);
    assertThat(present.at(100)).isEqualTo(1);
    present.note(0, 19);
    assertThat(present.at(1_900)).isEqualTo(19);
    for (int epoch = 21; epoch < 100; epoch += 2) {
      present.note(0, epoch);
      othersReach(epoch - 18);
      assertThat(present.at(100L * epoch)).isEqualTo(epoch);
    }
  }

  private void othersReach(long epoch) {
    for (int node = 1; node < NODES; node++) {
      present.note(node, epoch);
    }
  }
}

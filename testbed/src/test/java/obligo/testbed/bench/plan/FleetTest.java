package obligo.testbed.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.node.deployment.Machine;
import org.junit.jupiter.api.Test;

class FleetTest {
  private static final Machine SMALL = Machine.parse("small");
  private static final Machine LARGE = Machine.parse("large");

  @Test
  void theBusiestNodeGoesToALargeMachineAndNoMachineTakesMoreThanItsShare() {
    Fleet fleet = new Fleet(List.of(SMALL), List.of(LARGE), 1);

    assertThat(Stream.of(100, 1, 1).map(fleet::house)).containsExactly(LARGE, SMALL, LARGE);
    assertThatThrownBy(() -> fleet.house(1)).isInstanceOf(BadInput.class);
  }
}

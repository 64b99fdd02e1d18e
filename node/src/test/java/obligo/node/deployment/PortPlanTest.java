package obligo.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PortPlanTest {
  @Test
  void noConsoleGetsAPortThatBrowsersRefuse() {
    PortPlan.NEXT_FREE.set(45);
    assertThat(PortPlan.free().next(Machine.LOCAL).http()).isNotEqualTo(4045);
  }

  @Test
  void aSecondProgramThatBeginsAtTheSamePortGetsOthersThoughNoProcessRuns() {
    int start = PortPlan.NEXT_FREE.get();
    List<Integer> first = portsOfANewCluster();
    PortPlan.NEXT_FREE.set(start);

    assertThat(portsOfANewCluster()).doesNotContainAnyElementsOf(first);
  }

  private static List<Integer> portsOfANewCluster() {
    return Placement.onThisMachine("rules", List.of("a"), Set.of(), Settings.DEFAULT)
        .processes()
        .stream()
        .map(process -> process.ports().http())
        .toList();
  }
}

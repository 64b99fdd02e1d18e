package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import obligo.model.Topology;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;

class RestoredNodesTest {
  private static final Deployment FOUNDED =
      Placement.onThisMachine("rules", List.of("a", "b", "c"), Set.of(), Settings.DEFAULT);

  @Test
  void laterNodesGetTheNumbersThatTheRulesGaveThem() {
    Topology later = with("x", "y").names();

    assertThat(Restore.withNodesOf(later, Set.of(), with("x")).names().nodes())
        .isEqualTo(later.nodes());
  }

  @Test
  void rulesThatGaveANodesNumberToAnotherAreRefused() {
    for (Deployment other : List.of(with("y"), with("y", "x"))) {
      assertThatThrownBy(() -> Restore.withNodesOf(other.names(), Set.of(), with("x")))
          .hasMessageContaining("the node y where this backup's deployment has added x");
    }
  }

  private static Deployment with(String... added) {
    Deployment deployment = FOUNDED;
    for (String node : added) {
      deployment = AddedNodes.place(node, FOUNDED.processes().getFirst().machine(), deployment);
    }
    return deployment;
  }
}

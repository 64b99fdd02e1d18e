package obligo.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateStartTest {
  @Test
  void aVersionMayStartBehindANodeThatIsBeyondEveryGrant() {
    var node =
        new ClusterStatus.Node(
            "a", "a", null, false, false, 900L, 0L, 0L, 0, Map.of(), false, null);
    var status =
        new ClusterStatus(
            false, List.of(), List.of(node), List.of(), List.of(), Map.of(), List.of(), List.of());

    assertThat(LateStart.earliest(150, 0, status)).isEqualTo(150);
    assertThat(LateStart.earliest(950, 0, status)).isEqualTo(901);
  }
}

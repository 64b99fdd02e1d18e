package obligo.monitor.post;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import obligo.model.Layout;
import org.junit.jupiter.api.Test;

class RoutesTest {
  @Test
  void aHeavyFlowKeepsToTheHubUntilItsConnectionIsUp() {
    Layout layout = new Layout(List.of(0, 0), 1);
    Set<Integer> connected = new HashSet<>();
    Routes routes = new Routes(layout, 0, true, 52, connected::contains);
    routes.count(1, 1 << 20, 0);
    assertThat(routes.nextHop(1, Route.USUAL, 0)).isEqualTo(layout.hub(0));

    connected.add(1);
    assertThat(routes.nextHop(1, Route.USUAL, 0)).isEqualTo(1);
  }
}

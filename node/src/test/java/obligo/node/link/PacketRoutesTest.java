package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Seats;
import obligo.node.deployment.Settings;
import obligo.node.link.PacketRoutes.Route;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

class PacketRoutesTest {
  private final Seats seats =
      new Seats(
          Placement.onThisMachine("rules", List.of("a", "b", "c"), Set.of(), Settings.DEFAULT));
  private final Layout layout = seats.deployment().layout();
  private final PacketRoutes routes = new PacketRoutes(seats);
  private final Address node = new Address(0, 0);
  private final int hub = layout.hub(0);
  private final String log = seats.of(hub).get(1);

  @Test
  void everyLaneIsReachedAndHeardAtItsHubsSeat() {
    for (int number = 0; number < Layout.LANE_NUMBERS; number++) {
      var lane = new Address(layout.lane(hub, number), 1);

      assertThat(routes.read("a", log, routes.number("a", node, log, lane)))
          .contains(new Route(node, lane));
      assertThat(routes.read(log, "a", routes.number(log, lane, "a", node)))
          .contains(new Route(lane, node));
    }
  }

  @Test
  void aNodeCannotSpeakAsALane() {
    long toALane = routes.number("a", node, log, new Address(layout.lane(hub, 0), 1));

    assertThatThrownBy(() -> routes.read("a", log, toALane + 1))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("does not hold");
  }
}

package obligo.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import obligo.model.Layout;
import org.junit.jupiter.api.Test;

class LaneNumbersTest {
  private final Layout layout = new Layout(List.of(0, 1, 2, 0), 3);

  @Test
  void eachShareOfTheKeysHasARouterOfItsOwnAtTheHubOfThoseKeys() {
    Set<Integer> routers = new HashSet<>();
    for (int lanes : List.of(1, 2, 4, 8)) {
      for (int share = 0; share < 3 * lanes; share++) {
        int router = layout.router(share, lanes);

        assertThat(routers.add(router)).isTrue();
        assertThat(layout.isHub(router)).isTrue();
        assertThat(layout.isLane(router)).isTrue();
        assertThat(layout.hostOf(router)).isEqualTo(layout.hub(share / lanes));
        assertThat(layout.lanesWith(router)).isEqualTo(lanes);
        assertThat(layout.shareOf(router)).isEqualTo(share);
      }
    }
  }

  @Test
  void withNoLanesEachHubIsItsOwnRouter() {
    assertThat(layout.routers(0)).isEqualTo(3);
    assertThat(layout.router(2, 0)).isEqualTo(layout.hub(2));
  }

  @Test
  void noNodeThatCanBeAddedIsTakenForALane() {
    int last = layout.capacity() - 1;

    assertThat(layout.isHub(last)).isFalse();
    assertThat(layout.hostOf(last)).isEqualTo(last);
    assertThat(layout.partitionOf(last)).isEqualTo(last % 3);
  }
}

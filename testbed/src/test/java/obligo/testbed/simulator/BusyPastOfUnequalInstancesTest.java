package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A search that finds too much begins again with fewer rows, but never divides an instance. */
class BusyPastOfUnequalInstancesTest {
  @Test
  void anInstanceWithOneRowIsPartedFromOneWithSeveral() {
    var nodes =
        new StoringCluster(
            """
            rule small on x: auth at a expect count[-60,60](capture(id == x.id) at b) <= 60
            rule wide on x: auth at a expect count[-60,60](capture(ref == x.id) at b) <= 60
              and count[-60,60](capture(id == x.id, ref >= 0) at b) <= 60
              and count[-60,60](capture(id == x.id, ref < 9) at b) <= 60
              and count[-60,60](capture(id == x.id, ref != 7) at b) <= 60
            """) {
          @Override
          public int weightOfAPiece() {
            return 1;
          }
        };
    IntStream.range(0, 60).forEach(_ -> nodes.seal(B, events(CAPTURE, 1, 2)));
    nodes.seal(A, events(AUTH, 1, 2));

    nodes.idle(70);

    assertThat(nodes.named).containsExactlyInAnyOrder("small 0 MET", "wide 0 MET");
  }
}

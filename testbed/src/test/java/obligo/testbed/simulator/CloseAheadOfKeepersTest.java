package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongConsumer;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A keeper searches a row's past through the hubs, which know of a close before it does. */
class CloseAheadOfKeepersTest {
  @Test
  void anInstanceWithNoDeadlineEndsWhenItsKeepersReachThatClose() {
    var nodes = new Nodes();
    nodes.seal(B, events(AUTH, 1, 2));
    nodes.idle(30);
    nodes.isCut = true;
    close(nodes, A);
    for (int left = 40; left > 0; left--) {
      nodes.cluster.save(B, Batch.sealed(nodes.epoch, left == 30 ? events(LEG, 2, 3) : List.of()));
      nodes.cluster.save(C, Batch.sealed(nodes.epoch++, List.of()));
      nodes.cluster.runFor(100);
    }
    close(nodes, B);
    close(nodes, C);
    nodes.cluster.runFor(5_000);

    nodes.isCut = false;
    nodes.cluster.runFor(20_000);

    assertThat(nodes.named).containsExactlyInAnyOrder("early 0 UNDECIDED", "later 0 UNDECIDED");
  }

  private static void close(Nodes nodes, int node) {
    nodes.cluster.save(node, Batch.closing(new Position(nodes.epoch, 0)));
  }

  private static final class Nodes extends StoringCluster {
    /** Whether only the hub hears the node that is no keeper. */
    boolean isCut;

    Nodes() {
      super(
          """
          state frozen(id) from capture to leg
          rule early on x: auth at b expect eventually capture(id == x.id) at all
          rule later on x: leg at b expect eventually once[0,30] frozen(id == x.id) at all
          """);
    }

    @Override
    public int fewNodes() {
      return 1;
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      if (!isCut || from.participant() != A || to.participant() == HUB) {
        super.carry(from, to, packet, arriveAfterMs);
      }
    }
  }
}

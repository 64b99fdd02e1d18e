package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongConsumer;
import obligo.golden.KnownBug;
import obligo.state.Keys;
import obligo.state.Table;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** What one stored instance has in the heap at once should not grow with its matches. */
class LargeRowsTest {
  private static final int AN_EPOCH = 10;

  @Test
  @KnownBug(value = "H89-distinct", fails = "the largest row")
  void tenTimesTheDifferentValuesMakeNoLargerRow() {
    assertThat(largestRowWith(500)).as("the largest row").isLessThan(2 * largestRowWith(50));
  }

  @Test
  @KnownBug(value = "H89-look-back", fails = "the first answer")
  void tenTimesThePastOfAWindowThatGoesOnComesInNoLargerPieces() {
    assertThat(firstAnswerWith(5_000)).as("the first answer").isLessThan(2 * firstAnswerWith(500));
  }

  private static int largestRowWith(int epochs) {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect distinct[0,1d](ref of capture at b) < 1000000");
    run.seal(A, events(AUTH, 0, 1));
    sealCaptures(run, epochs);
    run.idle(100);
    var store = run.cluster.stores().of(A).copy().open(_ -> {});
    return store.scan(Table.INSTANCES, Keys.first(), Keys.end(), 10).stream()
        .mapToInt(row -> row.value().length)
        .max()
        .orElseThrow();
  }

  /** The settler is away until only the store has the instance. */
  private static int firstAnswerWith(int epochs) {
    int[] largestPacket = {0};
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect sum[-1d,1d](ref of capture at b) < 1000000000000") {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            if (from.participant() == B && to.participant() == A) {
              largestPacket[0] = Math.max(largestPacket[0], packet.length);
            }
            super.carry(from, to, packet, arriveAfterMs);
          }
        };
    sealCaptures(run, epochs);
    run.stop(B);
    run.seal(A, events(AUTH, 0, 1));
    run.idle(100);
    run.restart(B);
    run.idle(100);
    return largestPacket[0];
  }

  private static void sealCaptures(StoringCluster run, int epochs) {
    for (long first = 0; first < (long) epochs * AN_EPOCH; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
    }
  }
}

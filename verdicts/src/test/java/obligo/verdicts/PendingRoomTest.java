package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import obligo.language.Rulebook;
import org.junit.jupiter.api.Test;

class PendingRoomTest {
  private static final int ROOM_BYTES = 1 << 20;

  @Test
  void checkpointsTakeTheCommonRoomButLeaveEachOwnerItsReserve() {
    assertThat(epochsThatFitBeside(ROOM_BYTES / 2)).isBetween(2L, epochsThatFitBeside(1) / 4);
  }

  private static long epochsThatFitBeside(int checkpointBytes) {
    var random = new Random(1);
    var log = new Log(Rulebook.of(Samples.rules(random, 20)), ROOM_BYTES);
    VerdictProducer other = log.lease(1, 1, 11);
    other.saveCheckpoint(new byte[checkpointBytes]);
    log.serve(1, other);

    VerdictProducer owner = log.lease(0, 1, 12);
    long epoch = 0;
    do {
      owner.pending().declare(epoch++, Samples.events(random, 100));
    } while (!log.serve(0, owner).logIsFull() && epoch < 10_000);
    return epoch;
  }
}

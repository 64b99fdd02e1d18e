package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.model.Batch;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored instance's past comes in pieces that do not grow with it, and whole. */
class LargeRowsTest {
  private int matchesAnEpoch = 1_000;
  private int piece = 1_024;

  /**
   * What the settler has sent the owner in each millisecond, since a large answer is many packets.
   */
  private final Map<Long, Integer> bytesByMs = new HashMap<>();

  @Test
  void tenTimesThePastOfAWindowThatGoesOnComesInNoLargerPieces() {
    assertThatPiecesDoNotGrow(30, 300, "distinct[-1d,1d](ref of capture at b) < 1000000");
  }

  /** A shorter past than these is read from the store at once. */
  @Test
  void norDoesALongerPastOfASum() {
    matchesAnEpoch = 2;
    piece = 16;
    assertThatPiecesDoNotGrow(20_000, 60_000, "sum[-1d,1d](ref of capture at b) < 1000000000000");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, A, B})
  void eachMatchCountsOnceThoughANodeRestartsBetweenThePieces(int restarted) {
    var run =
        afterAPastOf(
            60,
            "distinct[-1d,200](ref of capture at b) == 60000 and count[-1d,200](capture at b) == 60000");
    for (int ms = 10; restarted >= 0 && ms < 3_000; ms += ms / 2) {
      run.cluster.runFor(ms);
      run.restart(restarted);
    }
    run.idle(200);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }

  @Test
  void aGapInTheFirstPieceIsNotForgotten() {
    var run = clusterWith("distinct[-1d,200](ref of capture at b) <= 60000");
    run.end(B, new Batch(run.epoch, 0, List.of(), Batch.End.GAP, run.epoch, false, false));
    triggerAfter(run, 60);
    run.idle(200);

    assertThat(run.verdicts).containsExactly(Verdict.UNDECIDED);
  }

  private void assertThatPiecesDoNotGrow(int epochs, int moreEpochs, String formula) {
    assertThat(firstAnswerWith(moreEpochs, formula))
        .as("the first answer")
        .isLessThan(2 * firstAnswerWith(epochs, formula));
  }

  private int firstAnswerWith(int epochs, String formula) {
    var run = afterAPastOf(epochs, formula);
    bytesByMs.clear();
    run.idle(100);
    return Collections.max(bytesByMs.values());
  }

  private StoringCluster afterAPastOf(int epochs, String formula) {
    var run = clusterWith(formula);
    triggerAfter(run, epochs);
    return run;
  }

  private StoringCluster clusterWith(String formula) {
    return new StoringCluster("rule r on h: auth at a expect " + formula) {
      @Override
      public int weightOfAPiece() {
        return piece;
      }

      @Override
      public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
        if (from.participant() == B && to.participant() == A) {
          bytesByMs.merge(time.nowMs(), packet.length, Integer::sum);
        }
        super.carry(from, to, packet, arriveAfterMs);
      }
    };
  }

  /** The settler is away until only the store has the instance. */
  private void triggerAfter(StoringCluster run, int epochs) {
    for (long first = 0; first < (long) epochs * matchesAnEpoch; first += matchesAnEpoch) {
      run.seal(B, events(CAPTURE, first, first + matchesAnEpoch));
    }
    run.stop(B);
    run.seal(A, events(AUTH, 0, 1));
    run.idle(100);
    run.restart(B);
  }
}

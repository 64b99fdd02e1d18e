package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.state.MemoryStateStore;
import obligo.transport.Address;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored instances that count or add up a past in which each epoch has a match. */
class StoredLookBackTest {
  private static final String COUNT = "count[-1d,0](capture(id == h.id) at b)";
  private static final String SUM = "sum[-1d,0](ref of capture(id == h.id, before h) at b)";

  @ParameterizedTest
  @ValueSource(strings = {COUNT, SUM})
  void tenTimesThePastIsToldInAsFewMatches(String total) {
    assertThat(bytesOfTheAnswer(total, 5_000)).isLessThan(5 * bytesOfTheAnswer(total, 500) / 4);
  }

  /** The settler is away until only the store has the instances. */
  private static long bytesOfTheAnswer(String total, int past) {
    var run = new Run(total, past, -1);
    run.stop(B);
    run.seal(A, events(AUTH, 1, 2));
    run.idle(100);
    long before = run.bytesToA;
    run.restart(B);
    run.idle(100);
    long bytes = run.bytesToA - before;
    run.finish();
    assertThat(run.named).containsExactlyInAnyOrder("exact 0 MET", "more 0 BROKEN");
    return bytes;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {COUNT + "|0", COUNT + "|4", COUNT + "|7", SUM + "|0", SUM + "|5", SUM + "|9"})
  void noMatchCountsTwiceOrIsLostIfTheSettlerLosesItsStore(String total, int epochsBefore) {
    var run = new Run(total, 500, -1);
    run.seal(A, events(AUTH, 1, 2));
    run.idle(epochsBefore);
    run.restartWith(B, new MemoryStateStore());
    run.idle(epochsBefore);
    run.restart(A);
    run.idle(100);
    run.finish();

    assertThat(run.named).containsExactlyInAnyOrder("exact 0 MET", "more 0 BROKEN");
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT, SUM})
  void aGapAmongThemLeavesTheTotalUnknown(String total) {
    var run = new Run(total, 500, 300);
    run.seal(A, events(AUTH, 1, 2));
    run.idle(100);
    run.finish();

    assertThat(run.named).containsExactlyInAnyOrder("exact 0 UNDECIDED", "more 0 UNDECIDED");
  }

  private static final class Run extends StoringCluster {
    private int matches;
    long bytesToA;

    /** No verdict can come before the leg, so each is given by the store. */
    Run(String total, int past, long gap) {
      super(
          """
          rule exact on h: auth at a expect some[0,300] l: leg at c then from h (TOTAL == l.ref)
          rule more on h: auth at a expect some[0,300] l: leg at c then from h (TOTAL > l.ref)
          """
              .replace("TOTAL", total));
      var random = new Random(past);
      for (int at = 0; at < past; at++) {
        Batch.End end = at == gap ? Batch.End.GAP : Batch.End.SEAL;
        cluster.save(A, Batch.sealed(epoch, List.of()));
        List<Event> captures =
            Collections.nCopies(1 + random.nextInt(16), events(CAPTURE, 1, 2).getFirst());
        matches += captures.size();
        cluster.save(B, new Batch(epoch, 0, captures, end, epoch, false, false));
        cluster.save(C, Batch.sealed(epoch++, List.of()));
        cluster.runFor(5);
      }
      idle(50);
    }

    void finish() {
      seal(C, events(LEG, matches, matches + 1));
      idle(300);
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      bytesToA += to.participant() == A ? packet.length : 0;
      super.carry(from, to, packet, arriveAfterMs);
    }
  }
}

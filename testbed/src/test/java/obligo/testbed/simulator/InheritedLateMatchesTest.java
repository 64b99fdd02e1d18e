package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import obligo.formats.BatchBytes;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.model.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An instance of the old core may have counted a late event, of which its facts show nothing. */
class InheritedLateMatchesTest {
  private static final int TRIGGERED = 20;

  /** Through the second rule, the successor hears of the late events. */
  private static final String RULES =
      """
      rule r on x: auth at a expect eventually[0,50] capture(id == x.id) at b
        and eventually[0,50] leg(id == x.id) at c
      rule other on x: auth at a expect always[0,500] not auth() at b
      """;

  /** Its only capture is among so many late ones that they lose their fields, or is on time. */
  @ParameterizedTest
  @CsvSource({"true, UNDECIDED", "false, MET"})
  void itIsDoubtedThoughItsFactsHaveNoMatchInAFlood(boolean isLate, String verdict) {
    StoringCluster run = RelocationTest.cluster(RULES, 10_000);
    run.idle(TRIGGERED);
    run.seal(A, events(AUTH, 1, 2));
    Batch flood = Batch.sealed(run.epoch, events(CAPTURE, 1, 20_001));
    run.end(B, isLate ? LateMatchesTest.late(flood, 20_000, 10) : flood);
    run.idle(10);

    run.stop(A);
    run.cluster.journal(A).adopt(checkpointThatAwaitsTheLeg(run), 0);
    run.restart(A);
    run.idle(20);
    run.seal(C, events(LEG, 1, 2));
    run.idle(20);

    assertThat(run.named).containsExactly("r 0 " + verdict);
  }

  /** See {@code OldStates}, {@code OldInstances} and {@code OldNumbering}. */
  private static byte[] checkpointThatAwaitsTheLeg(StoringCluster run) {
    var rulebook = run.cluster.rulebook(0);
    var out = new ByteWriter();
    Format.CHECKPOINT.writeHeader(out);
    LongStream.of(run.epoch, run.epoch).forEach(out::writeVarint);
    out.writeLong(0); // The secret.
    out.writeRaw(new byte[8], 0, 8); // It has no states, and its lists are empty.

    LongStream.of(1, TRIGGERED).forEach(out::writeVarint);
    out.writeBool(true);
    out.writeLong(rulebook.version(1).id());
    out.writeVarint(0);
    BatchBytes.stored(rulebook.firstSchema()).writeEvent(events(AUTH, 1, 2).getFirst(), out);
    LongStream.of(1, 0, 1).forEach(out::writeVarint); // The first rule has a count left:
    LongStream.of(1, 0, 50, 1).forEach(out::writeZigzag); // one of the second atom, in [0,50].
    out.writeBool(false);
    return out.toByteArray();
  }
}

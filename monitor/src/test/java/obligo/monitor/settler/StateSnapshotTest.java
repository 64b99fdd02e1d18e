package obligo.monitor.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.formats.ByteWriter;
import obligo.language.Rules;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.monitor.plan.Digests;
import org.junit.jupiter.api.Test;

/** Holds a snapshot to what {@link States} make of the same epochs. */
class StateSnapshotTest {
  private static final List<State> STATES =
      Rules.compile(
              """
              event up(id: int) event down(id: int) event lost(id: int)
              state busy(id) from up to down
              state idle(id) from down to lost
              """,
              new Topology(List.of("a"), Map.of()))
          .states();

  @Test
  void itFollowsEventsGapsAndRestatesAsTheStatesDo() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new Random(seed);
      var states = new States(STATES, new Digests(seed));
      long next = 0;
      while (next < 20) {
        Batch epoch = epoch(next, random);
        states.follow(epoch);
        next = epoch.through() + 1;
      }
      var snapshot = new StateSnapshot(states, next - 1, next);
      while (snapshot.next() < 100) {
        Batch epoch = epoch(snapshot.next(), random);
        states.follow(epoch);
        snapshot.follow(epoch, epoch.through());

        byte[] expected = bytesOf(states.at(epoch.through())::save);
        assertThat(bytesOf(snapshot::save)).as("seed %d", seed).isEqualTo(expected);
        assertThat(bytesOf(snapshot.onlyKeys(_ -> true)::save)).isEqualTo(expected);
      }
    }
  }

  private static Batch epoch(long epoch, Random random) {
    List<Event> events =
        Stream.generate(
                () -> new Event(random.nextInt(3), new long[] {random.nextInt(8)}, Event.NO_TEXTS))
            .limit(random.nextInt(10))
            .toList();
    Batch.End end = random.nextInt(10) == 0 ? Batch.End.GAP : Batch.End.SEAL;
    long through = events.isEmpty() ? epoch + random.nextInt(4) : epoch;
    return new Batch(epoch, 0, events, end, through, random.nextInt(10) == 0, false);
  }

  private static byte[] bytesOf(Consumer<ByteWriter> save) {
    var out = new ByteWriter();
    save.accept(out);
    return out.toByteArray();
  }
}

package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.AnswersAhead;
import obligo.state.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlerLimitsTest {
  private static final int EPOCHS = 40;
  private static final int MOST_MATCHES = 50;
  private static final long ROOM_BYTES = 100_000;
  private static final Plan PLAN =
      Plan.of(
          Rules.compile(
              """
              event seen(id: int)
              rule r on s: seen at all expect eventually[0,5] seen(id == s.id) at all
              """,
              new Topology(List.of("n"), Map.of())));

  private final TraceJournal journal =
      new TraceJournal(
          LongStream.range(0, EPOCHS)
              .mapToObj(
                  epoch ->
                      Batch.sealed(epoch, List.of(new Event(0, new long[] {7}, Event.NO_TEXTS))))
              .toList());

  /** The batch meets its events as they come, in the index, or in a scan. */
  @ParameterizedTest
  @ValueSource(strings = {"live", "index", "scan"})
  void manyObligationsAboutOneHotKeyAreAnsweredInPieces(String path) {
    Settler settler = settler(path.equals("scan") ? 0 : 1 << 20);
    run(settler, path.equals("live") ? 0 : EPOCHS);
    var asker = new Asker(1_000, EPOCHS - 1);
    settler.accept(asker.batch.obligations, -1, asker);
    run(settler, EPOCHS);

    assertThat(asker.batch.hasEnded()).isTrue();
    assertThat(asker.mostMatches).isBetween(MOST_MATCHES, 2 * MOST_MATCHES + EPOCHS);
  }

  @Test
  void aFloodOfLongWindowsIsHandedBackAndLeavesRoomForShortOnes() {
    Settler settler = settler(1 << 20);
    run(settler, 10);
    List<Asker> flood = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      flood.add(new Asker(100, 100_000));
      settler.accept(flood.getLast().batch.obligations, -1, flood.getLast());
    }
    assertThat(settler.hasRoom()).isFalse();
    var brief = new Asker(1, 12);
    settler.accept(brief.batch.obligations, -1, brief);
    run(settler, 15);

    assertThat(settler.hasRoom()).isTrue();
    assertThat(settler.batchBytes()).isBetween(ROOM_BYTES, ROOM_BYTES + 11_000);
    assertThat(flood).filteredOn(asker -> asker.isHandedBack).hasSize(90);
    assertThat(flood).allMatch(asker -> asker.batch.coverage().through() >= 9);
    assertThat(List.of(brief.isHandedBack, brief.batch.hasEnded())).containsExactly(false, true);

    flood.forEach(Asker::cancel);
    run(settler, 15);
    assertThat(settler.batchBytes()).isZero();
  }

  /** Whole, the first few batches would fill the room until their last windows end. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aFewLongWindowsDoNotKeepTheirBatchesFinishedRowsInTheRoom(int epochsAhead) {
    Settler settler = settler(1 << 20);
    List<Asker> askers = new ArrayList<>();
    for (int epoch = 1; epoch < 30; epoch++) {
      run(settler, epoch);
      var asker = new Asker(0, 0);
      for (int row = 0; row < 200; row++) {
        long last = row % 100 == 50 ? EPOCHS - 1 : epoch + epochsAhead;
        asker.batch.add(PLAN.queries().getFirst(), Need.COUNTS, 7, Values.NONE, epoch - 1, last);
      }
      settler.accept(asker.batch.obligations, -1, asker);
      askers.add(asker);
    }
    run(settler, EPOCHS);

    assertThat(askers).allMatch(asker -> asker.batch.hasEnded() && !asker.isHandedBack);
    assertThat(settler.batchBytes()).isZero();
  }

  private Settler settler(long indexBytes) {
    var limits =
        new SettlerLimits(
            indexBytes, ROOM_BYTES, ROOM_BYTES, MOST_MATCHES, SettlerLimits.USUAL.tests());
    var settler = new Settler(0, journal, TestCluster.SECRET, 0, null, () -> limits, Scratch.NONE);
    settler.addPlan(PLAN);
    return settler;
  }

  private void run(Settler settler, long untilEpoch) {
    while (settler.step(100) || journal.next() < untilEpoch) {
      if (journal.next() < untilEpoch) {
        journal.saveNext();
      }
      assertThat(settler.workDone()).isLessThan(10_000_000);
    }
  }

  /** It checks every answer against the journal. */
  private final class Asker extends TestCluster.TestReply {
    final CheckedBatch batch = new CheckedBatch(new int[] {0}, List.of(journal), false);
    int mostMatches;
    boolean isHandedBack;
    private AnswersAhead ahead = new AnswersAhead();

    Asker(int rows, long lastEpoch) {
      super(_ -> {});
      for (int row = 0; row < rows; row++) {
        batch.add(PLAN.queries().getFirst(), Need.COUNTS, 7, Values.NONE, 0, lastEpoch);
      }
    }

    @Override
    public void send(Answers answers) {
      mostMatches = Math.max(mostMatches, answers.matches().size());
      Answers covered = ahead.add(answers);
      if (covered != null) {
        ahead = new AnswersAhead();
        batch.answered(covered);
      }
    }

    @Override
    public boolean handBack(Supplier<Answers> answers) {
      send(answers.get());
      isHandedBack = true;
      return true;
    }
  }
}

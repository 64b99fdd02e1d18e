package obligo.testbed.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.JournalAnswer.Match;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.Lookup;
import obligo.engine.explain.StateReader;
import obligo.engine.rules.PlanCache;
import obligo.engine.settler.InquiredStates;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Comparison;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.StateStart;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.state.Scratch;
import obligo.testbed.conformance.ClosedJournal;
import org.junit.jupiter.api.Test;

/** A state is added at epoch 20. Key 1 is turned on before that, and off in epoch 60. */
class AddedStateTest {
  private static final StateStart START = new StateStart(20, 70, 0);
  private static final RuleSet RULES =
      Rules.compile(
          "event up(id: int) event down(id: int) state busy(id) from up to down",
          new Topology(List.of("a"), Map.of()));
  private static final List<Batch> BATCHES =
      LongStream.range(0, 100).mapToObj(epoch -> Batch.sealed(epoch, eventsOf(epoch))).toList();

  @Test
  void anExplanationBeginsItAtItsVersionThoughNoCheckpointHasIt() {
    assertThatKeyOneIsUnknownUntilItIsSet(Optional.empty());
  }

  @Test
  void aSettlerThatHasShedItsPastReplaysItFromItsVersion() {
    SettlerLimits usual = SettlerLimits.USUAL;
    var limits =
        new SettlerLimits(usual.indexBytes(), usual.roomBytes(), 1, usual.matches(), usual.tests());
    var settler =
        new Settler(
            0,
            new ClosedJournal(BATCHES, 0, Optional.empty()),
            7,
            0,
            null,
            () -> limits,
            Scratch.NONE);
    settler.addStates(RULES.states(), START);
    settler.addPlan(PlanCache.compile(RULES));
    for (int steps = 0; steps < 100; steps++) {
      var _ = settler.step(1_000);
    }

    assertThat(settler.prepareCheckpoint(25)).as("has all that it needs").isFalse();
    assertThatKeyOneIsUnknownUntilItIsSet(Optional.of(settler.checkpoint(25)));
  }

  /** A source that had not heard of the state has sealed the epoch of an event from epoch 55. */
  @Test
  void aLateEventMakesItUnknownThoughItsEpochIsSealed() {
    List<Batch> batches = new ArrayList<>(BATCHES);
    var late = new Batch.Marks(List.of(new Batch.Delay(10, 10)), 0, false);
    batches.set(65, new Batch(65, 0, eventsOf(5), Batch.End.SEAL, 65, false, false, late));

    assertThat(valuesOfKeyOne(batches, Optional.empty()))
        .extracting(Match::epoch, Match::amount)
        .endsWith(tuple(60L, StateReader.OFF), tuple(65L, StateReader.UNKNOWN));
  }

  @Test
  void aRestatementThatMayBeOlderThanTheStateLeavesItsOtherKeysUnknown() {
    List<Batch> batches = new ArrayList<>(BATCHES);
    for (int epoch : List.of(69, 70)) {
      batches.set(epoch, new Batch(epoch, 0, List.of(), Batch.End.SEAL, epoch, true, false));
    }

    assertThat(valuesOfKeyOne(batches, Optional.empty()))
        .extracting(Match::epoch, Match::amount)
        .endsWith(tuple(69L, StateReader.UNKNOWN), tuple(70L, StateReader.OFF));
  }

  @Test
  void soDoesOneThatWasWrittenBeforeItsEventsWereDeclared() {
    List<Batch> batches = new ArrayList<>(BATCHES);
    batches.set(70, new Batch(70, 0, List.of(), Batch.End.SEAL, 70, true, false).knowing(0));

    assertThat(valuesOfKeyOne(batches, Optional.empty()))
        .extracting(Match::epoch, Match::amount)
        .endsWith(tuple(70L, StateReader.UNKNOWN));
  }

  @Test
  void oneThatHoldsAnEventOfTheStateCoversItsOtherKeys() {
    List<Batch> batches = new ArrayList<>(BATCHES);
    batches.set(69, new Batch(69, 0, List.of(), Batch.End.GAP, 69, false, false));
    batches.set(
        70, new Batch(70, 0, eventsOf(71), Batch.End.SEAL, 70, true, false).withWhatItKnows(0));

    assertThat(valuesOfKeyOne(batches, Optional.empty()))
        .extracting(Match::epoch, Match::amount)
        .endsWith(tuple(69L, StateReader.UNKNOWN), tuple(70L, StateReader.OFF));
  }

  private static void assertThatKeyOneIsUnknownUntilItIsSet(Optional<byte[]> checkpoint) {
    assertThat(valuesOfKeyOne(BATCHES, checkpoint))
        .extracting(Match::epoch, Match::amount)
        .containsExactly(tuple(30L, StateReader.UNKNOWN), tuple(60L, StateReader.OFF));
  }

  private static List<Match> valuesOfKeyOne(List<Batch> batches, Optional<byte[]> checkpoint) {
    var key = new Lookup.Test("id", Comparison.EQUAL, List.of("1"));
    JournalAnswer answer =
        new JournalQuery(
                RULES,
                0,
                List.of(new Lookup(0, "busy", List.of(key), 30, 70)),
                new ClosedJournal(batches, 0, checkpoint),
                EpochOffset.NONE,
                InquiredStates.opener(7, Map.of("busy", START)),
                () -> true)
            .ask(new JournalAnswer.Span(30, 70));

    return answer.matches();
  }

  private static List<Event> eventsOf(long epoch) {
    long key = epoch == 5 || epoch == 60 ? 1 : 2;
    return List.of(new Event((int) (epoch + 1) % 2, new long[] {key}, Event.NO_TEXTS));
  }
}

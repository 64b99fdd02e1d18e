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
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.state.Scratch;
import obligo.testbed.conformance.ClosedJournal;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The journal keeps the epochs from 10 on, and the monitors need those from 50 on. Key 1 is on from
 * 0 until 30, and key 2 from 15 until 60.
 */
class StatesOfAStoryTest {
  private static final RuleSet RULES =
      Rules.compile(
          "event up(id: int) event down(id: int) state busy(id) from up to down",
          new Topology(List.of("a"), Map.of()));
  private static final int MANY_KEYS = 5_000;

  @Test
  void aSmallStateIsKnownAsFarBackAsTheJournal() {
    JournalAnswer answer = askFromEpoch20(1, 0);

    assertThat(answer.firstKept()).isEqualTo(10);
    assertThat(answer.matches())
        .extracting(Match::epoch, Match::amount)
        .containsExactly(tuple(20L, StateReader.ON), tuple(30L, StateReader.OFF));
  }

  @Test
  void aLargeStateIsReadAgainFromTheJournal() {
    JournalAnswer answer = askFromEpoch20(2, MANY_KEYS);

    assertThat(answer.firstKept()).isEqualTo(10);
    assertThat(answer.matches())
        .extracting(Match::epoch, Match::amount)
        .containsExactly(tuple(20L, StateReader.ON), tuple(60L, StateReader.OFF));
  }

  @Test
  void aValueThatNeitherHasIsSaidNotToBeKept() {
    JournalAnswer answer = askFromEpoch20(1, MANY_KEYS);

    assertThat(answer.firstKept()).isEqualTo(50);
    assertThat(answer.matches().getFirst().amount()).isEqualTo(StateReader.UNKNOWN);
  }

  /** No share of the heap is kept for an inquiry. The state has 100,000 keys. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void anInquiryFollowsOnlyTheKeysThatItAsksAbout(int checkpointedEpochs) {
    List<Batch> batches =
        LongStream.range(0, 100)
            .mapToObj(
                epoch ->
                    Batch.sealed(
                        epoch,
                        LongStream.range(0, 1_000)
                            .mapToObj(i -> event(0, 1_000 * epoch + i))
                            .toList()))
            .toList();
    var settler = new Settler(0, new ClosedJournal(batches, 0, Optional.empty()), 7, 0, null);
    settler.addPlan(PlanCache.compile(RULES));
    var journal =
        new ClosedJournal(batches, 0, Optional.of(settler.checkpoint(checkpointedEpochs)));
    List<StateReader> readers = new ArrayList<>();

    JournalAnswer answer =
        ask(
            journal,
            42_000,
            new JournalAnswer.Span(99, 99),
            (declared, keys, saved, hasPast) -> {
              readers.add(InquiredStates.opener(7).open(declared, keys, saved, hasPast));
              return readers.getLast();
            });

    assertThat(Scales.bytesReachedFrom(readers.getFirst())).isBetween(100L, 100_000L);
    assertThat(answer.matches().getLast().amount()).isEqualTo(StateReader.ON);
  }

  private static JournalAnswer askFromEpoch20(int id, int otherKeys) {
    Map<Long, List<Event>> events =
        Map.of(
            0L, List.of(event(0, 1)),
            5L, LongStream.range(0, otherKeys).mapToObj(key -> event(0, 100 + key)).toList(),
            15L, List.of(event(0, 2)),
            30L, List.of(event(1, 1)),
            60L, List.of(event(1, 2)));
    List<Batch> batches =
        LongStream.range(0, 100)
            .mapToObj(epoch -> Batch.sealed(epoch, events.getOrDefault(epoch, List.of())))
            .toList();
    byte[] first = checkpoint(new ClosedJournal(batches, 0, Optional.empty()), 10);
    byte[] second = checkpoint(new ClosedJournal(batches, 10, Optional.of(first)), 50);
    return ask(
        new ClosedJournal(batches, 10, Optional.of(second)),
        id,
        new JournalAnswer.Span(20, 70),
        InquiredStates.opener(7));
  }

  private static JournalAnswer ask(
      ClosedJournal journal, int id, JournalAnswer.Span epochs, StateReader.Opener opener) {
    var key = new Lookup.Test("id", Comparison.EQUAL, List.of("" + id));
    return new JournalQuery(
            RULES,
            0,
            List.of(new Lookup(0, "busy", List.of(key), epochs.from(), epochs.to())),
            journal,
            EpochOffset.NONE,
            opener,
            () -> true)
        .ask(epochs);
  }

  private static byte[] checkpoint(ClosedJournal journal, long keepFrom) {
    var settler =
        new Settler(
            0,
            journal,
            7,
            0,
            journal.checkpoint().orElse(null),
            () -> SettlerLimits.USUAL,
            Scratch.NONE);
    settler.addPlan(PlanCache.compile(RULES));
    return settler.checkpoint(keepFrom, 10);
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }
}

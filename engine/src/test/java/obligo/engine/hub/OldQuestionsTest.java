package obligo.engine.hub;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.Topology;
import obligo.model.TranslatedEpochs;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Question;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A settler with little room for an index must read its past while new epochs keep coming. Each has
 * one event of every type, whose id is the epoch. Rule n reads the events of type n, and the last
 * one a state that each epoch turns on for its own id.
 */
class OldQuestionsTest {
  private static final int TYPES = 60;
  private static final int STATE = TYPES;
  private static final int START = 2_000;

  /** Enough for a few epochs. */
  private static final int STEP = 5 * TYPES;

  private static final Plan PLAN =
      Plan.of(
          Rules.compile(
              IntStream.range(0, TYPES)
                      .mapToObj(
                          "event e%d(id: int) rule r%1$d on t: e0 at a expect once[0,9] e%1$d(id == t.id) at b\n"
                              ::formatted)
                      .collect(joining())
                  + """
                  event off(id: int) state seen(id) from e1 to off
                  rule known on t: e0 at a expect always[0,9] seen(id == t.id) at b
                  """,
              new Topology(List.of("a", "b"), Map.of())));

  private final Journal journal = new Journal();
  private SettlerLimits limits = SettlerLimits.USUAL.withIndexBytes(1);
  private Settler settler = start(null);

  @Test
  void aSearchFromLongAgoReachesThePresentOfANodeThatIsBehind() {
    Asked old = ask(0, 1_000, 2_500);

    for (int step = 0; step < 1_000; step++) {
      journal.next += 2;
      var _ = settler.step(STEP);
    }

    assertThat(old.isAnswered()).isTrue();
  }

  @Test
  void aShortLookBackDoesNotWaitForALongOne() {
    limits = SettlerLimits.USUAL.withIndexBytes(1 << 20);
    journal.next = 0;
    settler = start(null);
    journal.next = START;
    settle();
    Asked far = ask(TYPES - 1, 0, START - 1);
    var _ = settler.step(STEP);
    Asked near = ask(1, START - 5, START - 1);

    for (int step = 0; step < 100; step++) {
      var _ = settler.step(STEP);
    }

    assertThat(near.isAnswered()).isTrue();
    assertThat(far.isAnswered()).isFalse();
  }

  @Test
  void everNewTypesDoNotStarveAnOldQuestion() {
    Asked old = ask(0, 100, 110);

    for (int type = 1; type < TYPES; type++) {
      var _ = ask(type, START - 2, START - 1);
      var _ = settler.step(STEP);
    }

    assertThat(old.isAnswered()).isTrue();
  }

  @Test
  void norDoesAnOwnerThatStaysFarBehind() {
    Asked old = ask(0, 100, 110);

    for (int step = 0; step < 100; step++) {
      var _ = ask(0, 1_000 + step, 1_000 + step);
      var _ = settler.step(STEP);
    }

    assertThat(old.isAnswered()).isTrue();
  }

  @Test
  void epochsThatAreTrimmedDuringASearchAreAGapAndNotSilence() {
    Asked cut = ask(0, 90, 400);
    Asked kept = ask(0, 300, 400);

    journal.first = 300;
    settle();

    assertThat(kept.isAnswered()).isTrue();
    assertThat(cut.all.getLast().isLast()).isTrue();
    assertThat(cut.all.stream().flatMap(each -> each.gaps().stream()))
        .containsExactly(new Gap(0, 90, 299));
  }

  /** The ledger has sent the lost epochs again, and this time they have no events. */
  @ParameterizedTest
  @ValueSource(longs = {1_600, START})
  void aCheckpointThatOutlivedItsEpochsSaysNothingOfThem(long sentAgainBefore) {
    byte[] checkpoint = settler.checkpoint(1_000);
    journal.first = 1_000;
    journal.next = sentAgainBefore;
    journal.emptyFrom = 1_200;
    journal.mayCheckpointBeAhead = true;
    settler = start(checkpoint);
    journal.next = START;

    Asked kept = ask(STATE, 900, 1_900, 1_900);
    Asked lost = ask(STATE, 1_500, 1_900, 1_900);
    settle();

    assertThat(kept.values()).containsExactly((long) Matches.ON);
    assertThat(lost.all.getLast().isLast()).isTrue();
    assertThat(lost.values()).isSubsetOf((long) Matches.OFF);
  }

  /** A method with a default is easily forgotten in a view, which then answers in its place. */
  @Test
  void everyViewOfAJournalPassesEveryQuestionOn() {
    for (SavedEpochs view :
        List.of(
            new TranslatedEpochs(journal, batch -> batch),
            new EpochOffset(7, false).internal(journal))) {
      assertThat(view.getClass().getMethods())
          .noneMatch(method -> method.getDeclaringClass() == SavedEpochs.class);
    }
  }

  private Settler start(byte @Nullable [] checkpoint) {
    var started =
        new Settler(0, journal, TestCluster.SECRET, 0, checkpoint, () -> limits, Scratch.NONE);
    started.addPlan(PLAN);
    while (started.step(1 << 20)) {}
    return started;
  }

  private void settle() {
    while (settler.step(STEP)) {}
  }

  /** Asks about the id of the first of these epochs. */
  private Asked ask(int rule, long from, long to) {
    return ask(rule, from, from, to);
  }

  private Asked ask(int rule, long id, long from, long to) {
    Lookup lookup = PLAN.rule(rule).lookups().getFirst();
    var digest = new KeyDigest(TestCluster.SECRET);
    if (lookup.query() instanceof Query.States) {
      digest.beginKeyOfState();
    }
    digest.word(id);
    digest.finish();
    var batch = new Obligations(new int[] {0});
    Need need = rule == STATE ? lookup.need() : Need.COUNTS;
    int question = batch.number(new Question(lookup.query().name(), need));
    var _ = batch.add(question, digest.high(), digest.low(), Values.NONE, from, to);
    var asked = new Asked(new ArrayList<>());
    settler.accept(batch, -1, new TestCluster.TestReply(asked.all::add));
    return asked;
  }

  private record Asked(List<Answers> all) {
    /** Whether it has had its one match, and its last answer. */
    boolean isAnswered() {
      return !all.isEmpty() && all.getLast().isLast() && values().equals(List.of(1L));
    }

    List<Long> values() {
      return all.stream()
          .map(Answers::matches)
          .flatMap(each -> IntStream.range(0, each.size()).mapToObj(each::value))
          .toList();
    }
  }

  private static final class Journal implements SavedEpochs {
    long first;
    long next = START;
    long emptyFrom = Long.MAX_VALUE;
    boolean mayCheckpointBeAhead;

    @Override
    public Batch read(long epoch) {
      assertThat(epoch).isBetween(first, next - 1);
      return Batch.sealed(
          epoch,
          IntStream.range(0, epoch < emptyFrom ? TYPES : 0)
              .mapToObj(type -> new Event(type, new long[] {epoch}, Event.NO_TEXTS))
              .toList());
    }

    @Override
    public long first() {
      return first;
    }

    @Override
    public long next() {
      return next;
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public boolean mayCheckpointBeAhead() {
      return mayCheckpointBeAhead;
    }

    @Override
    public Optional<byte[]> checkpoint() {
      throw new AssertionError("a settler is given its checkpoint");
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
      throw new AssertionError("a settler saves nothing itself");
    }

    @Override
    public void releaseBefore(long epoch) {
      throw new AssertionError("a settler releases nothing itself");
    }
  }
}

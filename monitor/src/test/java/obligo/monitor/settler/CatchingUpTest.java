package obligo.monitor.settler;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.engine.Tuning;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.junit.jupiter.api.Test;

/**
 * A settler must read its past while new epochs keep coming. Each has one event of every type,
 * whose id is the epoch. Rule n looks back 10 n epochs for events of type n.
 */
class CatchingUpTest {
  private static final int TYPES = 60;
  private static final int START = 2_000;

  /** So small a budget reads one old epoch in each step. */
  private static final int STEP = TYPES / 2;

  private static final String STATE =
      """

      state seen(id) from e1 to e0
      rule known on t: e0 at a expect seen(id == t.id) at b
      """;

  private static final Plans PLANS =
      new Plans(
          Rulebook.of(
              Rules.compile(
                  IntStream.range(0, TYPES)
                          .mapToObj(
                              n ->
                                  "event e%d(id: int) rule r%d on t: e0 at a expect once[0,%d] e%d(id == t.id) at b"
                                      .formatted(n, n, 10 * n, n))
                          .collect(joining("\n"))
                      + STATE,
                  new Topology(List.of("a", "b"), Map.of()))));

  private final CountingJournal journal = new CountingJournal(CatchingUpTest::epoch);
  private final Settler settler =
      new Settler(0, journal, PLANS, Tuning.DEFAULT, Budget.DEFAULT, _ -> {});

  CatchingUpTest() {
    take(START);
    settler.readPast(STEP);
  }

  @Test
  void indexesWithManyLookBacksShareTheirPassesThroughTheJournal() {
    List<IncomingObligation> asked = new ArrayList<>();
    for (int type = 1; type < TYPES; type++) {
      asked.add(ask(type, START - 10 * type, START));
    }
    while (settler.readPast(STEP)) {}

    assertThat(asked).allMatch(CatchingUpTest::isAnswered);
    assertThat(journal.reads).isLessThan(2 * 10 * TYPES);
  }

  @Test
  void deferredObligationsCostNothingWhileTheyWait() {
    int obligations = 20_000;
    long before = settler.work();
    IntStream.range(0, obligations).forEach(i -> ask(TYPES - 1, START - 500 + i % 400, START));
    while (settler.readPast(STEP)) {}

    assertThat(settler.work() - before).isLessThan(obligations + 10 * TYPES * TYPES);
  }

  @Test
  void aNodeThatIsBehindAnswersAboutANewIndex() {
    IncomingObligation asked = ask(1, START - 5, START);
    for (int step = 0; step < 40; step++) {
      take(2);
      settler.readPast(STEP);
    }

    assertThat(isAnswered(asked)).isTrue();
  }

  @Test
  void aSearchFromLongAgoReachesThePresentOfANodeThatIsBehind() {
    ask(0, START - 1, START);
    while (settler.readPast(STEP)) {}
    IncomingObligation asked = ask(0, 1_000, 1_000_000);
    for (int step = 0; step < 1_000; step++) {
      take(2);
      settler.readPast(STEP);
    }

    assertThat(isAnswered(asked)).isTrue();
  }

  @Test
  void aShortLookBackDoesNotWaitForALongOne() {
    IncomingObligation far = ask(TYPES - 1, START - 500, START);
    settler.readPast(STEP);
    IncomingObligation near = ask(1, START - 5, START);
    IntStream.range(0, 100).forEach(_ -> settler.readPast(STEP));

    assertThat(isAnswered(near)).isTrue();
    assertThat(isAnswered(far)).isFalse();
  }

  @Test
  void everNewIndexesDoNotStarveAnOldObligation() {
    ask(0, START - 1, START);
    while (settler.readPast(STEP)) {}
    IncomingObligation old = ask(0, 100, 110);
    for (int type = 1; type < TYPES; type++) {
      ask(type, START - 1, START);
      settler.readPast(STEP);
    }

    assertThat(isAnswered(old)).isTrue();
  }

  @Test
  void anOwnerThatStaysFarBehindDoesNotStarveAnOlderObligation() {
    ask(0, 1_000, 1_000);
    while (settler.readPast(STEP)) {}
    IncomingObligation old = ask(0, 100, 110);
    for (int step = 1; step < 100; step++) {
      ask(0, 1_000 + step, 1_000 + step);
      settler.readPast(STEP);
    }

    assertThat(isAnswered(old)).isTrue();
  }

  @Test
  void aReplayOfStatesReachesThePresentOfANodeThatIsBehind() {
    settler.limitPast(-1); // Whatever the past takes, it is left to the journal.
    IncomingObligation asked = ask(index(Index::ofState), 1_000, 1_000_000);
    for (int step = 0; step < 1_000; step++) {
      take(2);
      settler.readPast(STEP);
    }

    assertThat(journal.reads).isPositive();
    assertThat(isAnswered(asked)).isTrue();
  }

  @Test
  void aFeedOfThePastLeavesOutEpochsThatAreTrimmedAsItReadsThem() {
    var terms = new Feed.Terms(1, index(each -> !each.ofState()), 0, 1, 64, 128);
    Feed feed = settler.openInSlices(terms, () -> {});
    journal.trimsTo = 100;
    IntStream.range(0, 100).forEach(_ -> settler.readPast(STEP));

    assertThat(feed.take().epochs().toLongArray())
        .containsExactlyInAnyOrder(LongStream.range(100, 128).toArray());
    assertThat(settler.gaps()).extractingByKey(0).returns(100L, Gaps::firstReadable);
  }

  @Test
  void soDoesTheLoadingOfAHistory() {
    IncomingObligation asked = ask(TYPES - 1, START - 500, START);
    journal.trimsTo = START - 500;
    while (settler.readPast(STEP)) {}

    assertThat(isAnswered(asked)).isTrue();
  }

  @Test
  void soDoesASearchOfTheJournal() {
    ask(0, START - 1, START);
    while (settler.readPast(STEP)) {}
    ask(0, 90, 110);
    IncomingObligation kept = ask(0, 100, 110);
    journal.trimsTo = 100;
    while (settler.readPast(STEP)) {}

    assertThat(isAnswered(kept)).isTrue();
    assertThat(settler.gaps()).extractingByKey(0).returns(100L, Gaps::firstReadable);
  }

  private static Index index(Predicate<Index> test) {
    return PLANS.version(1).indexes().stream().filter(test).findFirst().orElseThrow();
  }

  private static Batch epoch(long epoch) {
    return Batch.sealed(
        epoch,
        IntStream.range(0, TYPES)
            .mapToObj(type -> new Event(type, new long[] {epoch}, Event.NO_TEXTS))
            .toList());
  }

  private void take(int epochs) {
    IntStream.range(0, epochs).forEach(_ -> settler.take(epoch(settler.next())));
  }

  /** Asks about the event of the first of these epochs. */
  private IncomingObligation ask(int type, long first, long last) {
    return ask(index(each -> !each.ofState() && each.type().id() == type), first, last);
  }

  private IncomingObligation ask(Index index, long first, long last) {
    var template =
        new Template(1, List.of(new Selector(index, 0, last - first, 0, 0, false)), 0, false);
    var asked = new IncomingObligation(_ -> {}, 0, 1, template, first, 0, 0, NodeSet.of(0));
    long[] key = {first};
    asked.setKey(PLANS.digests().high(key, 1), PLANS.digests().low(key, 1));
    settler.admit(List.of(asked), 1);
    return asked;
  }

  private static boolean isAnswered(IncomingObligation asked) {
    var matches = asked.takeMatches();
    return matches != null && matches.size() == 1 && matches.epoch(0) == asked.anchor();
  }
}

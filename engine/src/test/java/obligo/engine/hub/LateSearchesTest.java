package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A late search of a large group should cost a router about what a timely one does. In each epoch
 * every member has a sale, and turns a state on for that key and off for an earlier one. Every
 * answer is checked against the traces.
 */
class LateSearchesTest {
  private static final int MEMBERS = 32;
  private static final int EPOCHS = 500;
  private static final int WINDOW = 5;
  private static final int ROWS = 16;
  private static final int BUDGET = 1 << 14;
  private static final int EVENTS = 0;
  private static final int STATES = 1;
  private static final int[] ALL = IntStream.range(0, MEMBERS).toArray();
  private static final Plan PLAN =
      Plan.of(
          Rules.compile(
              """
              event sale(id: int)
              event refund(id: int)
              state sold(id) from sale to refund
              rule events on s: sale at all expect count[0,5](sale(id == s.id) at all) == 1
              rule states on s: sale at all expect always[0,5] sold(id == s.id) at all
              """,
              new Topology(
                  IntStream.range(0, MEMBERS).mapToObj("n%02d"::formatted).toList(), Map.of())));

  private final List<TraceJournal> journals =
      IntStream.range(0, MEMBERS).mapToObj(LateSearchesTest::trace).toList();
  private final TestCluster cluster = new TestCluster(PLAN, journals, 0, 1 << 26);
  private final List<CheckedBatch> asked = new ArrayList<>();
  private HubLimits limits = HubLimits.USUAL;
  private final Router router = new Router(cluster, 0, 1, () -> limits);
  private long present = -1;
  private long nowMs;

  LateSearchesTest() {
    router.addPlan(PLAN);
  }

  /** Its room holds the keys of about 40 epochs, or none. */
  @ParameterizedTest
  @ValueSource(longs = {50_000, 0})
  void aBacklogThatIsOlderThanTheKeptKeysIsNotForwarded(long fedBytes) {
    run(10, EVENTS);
    limits = new HubLimits(fedBytes, limits.batchBytes());
    run(300, EVENTS);
    long rowsAsked = cluster.rowsAsked;
    long rowsAnswered = cluster.rowsAnswered;

    for (int first = 0; first < 240; first += 20) {
      askLate(EVENTS, first, 20);
      settle();
    }

    assertThat(asked.subList(asked.size() - 240, asked.size())).allMatch(CheckedBatch::hasEnded);
    assertThat(cluster.rowsAsked - rowsAsked).isLessThan(240 * ROWS);
    assertThat(cluster.rowsAnswered - rowsAnswered).isLessThan(3 * 240 * MEMBERS);
  }

  /** Two owners are 200 epochs apart, and each asks about 20 epochs at a time. */
  @Test
  void ownersThatCatchUpHaveEachEpochFedAboutOnce() {
    limits = new HubLimits(50_000, limits.batchBytes(), 1_500_000);
    run(EPOCHS - 10, EVENTS);
    asked.clear();
    long rowsAnswered = cluster.rowsAnswered;

    for (int first = 0; first < 440; first += 20) {
      askLate(EVENTS, Math.min(first + 200, 440), 20);
      askLate(EVENTS, first, 20);
      settle();
    }

    assertThat(asked).allMatch(CheckedBatch::hasEnded);
    assertThat(cluster.rowsAnswered - rowsAnswered).isLessThan(5 * 460 * MEMBERS / 4);
  }

  /** It asks about one epoch in every five, so it ends up far later than keys are usually kept. */
  @Test
  void keysAreKeptUntilALateOwnerHasComeToThem() {
    limits = new HubLimits(100_000, limits.batchBytes(), 1_500_000);
    run(10, EVENTS);
    long rowsAsked = cluster.rowsAsked;

    for (int epoch = 0; present + 5 < EPOCHS; epoch++) {
      run(5, EVENTS);
      askLate(EVENTS, epoch, 1);
    }
    settle();

    assertThat(asked.getLast().hasEnded()).isTrue();
    assertThat(cluster.rowsAsked).isEqualTo(rowsAsked);
  }

  @Test
  void aLateSearchDoesNotWaitForAMemberThatIsAway() {
    limits = new HubLimits(50_000, limits.batchBytes());
    run(300, EVENTS);
    cluster.nodes.getFirst().hasCredit = false;
    asked.clear();

    askLate(EVENTS, 0, 20);
    askLate(EVENTS, 200, 20);
    nowMs = cluster.settle(router, nowMs, nowMs + 5_000);

    assertThat(asked)
        .allMatch(each -> each.coverage().leastAt(new int[] {1}) >= each.obligations.lastEpoch());
  }

  /** The router knows of its lead from another rule, before it has a rendezvous for this one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noSearchWaitsForMembersToReachOneThatSealsInAdvance(boolean isOverdue) {
    IntStream.range(0, 400).forEach(_ -> journals.getFirst().saveNext());
    run(10, STATES);
    asked.clear();
    Lookup lookup = PLAN.rule(EVENTS).lookups().getFirst();

    for (int epoch = 0; epoch < 60; epoch++) {
      var batch = new CheckedBatch(ALL, journals, false);
      for (int row = 0; row < ROWS; row++) {
        batch.add(
            lookup.query(), Need.EPOCHS, keyOf(present, row), Values.NONE, present, present + 200);
      }
      send(batch, isOverdue);
      run(1);
      // An overdue search may wait a second for the next pass.
      assertThat(asked.subList(0, Math.max(0, asked.size() - (isOverdue ? 13 : 3))))
          .allMatch(each -> each.coverage().least() >= each.obligations.firstEpoch());
    }
  }

  @Test
  void oldKeysOfEventsGiveWayBeforeTheKeysThatAStateHasSet() {
    limits = new HubLimits(440_000, limits.batchBytes());
    run(220, EVENTS, STATES);
    long rowsAsked = cluster.rowsAsked;

    run(40, EVENTS, STATES);

    assertThat(cluster.rowsAsked).isEqualTo(rowsAsked);
  }

  /** The owners have asked almost nothing for ten seconds, since they are catching up. */
  @Test
  void feedsAreKeptWhileTheirSearchesAreLate() {
    run(100, EVENTS);
    run(40);
    long rowsAsked = cluster.rowsAsked;

    for (int epoch = 0; epoch < 100; epoch++) {
      run(1);
      if (epoch % 10 == 0) {
        ask(EVENTS, 100, 1, /* isOverdue= */ true);
      }
    }
    askLate(EVENTS, 101, 130);
    settle();

    assertThat(asked).allMatch(CheckedBatch::hasEnded);
    assertThat(cluster.rowsAsked).isEqualTo(rowsAsked);
  }

  /** Its steps are 400 ms apart, so its owners' windows let only a few rows through. */
  @Test
  void soTheyAreWhileNewBatchesWaitForTheRouter() {
    run(100, EVENTS);

    for (int step = 0; step < 25; step++) {
      IntStream.range(0, 4).forEach(_ -> saveNext());
      letMembersAnswer();
      ask(EVENTS, present, 1, /* isOverdue= */ false);
      nowMs += 400;
      var _ = router.step(nowMs, BUDGET);
      assertThat(cluster.openFeeds()).isEqualTo(MEMBERS);
    }
    run(WINDOW + 1);

    assertThat(asked).allMatch(CheckedBatch::hasEnded);
  }

  @Test
  void aSupersededRouterIsFedNoLongerThanItsWindowsLastThoughAMemberIsLate() {
    run(50, EVENTS);
    cluster.nodes.getFirst().hasCredit = false;
    run(10, EVENTS);

    router.setSuperseded(true);
    run(15);

    assertThat(cluster.openFeeds()).isEqualTo(1);
    cluster.nodes.getFirst().hasCredit = true;
    run(2);
    assertThat(asked).allMatch(CheckedBatch::hasEnded);
    assertThat(cluster.openFeeds()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {EVENTS, STATES})
  void closesCostNothingToSearchesThatEndBeforeThem(int rule) {
    run(EPOCHS, rule);
    long before = workOf(() -> askLate(rule, 300, 100));

    journals.forEach(TraceJournal::saveNext);
    settle();

    assertThat(asked).allMatch(CheckedBatch::hasEnded);
    assertThat(workOf(() -> askLate(rule, 300, 100))).isLessThan(before * 11 / 10);
  }

  @Test
  void batchesThatWaitForALateMemberCostNothingUntilItComesToThem() {
    run(50, EVENTS);
    cluster.nodes.getFirst().hasCredit = false;
    run(50, EVENTS);
    long withFew = workOf(() -> run(20, EVENTS));
    run(300, EVENTS);

    assertThat(workOf(() -> run(20, EVENTS))).isLessThan(withFew * 3 / 2);
    cluster.nodes.getFirst().hasCredit = true;
    run(WINDOW + 1);
    assertThat(asked).allMatch(CheckedBatch::hasEnded);
  }

  @Test
  void aStepAnswersOnlySoManyBatches() {
    run(50, EVENTS);
    IntStream.range(0, 1_000).forEach(_ -> ask(EVENTS, present, 1, /* isOverdue= */ false));
    settle();
    IntStream.range(0, WINDOW).forEach(_ -> saveNext());

    long most = 0;
    while (!asked.stream().allMatch(CheckedBatch::hasEnded)) {
      letMembersAnswer();
      long before = router.workDone();
      nowMs = Math.max(nowMs, Math.min(nowMs + 10, router.step(nowMs, 20)));
      most = Math.max(most, router.workDone() - before);
    }

    assertThat(most).isLessThan(150);
  }

  /** A unit of work takes a millisecond, and each step spends 100 more on reading packets. */
  @Test
  void aBacklogHasHalfOfTheTimeHoweverBusyTheRounds() {
    run(300, EVENTS);
    asked.clear();
    askLate(EVENTS, 20, 200);
    List<CheckedBatch> backlog = List.copyOf(asked);
    long endMs = nowMs + 4 * 200 * ROWS;

    for (long askedUntilMs = nowMs; nowMs < endMs; ) {
      for (; askedUntilMs <= nowMs; askedUntilMs += 2 * ROWS) {
        ask(EVENTS, present - WINDOW, ROWS, /* isOverdue= */ false);
      }
      long before = router.workDone();
      var _ = router.step(nowMs, 256);
      nowMs += 100 + router.workDone() - before;
    }

    assertThat(backlog.stream().filter(CheckedBatch::hasEnded)).hasSizeGreaterThan(190);
  }

  private long workOf(Runnable load) {
    long before = router.workDone();
    load.run();
    settle();
    return router.workDone() - before;
  }

  /** Saves so many epochs, and asks these rules about each on time. */
  private void run(int epochs, int... rules) {
    for (int left = epochs; left > 0; left--) {
      saveNext();
      for (int rule : rules) {
        ask(rule, present, ROWS, /* isOverdue= */ false);
      }
      long endMs = nowMs + 100;
      nowMs = Math.max(endMs, cluster.settle(router, nowMs, endMs));
    }
  }

  private void saveNext() {
    present++;
    journals.forEach(TraceJournal::saveNext);
  }

  private void settle() {
    nowMs = cluster.settle(router, nowMs, nowMs + 3_000);
  }

  private void letMembersAnswer() {
    for (var node : cluster.nodes) {
      var _ = node.settler.step(BUDGET);
      var _ = node.deliver(Integer.MAX_VALUE);
    }
  }

  private void askLate(int rule, long first, int epochs) {
    for (long epoch = first; epoch < first + epochs; epoch++) {
      ask(rule, epoch, ROWS, /* isOverdue= */ true);
    }
  }

  private void ask(int rule, long epoch, int rows, boolean isOverdue) {
    Lookup lookup = PLAN.rule(rule).lookups().getFirst();
    var batch = new CheckedBatch(ALL, journals, false);
    for (int row = 0; row < rows; row++) {
      batch.add(
          lookup.query(), lookup.need(), keyOf(epoch, row), Values.NONE, epoch, epoch + WINDOW);
      batch.obligations.setDueAtEnd(row, lookup.isDueAtEnd());
    }
    send(batch, isOverdue);
  }

  private void send(CheckedBatch batch, boolean isOverdue) {
    if (isOverdue) {
      batch.obligations.setOverdue();
    }
    asked.add(batch);
    router.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
  }

  private static TraceJournal trace(int node) {
    return new TraceJournal(
        IntStream.range(0, EPOCHS)
            .mapToObj(
                epoch ->
                    Batch.sealed(
                        epoch,
                        List.of(event(0, keyOf(epoch, node)), event(1, keyOf(epoch - 60, node)))))
            .toList());
  }

  private static long keyOf(long epoch, int node) {
    return epoch * MEMBERS + node;
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }
}

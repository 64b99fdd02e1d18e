package obligo.engine.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.SlowLanes;
import obligo.engine.parallel.Parallelism;
import obligo.engine.parallel.Workers;
import obligo.engine.paths.PathMeter;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.pending.PendingInstances;
import org.junit.jupiter.api.Test;

class LivePathTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 0), 1);
  private static final int B = 1;
  private static final int C = 2;
  private static final int HUB = 3;
  private static final int UNSEEN_EPOCHS = 50;

  /** Node a's live path, whose peers and catch-up are the test. */
  private static final class Owner implements Peers, CatchUp {
    final Map<Integer, Obligations> asked = new HashMap<>();
    final Map<Integer, Listener> listeners = new HashMap<>();
    final List<OpenInstance> handedOn = new ArrayList<>();
    final PendingInstances pending;
    final LivePath live;

    Owner(String... formulas) {
      var text = new StringBuilder("event req(k: int)\nevent ack(k: int)\n");
      text.append("event pay(cents: decimal(2) >= 0, fee: int)\n");
      for (int i = 0; i < formulas.length; i++) {
        text.append("rule r%d on r: req at a expect %s\n".formatted(i, formulas[i]));
      }
      var topology = new Topology(List.of("a", "b", "c"), Map.of("both", List.of("b", "c")));
      var book = Rulebook.of(Rules.compile(text.toString(), topology));
      var plans = new Plans(book, new PlanCache(0, UNSEEN_EPOCHS), (_, _) -> {});
      pending = new PendingInstances(LAYOUT, 0, book);
      var lanes = new SlowLanes(1_000, new FailureWindow(500));
      var facts = new Facts(UNSEEN_EPOCHS);
      var context =
          new LiveContext(
              LAYOUT,
              0,
              this,
              plans,
              pending,
              lanes,
              new InstanceRoom(() -> 1L << 30),
              facts,
              new Evaluator(),
              new Parallelism(Workers.NONE),
              PathMeter.NONE);
      live = new LivePath(context, this, 128, 1024);
    }

    void open(long epoch, long... keys) {
      List<Event> events =
          LongStream.of(keys).mapToObj(k -> new Event(0, new long[] {k}, Event.NO_TEXTS)).toList();
      var declared = Objects.requireNonNull(pending.declare(epoch, events));
      var all = new Chosen(declared, 0);
      all.events = events;
      for (int entry = 0; entry < declared.size(); entry++) {
        for (int slot = 0; slot < declared.slots(entry); slot++) {
          all.add(entry, slot, declared.rule(entry, slot));
        }
      }
      live.open(List.of(List.of(all)), 0);
    }

    /** Answers for a participant's first row, with a match at b in each of these epochs. */
    void answer(int participant, long through, long... epochs) {
      var matches = new Matches();
      LongStream.of(epochs).forEach(epoch -> matches.add(0, B, epoch, 1));
      listenerOf(participant).answered(new Answers(matches, List.of(), Coverage.of(through)));
    }

    Listener listenerOf(int participant) {
      return Objects.requireNonNull(listeners.get(participant));
    }

    long openAfterJudging() {
      var _ = live.judgeSome(1_000);
      assertThat(live.auditSleepers()).isEmpty();
      return pending.openInstances();
    }

    int failures() {
      return pending.cut().stream()
          .flatMap(report -> report.decided().stream())
          .mapToInt(decisions -> decisions.failures.size())
          .sum();
    }

    @Override
    public Inquiry ask(int participant, Obligations batch, Listener listener) {
      asked.put(participant, batch);
      listeners.put(participant, listener);
      return () -> listeners.remove(participant);
    }

    @Override
    public boolean hasCredit(int participant) {
      return true;
    }

    @Override
    public void take(OpenInstance instance) {
      handedOn.add(instance);
    }

    @Override
    public boolean park(OpenInstance instance, List<Awaited> awaited) {
      return handedOn.add(instance);
    }
  }

  @Test
  void theRulesOfAnEventAndTheEventsOfAKeyShareOneObligation() {
    var owner =
        new Owner("eventually[0,3] ack(k == r.k) at b", "eventually[0,9] ack(k == r.k) at b");
    owner.open(100, 7, 7, 7);
    Obligations batch = Objects.requireNonNull(owner.asked.get(B));
    assertThat(List.of(batch.size(), batch.need(0), batch.to(0), batch.isDueAtEnd(0)))
        .containsExactly(1, Need.EPOCHS, 109L, false);

    owner.answer(B, 105, 105);

    assertThat(owner.openAfterJudging()).isZero();
    assertThat(owner.failures()).isEqualTo(3);
    assertThat(owner.listeners).isEmpty();
  }

  @Test
  void aLateNodeIsNotAwaitedIfAnotherOnesSilenceIsProofToo() {
    for (int onTime : List.of(B, C)) {
      var owner =
          new Owner("always[0,5] not ack(k == r.k) at b or always[0,5] not ack(k == r.k) at c");
      owner.open(100, 7);
      owner.answer(onTime, 105);

      assertThat(owner.openAfterJudging()).isZero();
      assertThat(owner.failures()).isZero();
    }
  }

  @Test
  void theTimeBeforeTheFirstEpochIsNotTakenForSilence() {
    var owner = new Owner("historically[0,5] not ack(k == r.k) at b");
    owner.open(2, 7);
    owner.answer(B, 2);

    assertThat(owner.openAfterJudging()).isZero();
    assertThat(owner.failures()).isOne();
  }

  @Test
  void aMatchThatALostHubHadToldCountsOnceWhetherOrNotItHadBeenRead() {
    for (boolean wasRead : List.of(true, false)) {
      var owner = new Owner("count[0,5](ack(k == r.k) at both) >= 2");
      owner.open(100, 7);
      owner.answer(HUB, 100, 101);
      if (wasRead) {
        assertThat(owner.openAfterJudging()).isOne();
      }
      owner.listenerOf(HUB).voided();
      owner.answer(HUB, 102, 101);

      assertThat(owner.openAfterJudging()).isOne();
    }
  }

  @Test
  void theMatchesOfTwoMembersAreNotTakenForThoseOfOne() {
    for (int second : List.of(B, C)) {
      var owner = new Owner("always[0,5] nodes(ack(k == r.k) at both) <= 1");
      owner.open(100, 7);
      var matches = new Matches();
      matches.add(0, B, 101, 1);
      matches.add(0, second, 101, 1);

      owner.listenerOf(HUB).answered(new Answers(matches, List.of(), Coverage.of(105)));

      assertThat(owner.openAfterJudging()).isZero();
      assertThat(owner.failures()).isEqualTo(second == B ? 0 : 1);
    }
  }

  @Test
  void instancesThatReadTheirTriggersAreNotTwins() {
    var owner = new Owner("count[0,5](ack at b) >= r.k");
    owner.open(100, 1, 1, 1, 2);

    owner.answer(B, 105, 101);

    assertThat(owner.openAfterJudging()).isZero();
    assertThat(owner.failures()).isOne();
  }

  @Test
  void aForecastThatAnInstanceIsMetIsNotWorkedOutAgainAtItsDeadline() {
    var owner = new Owner("count[0,5](ack at b) <= r.k");
    owner.open(100, 0);
    assertThat(owner.live.judgeSome(1_000)).as("the work of an evaluation").isGreaterThan(1);
    owner.answer(B, 104);
    assertThat(owner.openAfterJudging()).isOne();

    owner.answer(B, 105);

    assertThat(owner.live.judgeSome(1_000)).as("the work of a glance").isOne();
    assertThat(owner.pending.openInstances()).isZero();
    assertThat(owner.failures()).isZero();
  }

  @Test
  void aMatchOrAGapThatComesWithTheDeadlineOverturnsAForecast() {
    for (String formula :
        List.of(
            "count[0,5](ack at b) <= r.k",
            "count[0,5](ack at c) <= r.k and always[0,5] not ack(k == r.k) at b")) {
      for (boolean isAGap : List.of(true, false)) {
        var owner = new Owner(formula);
        owner.open(100, 0);
        assertThat(owner.openAfterJudging()).isOne();

        if (owner.listeners.containsKey(C)) {
          owner.answer(C, 105);
        }
        if (isAGap) {
          owner
              .listenerOf(B)
              .answered(
                  new Answers(new Matches(), List.of(new Gap(B, 103, 103)), Coverage.of(105)));
        } else {
          owner.answer(B, 105, 103);
        }

        assertThat(owner.openAfterJudging()).isZero();
        assertThat(owner.failures()).isOne();
      }
    }
  }

  /** A remainder makes a comparison no balance, so the second owner asks the evaluator. */
  @Test
  void aBalanceGivesTheEvaluatorsVerdictAfterTheSameAnswer() {
    List<String> sides =
        List.of(
            "sum[0,5](cents of pay at b)",
            "sum[-2,3](fee of pay at c) * 2 - r.k",
            "0.5 * sum[0,5](cents of pay at c) + 0.25",
            "3 - (sum[-3,0](fee of pay(fee > r.k) at b) - 1)",
            "sum[0,5](fee of pay(before r) at c)",
            "0 * sum[0,6](fee of pay at b) + 1",
            "r.k");
    int met = 0;
    for (int seed = 0; seed < 600; seed++) {
      var random = new Random(seed);
      String formula =
          sides.get(random.nextInt(sides.size() - 1))
              + List.of(" < ", " <= ", " > ", " >= ").get(random.nextInt(4))
              + sides.get(random.nextInt(sides.size()));
      List<String> story = storyOf(formula, seed);

      assertThat(story)
          .as("%s, seed %d", formula, seed)
          .isEqualTo(storyOf(formula + " + 0 * (r.k % 2)", seed));
      met += story.getLast().equals("0 open, 0 failed") ? 1 : 0;
    }
    assertThat(met).isBetween(100, 500);
  }

  /** What is open and has failed after each of some random answers, of which a few have gaps. */
  private static List<String> storyOf(String formula, int seed) {
    var random = new Random(~seed * 7919L);
    var owner = new Owner(formula);
    long epoch = random.nextInt(10) == 0 ? 1 : 100;
    owner.open(epoch, random.nextInt(7) - 2);
    List<String> story = new ArrayList<>();
    Map<Integer, Long> through = new HashMap<>(Map.of(B, epoch - 4, C, epoch - 4));
    for (int failed = 0; ; ) {
      long open = owner.openAfterJudging();
      failed += owner.failures();
      story.add(open + " open, " + failed + " failed");
      if (open == 0) {
        return story;
      }
      int node = random.nextBoolean() ? B : C;
      long next = through.merge(node, 1L, Long::sum);
      if (next >= 0 && owner.listeners.containsKey(node)) {
        Matches matches =
            someMatches(Objects.requireNonNull(owner.asked.get(node)), node, next, random);
        List<Gap> gaps = random.nextInt(40) == 0 ? List.of(new Gap(node, next, next)) : List.of();
        owner.listenerOf(node).answered(new Answers(matches, gaps, Coverage.of(next)));
      }
    }
  }

  private static Matches someMatches(Obligations asked, int node, long epoch, Random random) {
    var matches = new Matches();
    for (int row = 0; row < asked.size(); row++) {
      var query = (Query.Events) Objects.requireNonNull(asked.questionOf(row).planned());
      boolean mayMatch = query.filter().isEmpty() || node == B; // Nothing later is before r.
      if (mayMatch
          && asked.from(row) <= epoch
          && epoch <= asked.to(row)
          && random.nextInt(4) == 0) {
        boolean isHuge = random.nextInt(12) == 0;
        long cents = isHuge ? Long.MAX_VALUE : 25L * random.nextInt(8);
        long fee = isHuge ? Long.MIN_VALUE : random.nextInt(6) - 2;
        var pay = new Event(2, new long[] {cents, fee}, Event.NO_TEXTS);
        matches.add(row, node, epoch, 0, query.report(pay));
      }
    }
    return matches;
  }

  @Test
  void answersThatSayNothingOfItsWindowDoNotWakeAnInstanceThatAwaitsALateNode() {
    var owner = new Owner("nodes(ack(k == r.k) at both) < 1");
    owner.open(100, 7);
    Peers.Listener hub = owner.listenerOf(LAYOUT.hub(0));
    hub.heardSilence(new Coverage(101, List.of(new Coverage.Late(B, 50))));
    assertThat(owner.openAfterJudging()).isOne();

    hub.heardSilence(new Coverage(103, List.of(new Coverage.Late(B, 99))));
    assertThat(owner.live.judgeSome(1_000)).as("work").isZero();

    hub.heardSilence(new Coverage(103, List.of(new Coverage.Late(B, 100))));
    assertThat(owner.openAfterJudging()).isZero();
  }

  /** One evaluation is more than a unit of work, and sixteen glances are one. */
  @Test
  void whereNodesCountAnInstanceThatNeedsALateOneIsNotEvaluatedInVain() {
    var owner = new Owner("always[0,6] nodes(ack(k == r.k) at both) <= 1");
    owner.open(100, 7);
    owner.answer(HUB, 99, 102);
    assertThat(owner.openAfterJudging()).isOne();
    Peers.Listener hub = owner.listenerOf(HUB);

    hub.heardSilence(new Coverage(110, List.of(new Coverage.Late(C, 99))));
    assertThat(owner.live.judgeSome(1_000)).as("work").isOne();
    assertThat(owner.openAfterJudging()).isOne();

    hub.heardSilence(new Coverage(110, List.of(new Coverage.Late(C, 101))));
    assertThat(owner.openAfterJudging()).isOne();
    hub.heardSilence(new Coverage(110, List.of(new Coverage.Late(C, 102))));
    assertThat(owner.openAfterJudging()).isZero();
    assertThat(owner.failures()).isZero();
  }

  @Test
  void onlyWhatAwaitsAnOverdueWindowIsParked() {
    var owner =
        new Owner("eventually[0,3] ack(k == r.k) at b", "eventually[0,90] ack(k == r.k) at b");
    owner.open(100, 7);
    owner.live.park(0, 150, _ -> false, 0);

    assertThat(owner.handedOn).extracting(OpenInstance::rule).containsExactly(0);
    assertThat(owner.live.firstOpenEpoch()).isEqualTo(100);
  }
}

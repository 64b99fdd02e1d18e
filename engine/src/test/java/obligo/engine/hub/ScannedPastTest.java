package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.state.Scratch;
import org.junit.jupiter.api.Test;

/** A settler keeps for a while what it has read from before its index. All answers are checked. */
class ScannedPastTest {
  private static final int HOLD = 0;
  private static final int RELEASE = 1;
  private static final int EPOCHS = 2_000;
  private static final long ROOMY = 1 << 24;
  private static final String OF_HOLDS =
      "rule a on h: hold at n expect once[0,5] hold(id == h.id) at all\n";
  private static final String OF_RELEASES =
      "rule b on h: hold at n expect once[0,5] release(id == h.id) at all\n";
  private static final String OF_A_STATE =
      """
      state held(id) from hold to release
      rule c on h: hold at n expect held(id == h.id) at all
      """;

  private TraceJournal journal = journalOf(ScannedPastTest::tenHolds);
  private Settler settler = settlerWith(ROOMY, ROOMY);

  @Test
  void overlappingBatchesReadEachEpochOnce() {
    Query holds = learn(OF_HOLDS).getFirst();
    runUntil(1_000);
    long reads = journal.reads();

    for (int from = 400; from >= 0; from -= 10) {
      ask(holds, 10L * from + 15, from, from + 99);
    }

    assertThat(journal.reads() - reads).isEqualTo(500);
  }

  @Test
  void whatNobodyAsksAboutAnyMoreLeavesTheHeap() {
    Query holds = learn(OF_HOLDS).getFirst();
    runUntil(1_000);
    long usual = settler.indexBytes();
    ask(holds, 15, 0, 599);
    assertThat(settler.indexBytes()).isGreaterThan(2 * usual);

    runUntil(1_100);

    assertThat(settler.indexBytes()).isLessThan(usual * 5 / 4);
  }

  @Test
  void aFullIndexGivesWayAndBothKeepToOneShare() {
    long share = 100_000;
    settler = settlerWith(share, ROOMY);
    Query holds = learn(OF_HOLDS).getFirst();
    runUntil(1_000);

    for (int epoch = 1_001; epoch < 1_100; epoch++) {
      ask(holds, 15, 0, 499);
      assertThat(settler.indexBytes()).isLessThanOrEqualTo(share);
      runUntil(epoch);
      assertThat(settler.indexBytes()).isLessThanOrEqualTo(share);
    }
    long reads = journal.reads();
    ask(holds, 4_995, 480, 499);

    assertThat(journal.reads()).isEqualTo(reads);
  }

  @Test
  void aNewRuleFindsTheEventsThatAnEarlierScanHadNoReasonToKeep() {
    journal = journalOf(epoch -> List.of(event(HOLD, epoch), event(RELEASE, epoch)));
    settler = settlerWith(ROOMY, ROOMY);
    Query holds = learn(OF_HOLDS).getFirst();
    runUntil(1_000);
    ask(holds, 50, 0, 99);

    Query releases = learn(OF_RELEASES).getFirst();

    ask(releases, 50, 0, 99);
  }

  /** Key 7 is held only at first. Then a flood of changes pushes that out of the heap. */
  @Test
  void aStateIsReplayedOnceItsPastIsShedThoughAScanHasJustReadThoseEpochs() {
    journal =
        journalOf(
            epoch ->
                epoch == 10 || epoch == 20
                    ? List.of(event(epoch == 10 ? HOLD : RELEASE, 7))
                    : LongStream.range(0, epoch < 1_000 ? 1 : 100)
                        .mapToObj(key -> event(epoch % 2 == 0 ? HOLD : RELEASE, 100 + key))
                        .toList());
    settler = settlerWith(ROOMY, 100_000);
    Query held = learn(OF_A_STATE).getFirst();
    runUntil(1_000);
    ask(held, 7, 0, 99);
    assertThat(settler.lastingStates().isShed(900)).isFalse();

    runUntil(1_045);
    assertThat(settler.lastingStates().isShed(900)).isTrue();

    ask(held, 7, 0, 99);
  }

  private static List<Event> tenHolds(long epoch) {
    return LongStream.range(0, 10).mapToObj(i -> event(HOLD, 10 * epoch + i)).toList();
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }

  private static TraceJournal journalOf(LongFunction<List<Event>> events) {
    return new TraceJournal(
        LongStream.range(0, EPOCHS)
            .mapToObj(epoch -> Batch.sealed(epoch, events.apply(epoch)))
            .toList());
  }

  private Settler settlerWith(long indexBytes, long stateBytes) {
    SettlerLimits usual = SettlerLimits.USUAL;
    var limits =
        new SettlerLimits(
            indexBytes, usual.roomBytes(), stateBytes, usual.matches(), usual.tests());
    return new Settler(0, journal, TestCluster.SECRET, 0, null, () -> limits, Scratch.NONE);
  }

  private List<Query> learn(String rules) {
    Plan plan =
        Plan.of(
            Rules.compile(
                "event hold(id: int) event release(id: int)\n" + rules,
                new Topology(List.of("n"), Map.of())));
    settler.addPlan(plan);
    return plan.queries();
  }

  private void runUntil(long epoch) {
    while (settler.step(100) || journal.next() < epoch) {
      if (journal.next() < epoch) {
        journal.saveNext();
      }
    }
  }

  private void ask(Query query, long key, long from, long to) {
    var batch = new CheckedBatch(new int[] {0}, List.of(journal), false);
    batch.add(
        query,
        query instanceof Query.States ? Need.NODES : Need.COUNTS,
        key,
        Values.NONE,
        from,
        to);
    settler.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
    runUntil(journal.next());
    assertThat(batch.hasEnded()).isTrue();
  }
}

package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Values;
import obligo.protocol.Coverage;
import obligo.protocol.Obligations;
import org.junit.jupiter.api.Test;

/** What answers cost, counted in reads of the journal, rows and units of work. All are checked. */
class SettlingCostTest {
  private static final int MEMBERS = 20;
  private static final int[] ALL = IntStream.range(0, MEMBERS).toArray();
  private static final int[] FIRST = {0};
  private static final long ROOMY = 1 << 26;
  private static final Plan PLAN =
      Plan.of(
          Rules.compile(
              """
              event seen(id: int)
              rule r on s: seen at all expect eventually[0,5] seen(id == s.id) at all
              """,
              new Topology(IntStream.of(ALL).mapToObj(node -> "n" + node).toList(), Map.of())));

  @Test
  void aLateBatchLooksUpItsKeysAndReadsNoJournal() {
    var world = new World(SettlingCostTest::distinctKeys, ROOMY);
    world.run(300);
    long reads = world.first().journal.reads();
    long work = world.first().settler.workDone();

    assertThat(world.ask(FIRST, Need.COUNTS, 0, 299, 17, 1234).hasEnded()).isTrue();
    assertThat(world.first().journal.reads()).isEqualTo(reads);
    assertThat(world.first().settler.workDone() - work).isLessThan(50);
  }

  @Test
  void aRestartedNodeReadsEachEpochOnceHoweverLateBatchesCome() {
    var world = new World(SettlingCostTest::distinctKeys, ROOMY);
    world.run(300);
    world.first().restart();
    assertThatIllegalStateException().isThrownBy(() -> world.first().settler.checkpoint(10));
    world.first().learnRules();
    long reads = world.first().journal.reads();

    for (int from : new int[] {280, 250, 270, 200, 210, 200}) {
      assertThat(world.ask(FIRST, Need.COUNTS, from, from + 9, from * 10L).hasEnded()).isTrue();
    }
    assertThat(world.first().journal.reads() - reads).isEqualTo(50);
  }

  @Test
  void aLongBacklogIsReadTwiceAtMostHoweverManyBatchesAskAboutIt() {
    var world = new World(node -> distinctKeys(node, 1000), ROOMY);
    world.run(1000);
    world.first().restart();
    world.first().learnRules();
    long reads = world.first().journal.reads();

    for (int from = 0; from < 1000; from += 50) {
      assertThat(world.ask(FIRST, Need.COUNTS, from, 999, from * 10L).hasEnded()).isTrue();
    }
    assertThat(world.first().journal.reads() - reads).isLessThanOrEqualTo(2000);
  }

  @Test
  void aFullIndexKeepsToItsBytesAndAScanReadsOnlyWhatIsAsked() {
    var world = new World(SettlingCostTest::distinctKeys, 10_000);
    world.run(300);
    long reads = world.first().journal.reads();

    assertThat(world.ask(FIRST, Need.COUNTS, 10, 19, 123).hasEnded()).isTrue();
    assertThat(world.first().journal.reads() - reads).isEqualTo(10);
    assertThat(world.first().settler.indexBytes()).isBetween(5_000L, 10_000L);
  }

  @Test
  void aHotKeyIsAnsweredByOneCountForEachEpoch() {
    var world =
        new World(
            _ ->
                LongStream.range(0, 10)
                    .mapToObj(epoch -> epoch(epoch, LongStream.generate(() -> 7).limit(1000)))
                    .toList(),
            ROOMY);
    CheckedBatch batch = world.ask(FIRST, Need.COUNTS, 0, 9, 7);
    world.run(10);

    assertThat(batch.hasEnded()).isTrue();
    assertThat(world.cluster.rowsAnswered).isEqualTo(10);
  }

  @Test
  void emptyEpochsAndWaitingObligationsCostNothing() {
    var world =
        new World(
            _ ->
                LongStream.range(0, 10)
                    .mapToObj(
                        i ->
                            new Batch(
                                i * 1000,
                                0,
                                List.of(),
                                Batch.End.SEAL,
                                i * 1000 + 999,
                                false,
                                false))
                    .toList(),
            ROOMY);
    var _ = world.ask(FIRST, Need.ANY, 0, 20_000, LongStream.range(0, 500).toArray());
    long work = world.first().settler.workDone();
    world.run(10);

    assertThat(world.first().settler.workDone() - work).isEqualTo(10);
    assertThat(world.cluster.answersSent).isZero();
  }

  @Test
  void aHeavyFlowIsFedAndAThinOneIsForwarded() {
    var world = new World(SettlingCostTest::distinctKeys, ROOMY);
    world.flow(20, 100);
    long asked = world.cluster.rowsAsked;
    world.flow(40, 100);
    assertThat(world.cluster.openFeeds()).isEqualTo(MEMBERS);
    assertThat(world.cluster.rowsAsked).isEqualTo(asked);

    world.flow(60, 1);
    assertThat(world.cluster.openFeeds()).isZero();
  }

  @Test
  void aFlowThatIsThinnerThanItsFeedIsNeverFed() {
    var world = new World(SettlingCostTest::distinctKeys, ROOMY);
    world.run(10);
    world.flow(30, 3);
    long answered = world.cluster.rowsAnswered;
    world.flow(30, 3);

    assertThat(world.cluster.openFeeds()).isZero();
    assertThat(world.cluster.rowsAnswered - answered).isLessThanOrEqualTo(30 * 3);
  }

  @Test
  void whatManyOwnersAskOfANodeIsOneBatchAndALateNodeDelaysOnlyItsOwnRows() {
    var world = new World(SettlingCostTest::distinctKeys, ROOMY);
    world.run(5);
    world.silent = 3;
    List<CheckedBatch> batches = new ArrayList<>();
    for (int owner = 0; owner < 20; owner++) {
      var batch = new CheckedBatch(new Obligations(), world.journals, false);
      for (int node : new int[] {1, 3}) {
        batch.add(
            new int[] {node}, PLAN.queries().getFirst(), Need.NODES, -owner, Values.NONE, 4, 50);
      }
      world.router.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
      batches.add(batch);
    }
    world.run(4);

    assertThat(world.cluster.nodes.get(1).open).hasSize(1);
    assertThat(batches)
        .map(CheckedBatch::coverage)
        .containsOnly(new Coverage(8, List.of(new Coverage.Late(3, 4))));
  }

  @Test
  void aSilentMemberIsNamedAndIsThenNotWaitedFor() {
    var world = new World(SettlingCostTest::distinctKeys, ROOMY);
    CheckedBatch batch = world.ask(ALL, Need.NODES, 0, 50, 7);
    world.run(5);
    world.silent = 3;
    world.run(3);
    world.saveEpoch();
    world.pass(Rounds.GATHER_MS);

    assertThat(batch.coverage()).isEqualTo(new Coverage(8, List.of(new Coverage.Late(3, 4))));
  }

  private static List<Batch> distinctKeys(int node) {
    return distinctKeys(node, 300);
  }

  private static List<Batch> distinctKeys(int node, int epochs) {
    return LongStream.range(0, epochs)
        .mapToObj(
            epoch ->
                epoch(epoch, LongStream.range(0, 10).map(i -> node * 10_000L + epoch * 10 + i)))
        .toList();
  }

  private static Batch epoch(long epoch, LongStream keys) {
    return Batch.sealed(
        epoch, keys.mapToObj(key -> new Event(0, new long[] {key}, Event.NO_TEXTS)).toList());
  }

  private static final class World {
    final List<TraceJournal> journals;
    final TestCluster cluster;
    final Router router;
    int silent = -1;
    long nowMs;

    World(IntFunction<List<Batch>> traces, long indexBytes) {
      journals = IntStream.of(ALL).mapToObj(traces).map(TraceJournal::new).toList();
      cluster = new TestCluster(PLAN, journals, 0, indexBytes);
      router = new Router(cluster, 0, 1);
      router.addPlan(PLAN);
    }

    TestCluster.Node first() {
      return cluster.nodes.getFirst();
    }

    CheckedBatch ask(int[] nodes, Need need, long from, long to, long... keys) {
      var batch = new CheckedBatch(nodes, journals, false);
      for (long key : keys) {
        batch.add(PLAN.queries().getFirst(), need, key, Values.NONE, from, to);
      }
      if (nodes.length == 1) {
        var _ = cluster.ask(nodes[0], batch.obligations, batch);
      } else {
        router.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
      }
      pass(Rounds.GATHER_MS);
      return batch;
    }

    /** Asks the group about so many keys in each of so many epochs. */
    void flow(int epochs, int keys) {
      for (int left = epochs; left > 0; left--) {
        long epoch = first().journal.next();
        var _ =
            ask(
                ALL,
                Need.ANY,
                epoch,
                epoch + 1,
                LongStream.range(0, keys).map(key -> epoch * 10 + key).toArray());
        run(1);
      }
    }

    void run(int batches) {
      for (int left = batches; left > 0; left--) {
        saveEpoch();
        pass(100);
      }
    }

    void saveEpoch() {
      IntStream.of(ALL)
          .filter(node -> node != silent)
          .forEach(node -> journals.get(node).saveNext());
    }

    void pass(long ms) {
      var _ = cluster.settle(router, nowMs, nowMs + ms);
      nowMs += ms;
    }
  }
}

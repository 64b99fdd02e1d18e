package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.protocol.Lasting.Share;
import obligo.state.Changes;
import obligo.state.MemoryStateStore;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stored instances must take little heap, and delay no rule that does not need them. */
class StoreLimitsTest {
  private static final String CHEAP = "rule cheap on l: leg at a expect leg at here\n";

  @Test
  void instancesThatComeFasterThanTheyAgeDelayNoOtherRule() {
    String holds =
        LogHeapTest.copies(
            100,
            "hold",
            "on h: auth at a expect eventually[0,1h] capture(id == h.id, ref > #) at b");
    var run =
        new StoringCluster(CHEAP + holds) {
          @Override
          public long durableAgeEpochs() {
            return 100;
          }

          @Override
          public Budget budgetOf(Address seat) {
            return seat.participant() == A ? Budget.forHeap(8 << 20) : Budget.DEFAULT;
          }
        };

    assertThatTheCheapRuleIsOnTime(run, 50);
  }

  @Test
  void norDoManyDeadlinesInOneEpoch() {
    var run =
        new StoringCluster(
            CHEAP + "rule hold on h: auth at a expect eventually[0,100] capture(id == h.id) at b") {
          @Override
          public long nanosPerFailure() {
            return 100_000;
          }
        };
    run.seal(A, events(AUTH, 0, 30_000));
    run.idle(90);
    assertThatTheCheapRuleIsOnTime(run, 0);
  }

  @Test
  void norDoesAStoreWhoseReadsTakeAMillisecond() {
    var run =
        new StoringCluster(
            CHEAP + "rule hold on h: auth at a expect always[0,1h] not capture(id == h.id) at b") {
          private long readUntilMs;
          private long waitedMs;

          @Override
          public StateStore storeOf(
              int node, MemoryStateStore inTheHeap, Consumer<Runnable> later) {
            StateStore store = inTheHeap.open(later);
            return node == A ? new Watched(store, this::waitForTheDisk, () -> waitedMs) : store;
          }

          private void waitForTheDisk() {
            if (epoch > 100) {
              waitedMs++;
              readUntilMs = Math.max(readUntilMs, time.nowMs()) + 1;
              cluster.leader(A).orElseThrow().pause(readUntilMs - time.nowMs());
            }
          }
        };
    run.seal(A, events(AUTH, 0, 3_000));
    run.idle(99);
    run.seal(B, events(CAPTURE, 0, 3_000));

    assertThatTheCheapRuleIsOnTime(run, 0);
  }

  private record Watched(StateStore store, Runnable beforeRead, LongSupplier waitedMs)
      implements StateStore {
    @Override
    public long nanosWaited() {
      return 1_000_000 * waitedMs.getAsLong();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      beforeRead.run();
      return store.get(table, key);
    }

    @Override
    public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
      beforeRead.run();
      return store.scan(table, from, end, limit);
    }

    @Override
    public boolean mayHave(long digest) {
      return store.mayHave(digest);
    }

    @Override
    public void commit(Changes changes, Runnable whenSaved) {
      store.commit(changes, whenSaved);
    }
  }

  @Test
  @KnownBug(value = "no bound", fails = "verdicts. expected: 100")
  void aMemberDecidesAStoredInstanceThoughTwoOthersAreAway() {
    int[] all = IntStream.rangeClosed(0, 10).toArray();
    var cluster =
        new SmallCluster(
            IntStream.of(all).mapToObj(node -> "n" + node).toList(),
            "rule r on r: req at n0 expect eventually[0,1d] ack(k == r.k) at others",
            Budget.DEFAULT);
    cluster.seal(0, SmallCluster.events(SmallCluster.REQ, 100, i -> i << 32));
    cluster.idle(1_000, all);

    List<Integer> others = IntStream.rangeClosed(1, 10).boxed().toList();
    List<Integer> keepers =
        IntStream.range(0, Share.COPIES)
            .mapToObj(copy -> new Share(others, 0, 1, copy).keeper())
            .toList();
    keepers.forEach(node -> cluster.virtual.leader(node).orElseThrow().stop());
    cluster.seal(
        keepers.getFirst() % 10 + 1, SmallCluster.events(SmallCluster.ACK, 100, i -> i << 32));
    cluster.idle(300, all);

    assertThat(cluster.verdicts()).as("verdicts").isEqualTo(100);
  }

  @Test
  @KnownBug(value = "no bound", fails = "the first epoch kept")
  void anInstanceWithAStepThatFormatLevel3LeftOutLetsTheJournalsBeTrimmed() {
    var run =
        new StoringCluster(
            """
            rule plain on l: leg at a expect eventually[0,1h] capture(id == l.id) at b
            rule stepped on h: auth at a expect some[0,1h] c: capture(id == h.id) at b
              then leg(id == c.ref) at c
            """);
    run.seal(A, events(LEG, 0, 1));
    run.idle(50);
    run.stop(A);
    takeOnlyPlainRulesBefore((byte) 100, run.cluster.stores().of(A).open(Runnable::run));
    run.restart(A);

    run.seal(A, events(AUTH, 0, 1));
    run.idle(1_000);

    assertThat(run.cluster.journal(B).first()).as("the first epoch kept").isGreaterThan(100);
  }

  /** Writes the row that says which epochs a store had copied by the end of format level 3. */
  private static void takeOnlyPlainRulesBefore(byte epoch, StateStore store) {
    Row intake = store.scan(Table.PROGRESS, new byte[] {'b'}, new byte[] {'c'}, 1).getFirst();
    var changes = new Changes();
    changes.set(Table.PROGRESS, intake.key(), new byte[] {0, 0, epoch, 1});
    store.commit(changes, () -> {});
  }

  private static void assertThatTheCheapRuleIsOnTime(StoringCluster run, long holdsAnEpoch) {
    for (int epoch = 0; epoch < 50; epoch++) {
      var all = new ArrayList<>(events(AUTH, holdsAnEpoch * epoch, holdsAnEpoch * (epoch + 1)));
      all.addAll(events(LEG, 0, 1));
      run.seal(A, all);
      assertThat(Collections.frequency(run.verdicts, Verdict.MET))
          .as("verdicts of the cheap rule")
          .isGreaterThanOrEqualTo(epoch - 3);
    }
  }
}

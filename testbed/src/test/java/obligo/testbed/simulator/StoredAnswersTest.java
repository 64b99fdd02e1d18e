package obligo.testbed.simulator;

import static java.util.Objects.requireNonNull;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Capacity;
import obligo.engine.CannotResume;
import obligo.engine.MonitorStatus;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.MemoryStateStore;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a state store answers, and what it fails to. */
class StoredAnswersTest {
  @Test
  void anOwnerThatIsBehindOnAnswersBlamesNoOtherNode() {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect count[0,300](capture(id == 0) at b) < 999") {
          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == A ? Capacity.ONE_CORE.withCores(0.05) : Capacity.UNLIMITED;
          }
        };
    run.seal(A, events(AUTH, 0, 20_000));
    run.idle(270);
    List<MonitorStatus> seen = new ArrayList<>();
    for (int epoch = 0; epoch < 90; epoch++) {
      run.seal(B, events(CAPTURE, 0, 1));
      seen.add(run.cluster.leader(A).orElseThrow().monitor().status());
    }

    assertThat(seen).flatMap(MonitorStatus::waits).isEmpty();
    assertThat(seen).anyMatch(status -> status.costly().containsKey("r"));
  }

  @Test
  @KnownBug(value = "status-counts", fails = "expected: 10000L")
  void allThatWaitForASilentNodeAreCounted() {
    assertThat(waitOfTenThousand().instances().get("r")).isEqualTo(10_000L);
  }

  @Test
  void aCountThatLeavesSomeOutIsCalledALowerBound() {
    MonitorStatus.Wait wait = waitOfTenThousand();
    assertThat(wait.instances().get("r")).isBetween(1_000L, 10_000L);
    assertThat(wait.isAtLeast()).isTrue();
  }

  private static MonitorStatus.Wait waitOfTenThousand() {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect eventually[0,50] capture(id == h.id) at b");
    LongStream.range(0, 10).forEach(i -> run.seal(A, events(AUTH, 1_000 * i, 1_000 * (i + 1))));
    run.idle(30);
    for (long epoch = run.epoch; epoch < 100; epoch++) {
      run.cluster.save(A, Batch.sealed(epoch, List.of()));
      run.cluster.runFor(100);
    }

    MonitorStatus status = run.cluster.leader(A).orElseThrow().monitor().status();
    assertThat(status.waits()).map(MonitorStatus.Wait::node).containsExactly(B);
    return status.waits().getFirst();
  }

  @ParameterizedTest(name = "{0} instances, {1} epochs")
  @CsvSource({"600, 500", "20000, 2"})
  void aBusyKeysPastIsAnsweredInPieces(int instances, int epochs) {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect count[-9000,0](capture(id == h.id, ref != h.ref) at b) == "
                + epochs) {
          long workBeforeTheFirstPiece;

          @Override
          public Capacity capacityOf(Address seat) {
            return Capacity.ONE_CORE;
          }

          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            if (from.participant() == B
                && epoch > epochs + 20
                && packet.length > 200
                && workBeforeTheFirstPiece == 0) {
              workBeforeTheFirstPiece = workOfTheSettler(this);
            }
            super.carry(from, to, packet, arriveAfterMs);
          }
        };
    IntStream.range(0, epochs).forEach(_ -> run.seal(B, events(CAPTURE, 0, 1)));
    run.idle(20);
    run.seal(
        A,
        LongStream.rangeClosed(1, instances)
            .mapToObj(ref -> new Event(AUTH, new long[] {0, ref}, Event.NO_TEXTS))
            .toList());
    run.idle(300);

    assertThat(run.verdicts).hasSize(instances).containsOnly(Verdict.MET);
    assertThat(run.workBeforeTheFirstPiece).isBetween(1L, 200_000L);
  }

  /** Its ledger's backlog has the settler file the captures, and then finds them too busy. */
  @Test
  void aBusyEpochOfABacklogIsSummedOnce() {
    var run =
        new StoringCluster(
            """
            rule long on h: leg at a expect sum[0,9000](ref of capture(id == h.id) at b) <= 5
            rule r on h: auth at a expect sum[0,1](ref of capture(id == h.id) at b)
              + sum[0,1](id of capture(id == h.id) at b) == 200 * h.id
            """);
    int end = 1_300;
    for (int epoch = 0; epoch < end; epoch++) {
      List<Event> captures =
          epoch == 199
              ? Collections.nCopies(100, events(CAPTURE, 1, 901)).stream()
                  .flatMap(List::stream)
                  .toList()
              : events(CAPTURE, -9, 0);
      run.cluster.save(B, Batch.sealed(epoch, captures));
      run.cluster.save(C, Batch.sealed(epoch, List.of()));
    }
    run.cluster.runFor(1_000);
    for (int epoch = 0; epoch < end; epoch++) {
      List<Event> holds = epoch == 199 ? events(AUTH, 1, 901) : events(LEG, 0, epoch < 150 ? 1 : 0);
      run.cluster.save(A, Batch.sealed(epoch, holds));
      run.cluster.runFor(100);
    }

    assertThat(run.verdicts).hasSize(900).containsOnly(Verdict.MET);
  }

  @Test
  void aGapIsToldToTheRowsOfAStateOverManySteps() {
    var run =
        new StoringCluster(
            """
            state frozen(id) from leg to capture
            rule r on h: auth at a expect always[0,9000] not frozen(id == h.id) at b
            """) {
          @Override
          public Capacity capacityOf(Address seat) {
            return Capacity.ONE_CORE;
          }
        };
    int rows = 20_000;
    run.seal(A, events(AUTH, 0, rows));
    run.idle(80);
    long before = workOfTheSettler(run);
    run.cluster.save(B, new Batch(run.epoch, 0, List.of(), Batch.End.GAP, run.epoch, false, false));
    run.cluster.runFor(5);

    assertThat(workOfTheSettler(run) - before).isLessThan(rows);
  }

  /** With a group of 2 at most, keepers answer for the three nodes. */
  @ParameterizedTest(name = "groups of {0} answer for themselves")
  @ValueSource(ints = {2, 3})
  void anOwnerThatIsCutOffInTheMiddleOfAGapHoldsUpNoOther(int few) {
    var run =
        new StoringCluster(
            """
            state frozen(id) from leg to capture
            rule r on h: auth at all
              expect (not frozen(id == h.id) at all) until[0,9000] capture(id == h.id) at b
            """) {
          boolean isCutOff;

          @Override
          public int fewNodes() {
            return few;
          }

          @Override
          public int weightOfAPiece() {
            return 64;
          }

          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            if (!isCutOff || to.participant() != A) {
              super.carry(from, to, packet, arriveAfterMs);
            }
          }
        };
    int rows = 40_000;
    run.seal(A, events(AUTH, 0, rows));
    run.seal(C, events(AUTH, -1, 0));
    run.idle(100);
    run.isCutOff = true;
    run.end(B, new Batch(run.epoch, 0, List.of(), Batch.End.GAP, run.epoch, false, false));
    run.seal(C, events(LEG, -1, 0));
    run.seal(B, events(CAPTURE, -1, 3));
    run.idle(4);

    assertThat(run.verdicts).hasSize(1);

    run.isCutOff = false;
    run.idle(300);
    assertThat(run.verdicts).hasSize(1 + rows).containsOnly(Verdict.UNDECIDED);
  }

  @Test
  void aStoredSumKeepsATotalOfItsBusyPast() {
    int epochs = 1_000;
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect sum[-9000,150](ref of capture(id == 1) at b) == "
                + epochs) {

          @Override
          public Capacity capacityOf(Address seat) {
            return Capacity.ONE_CORE;
          }
        };
    IntStream.range(0, epochs).forEach(_ -> run.seal(B, events(CAPTURE, 1, 2)));
    run.seal(A, events(AUTH, 0, 1_000));
    run.idle(100);
    StateStore store = run.cluster.stores().of(A).copy().open(_ -> {});

    assertThat(store.scan(Table.INSTANCES, Keys.first(), Keys.end(), 1_000))
        .hasSize(1_000)
        .allMatch(row -> row.value().length < 300);
    run.idle(200);
    assertThat(run.verdicts).hasSize(1_000).containsOnly(Verdict.MET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"count[0,400](", "sum[0,400](ref of "})
  void aBusyKeyDoesNotPutAllItsRowsIntoEachCommit(String total) {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect " + total + "capture(id == 1) at b) == 300") {
          long committed;

          @Override
          public StateStore storeOf(int node, MemoryStateStore disk, Consumer<Runnable> later) {
            return new CountingStore(disk.open(later), bytes -> committed += bytes);
          }
        };
    int rows = 1_000;
    run.seal(A, events(AUTH, 0, rows));
    run.idle(50);
    run.committed = 0;
    for (int epoch = 0; epoch < 300; epoch++) {
      run.seal(B, events(CAPTURE, 1, 2));
      if (epoch % 140 == 139) {
        run.restart(A);
      }
    }

    assertThat(run.committed).isLessThan(12L * rows * 300);
    run.idle(60);
    assertThat(run.verdicts).hasSize(rows).containsOnly(Verdict.MET);
  }

  /** An earlier release chose other keys, so its store asks what no plan of this one does. */
  @Test
  void obligationsUnderAnUnknownQuestionAreAskedAgain() {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect eventually[0,900] capture(id == h.id) at b");
    run.seal(A, events(AUTH, 0, 5));
    run.idle(50);
    MemoryStateStore earlier = run.cluster.stores().of(B).copy();
    StateStore store = earlier.open(Runnable::run);
    byte[] firstQuestion = {'q', 0};
    byte[] name = requireNonNull(store.get(Table.PROGRESS, firstQuestion)).clone();
    name[0] ^= 1;
    var changes = new Changes();
    changes.set(Table.PROGRESS, firstQuestion, name);
    store.commit(changes, () -> {});
    run.stop(B);
    run.seal(B, events(CAPTURE, 0, 2));
    run.restartWith(B, earlier);
    run.idle(50);
    run.restart(B);
    run.seal(B, events(CAPTURE, 2, 5));
    run.idle(50);

    assertThat(run.verdicts).hasSize(5).containsOnly(Verdict.MET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void instancesThatAStoreHasDroppedAndAnOlderLogHasOpenHaltTheirNodeUntilTheyAreAbandoned(
      boolean isOfAnEarlierRelease) {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect eventually[0,100] capture(id == h.id) at b");
    run.seal(A, events(AUTH, 0, 5));
    run.idle(50);
    byte[] olderLog = run.cluster.partitionOf(HUB).copy();
    run.cluster.save(B, Batch.sealed(run.epoch, events(CAPTURE, 0, 5)));
    while (run.cluster.stores().of(A).rows(Table.INSTANCES) > 0) {
      run.cluster.runFor(1);
    }

    IntStream.rangeClosed(A, HUB).forEach(run::stop);
    if (isOfAnEarlierRelease) {
      dropTheCountOfOpenInstances(run.cluster.stores().of(A).open(Runnable::run));
    }
    run.cluster.partitionOf(HUB).restore(olderLog);
    run.verdicts.clear();
    IntStream.rangeClosed(A, HUB).forEach(run::restart);

    assertThatThrownBy(() -> run.cluster.runFor(60_000))
        .rootCause()
        .isInstanceOf(CannotResume.class)
        .hasMessageEndingWith("undecided: r");
    run.stop(A);
    run.change("rule other on l: leg at a expect not auth(id == l.id) at a", "r");
    run.cluster.runFor(60_000);
    run.restart(A);
    run.cluster.runFor(60_000);
    assertThat(run.verdicts).hasSize(5).containsOnly(Verdict.UNDECIDED);
  }

  private static void dropTheCountOfOpenInstances(StateStore store) {
    byte[] kind = {'v'};
    var changes = new Changes();
    changes.set(
        Table.PROGRESS,
        store.scan(Table.PROGRESS, kind, Keys.endOf(kind), 1).getFirst().key(),
        null);
    store.commit(changes, () -> {});
  }

  private static long workOfTheSettler(StoringCluster run) {
    return run.cluster.leader(B).orElseThrow().monitor().workDone();
  }
}

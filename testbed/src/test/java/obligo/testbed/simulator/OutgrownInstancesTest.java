package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.engine.catchup.CatchUpLimits;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored instance that would outgrow the heap waits, and loses nothing meanwhile. */
class OutgrownInstancesTest {
  private static final int EPOCHS = 60;
  private static final int AN_EPOCH = 100;
  private static final int ALL = EPOCHS * AN_EPOCH;
  private static final String OTHER =
      "\nrule other on l: leg at a expect eventually[0,1d] auth(id == l.id) at b";

  /** For about 2,000 values, or 450 steps. Each new monitor reads it. */
  private long room = 500_000;

  /** Each of them would get another verdict if a match that waits were taken for none. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "distinct[0,200](ref of capture at b) < 6000 | BROKEN",
        "distinct[0,200](ref of capture at b) == 6000 | MET",
        "every[0,200] c: capture at b then always not leg(id == c.ref) at c | BROKEN",
        "some[0,200] c: capture at b then some[0,0] d: capture(id == c.ref) at b"
            + " then eventually[0,1d] leg(id == d.ref) at c | MET",
        "some[0,200] c: capture(id == 0) at b"
            + " then distinct[0,200](ref of capture(id >= c.ref) at b) == 6000 | MET"
      })
  void itWaitsAndIsNamedUntilItHasALargerHeap(String formula, Verdict right) {
    var run = started(formula);
    sealCaptures(run);
    run.seal(C, events(LEG, ALL - 1, ALL));
    run.idle(50);
    assertThat(largestRow(run)).as("the largest row").isLessThan(40_000);
    assertThat(run.cluster.stores().of(A).rows(Table.INSTANCES)).as("steps").isLessThan(600);

    run.restart(A);
    run.seal(A, events(LEG, 7, 8));
    run.idle(60);
    run.seal(B, events(AUTH, 7, 8));
    run.idle(5);
    assertThat(run.named).contains("other 0 MET");

    run.idle(300);
    assertThat(run.named).containsExactly("other 0 MET");
    assertThat(costly(run)).containsOnlyKeys("r");

    room = 100_000_000;
    run.restart(A);
    run.idle(100);
    assertThat(run.named).containsExactly("other 0 MET", "r 0 " + right);
    assertThat(costly(run)).isEmpty();
    assertThat(spilled(run)).isEmpty();
  }

  @Test
  void abandoningItsRuleEndsTheWait() {
    var run = started("distinct[0,1d](ref of capture at b) < 1000000");
    sealCaptures(run);
    run.idle(20);
    assertThat(costly(run)).containsOnlyKeys("r");

    run.change(OTHER, "r");
    run.idle(100);
    assertThat(run.verdicts).containsExactly(Verdict.UNDECIDED);
    assertThat(costly(run)).isEmpty();
    assertThat(spilled(run)).isEmpty();
  }

  /** Such an instance is never stored. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatOnlyLooksBackWaitsToo(boolean isAbandoned) {
    var run = clusterWith("distinct[-1d,0](ref of capture at b) == 60000");
    for (; run.epoch < EPOCHS; run.epoch++) {
      run.cluster.save(
          A, Batch.sealed(run.epoch, events(AUTH, 0, run.epoch == EPOCHS - 1 ? 1 : 0)));
      run.cluster.save(C, Batch.sealed(run.epoch, List.of()));
    }
    for (long epoch = 0; epoch < EPOCHS; epoch++) {
      run.cluster.save(B, Batch.sealed(epoch, events(CAPTURE, 1_000 * epoch, 1_000 * (epoch + 1))));
      run.cluster.runFor(20);
    }
    run.idle(100);
    run.seal(A, events(LEG, 7, 8));
    run.seal(B, events(AUTH, 7, 8));
    run.idle(5);
    assertThat(run.named).containsExactly("other 0 MET");
    assertThat(costly(run)).containsOnlyKeys("r");

    if (isAbandoned) {
      run.change(OTHER, "r");
    } else {
      room = 100_000_000;
      run.restart(A);
    }
    run.idle(100);
    assertThat(run.verdicts).endsWith(isAbandoned ? Verdict.UNDECIDED : Verdict.MET).hasSize(2);
    assertThat(costly(run)).isEmpty();
  }

  /** Nearly as many different values as fit come again and again. */
  @Test
  void valuesThatRepeatNeedNoRoom() {
    var run = started("distinct[0,200](ref of capture at b) == 1700");
    for (long epoch = 0; epoch < 2 * EPOCHS; epoch++) {
      run.seal(B, events(CAPTURE, epoch % 17 * AN_EPOCH, (epoch % 17 + 1) * AN_EPOCH));
    }
    run.idle(30);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }

  /** One epoch's matches are never divided, and these would not fit if each had its own step. */
  @Test
  void matchesThatShareAStepNeedRoomForOnlyThat() {
    var run =
        started("every[0,200] c: capture at b then (c.ref >= 0 and not leg(id == c.id) at c)");
    run.seal(
        B,
        LongStream.range(0, 1_000)
            .mapToObj(ref -> new Event(CAPTURE, new long[] {7, ref}, Event.NO_TEXTS))
            .toList());
    run.idle(200);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }

  /** The comparison after {@code then} keeps these from being {@code WaitingMatches}. */
  @ParameterizedTest
  @ValueSource(
      strings = {"eventually[0,3] leg(id == c.ref) at c", "count[0,3](leg(id == c.ref) at c) == 1"})
  void itGoesOnByItselfOnceItsStepsCanEnd(String step) {
    var run = started("every[0,200] c: capture at b then (c.ref >= 0 and " + step + ")");
    run.stop(C);
    for (long first = 0; first < ALL; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
      run.seal(C, events(LEG, first, first + AN_EPOCH));
    }
    run.idle(20);
    assertThat(run.cluster.stores().of(A).rows(Table.INSTANCES)).as("steps").isLessThan(600);

    run.restart(C);
    run.idle(300);
    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }

  @Test
  @KnownBug(value = "H89-pairs", fails = "steps")
  void stepsThatPairsOfMatchesCallForKeepToTheRoomToo() {
    var run =
        started(
            "every[0,200] c: capture at b then every[0,0] d: capture at b"
                + " then always not leg(id == c.ref, ref == d.ref) at c");
    run.seal(B, events(CAPTURE, 0, 50));
    run.idle(20);

    assertThat(run.cluster.stores().of(A).rows(Table.INSTANCES)).as("steps").isLessThan(600);
  }

  @Test
  void whatWaitsIsWrittenAsItWas() {
    room = 1;
    var run = started("distinct[0,1d](ref of capture at b) < 1000000");
    run.seal(B, events(CAPTURE, 0, 3));
    run.idle(20);

    HexFormat hex = HexFormat.of();
    List<String> rows =
        spilled(run)
            .map(row -> hex.formatHex(row.key()) + " " + hex.formatHex(row.value()))
            .toList();
    assertThat(rows).hasSize(1);
    Golden.of(Format.STATE_STORE.id()).pin("spilled-rows", rows.getFirst() + "\n");
  }

  private StoringCluster started(String formula) {
    var run = clusterWith(formula);
    run.seal(A, events(AUTH, 0, 1));
    run.idle(60);
    return run;
  }

  private StoringCluster clusterWith(String formula) {
    return new StoringCluster("rule r on h: auth at a expect " + formula + OTHER) {
      @Override
      public CatchUpLimits catchUpLimits() {
        CatchUpLimits usual = CatchUpLimits.USUAL;
        return usual.withRooms(() -> Math.max(room, 4 << 20), usual.ofSettler(), room);
      }
    };
  }

  private static void sealCaptures(StoringCluster run) {
    for (long first = 0; first < ALL; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
    }
  }

  private static Map<String, Long> costly(StoringCluster run) {
    return run.cluster.leader(A).orElseThrow().monitor().status().costly();
  }

  private static int largestRow(StoringCluster run) {
    return rowsOf(run, Table.INSTANCES).mapToInt(row -> row.value().length).max().orElseThrow();
  }

  private static Stream<Row> spilled(StoringCluster run) {
    return rowsOf(run, Table.PROGRESS).filter(row -> row.key()[0] == 'S');
  }

  private static Stream<Row> rowsOf(StoringCluster run, Table table) {
    var store = run.cluster.stores().of(A).copy().open(_ -> {});
    return store.scan(table, Keys.first(), Keys.end(), Integer.MAX_VALUE).stream();
  }
}

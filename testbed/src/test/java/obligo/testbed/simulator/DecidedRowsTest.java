package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.protocol.Lasting.Share;
import obligo.state.MemoryStateStore;
import obligo.state.Table;
import org.junit.jupiter.api.Test;

/** A row that outlives its instance is visited by each later event with its key. */
class DecidedRowsTest {
  private static final int INSTANCES = 1_000;

  /** So many of a key may stay, since a release costs bytes. */
  private static final int FEW = 8;

  @Test
  void allRowsGoThatOneEventHasSatisfiedThoughTheHeapHoldsFewOfTheirKeys() {
    assertThat(rowsLeftBy("eventually[0,1h] capture(id == h.id) at b", 1)).isZero();
  }

  @Test
  void soDoAllButAFewOfACountThatHasBeenReached() {
    assertThat(rowsLeftBy("count[0,1h](capture(id == h.id) at b) >= 2", 2))
        .isLessThanOrEqualTo(FEW);
  }

  @Test
  void andOfAState() {
    assertThat(rowsLeftBy("always[0,1h] not taken(id == h.id) at b", 1)).isLessThanOrEqualTo(FEW);
  }

  @Test
  void andAtTheKeepersOfALargeGroup() {
    int[] all = IntStream.rangeClosed(0, 10).toArray();
    var cluster =
        new SmallCluster(
            IntStream.of(all).mapToObj(node -> "n" + node).toList(),
            "rule r on r: req at n0 expect eventually[0,1d] ack(k == r.k) at others",
            Budget.DEFAULT);
    LongSupplier rows =
        () -> IntStream.of(all).mapToLong(node -> rowsIn(cluster.virtual.stores().of(node))).sum();
    cluster.seal(0, SmallCluster.events(SmallCluster.REQ, INSTANCES, _ -> 1L << 32));
    cluster.idle(400, all);
    assertThat(rows.getAsLong()).isEqualTo(Share.COPIES * INSTANCES);
    cluster.seal(1, SmallCluster.events(SmallCluster.ACK, 1, _ -> 1L << 32));
    cluster.idle(200, all);

    assertThat(cluster.verdicts()).isEqualTo(INSTANCES);
    assertThat(rows.getAsLong()).isLessThanOrEqualTo(Share.COPIES * FEW);
  }

  @Test
  @KnownBug(value = "H311-rest", fails = "rows of decided steps")
  void andThoseOfSteps() {
    String formula = "some[0,0] l: leg at a then count[0,1h](capture(id == l.ref) at b) >= 2";
    assertThat(rowsLeftBy(formula, 2)).as("rows of decided steps").isLessThanOrEqualTo(FEW);
  }

  private static long rowsIn(MemoryStateStore store) {
    return (long) store.rows(Table.OBLIGATIONS) + store.rows(Table.STATE_OBLIGATIONS);
  }

  private static long rowsLeftBy(String formula, int captures) {
    var run =
        new StoringCluster(
            "state taken(id) from capture to leg\nrule hold on h: auth at a expect " + formula) {
          @Override
          public int weightOfAPiece() {
            return 8;
          }
        };
    var triggers = new ArrayList<>(Collections.nCopies(INSTANCES, events(AUTH, 1, 2).getFirst()));
    triggers.addAll(events(StoringCluster.LEG, 1, 2));
    run.seal(A, triggers);
    run.idle(200);
    assertThat(rowsIn(run.cluster.stores().of(B))).isEqualTo(INSTANCES);

    run.seal(B, Collections.nCopies(captures, events(CAPTURE, 1, 2).getFirst()));
    run.idle(200);

    assertThat(run.verdicts)
        .hasSize(INSTANCES)
        .containsOnly(formula.startsWith("always") ? Verdict.BROKEN : Verdict.MET);
    return rowsIn(run.cluster.stores().of(B));
  }
}

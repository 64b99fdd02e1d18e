package obligo.testbed.simulator;

import static obligo.testbed.simulator.RestorableCluster.BANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.simulator.RestorableCluster.Copy;
import org.junit.jupiter.api.Test;

/** A partition is lost with its bookmark, and a sale from before its cut is then saved as late. */
class StragglerAfterALossTest {
  private static final long OWN_EPOCH = 50;

  private final RestorableCluster cluster =
      new RestorableCluster(
          "rule paid on s: sale at tills expect eventually[0,2] paid(id == s.id) at bank");

  @Test
  @KnownBug(value = "no-bookmark", fails = "logged again")
  void oneThatWasJudgedGetsNoSecondVerdict() {
    assertThat(verdictsOfALateSale(OWN_EPOCH)).as("logged again").isEmpty();
  }

  @Test
  void oneThatWasNeverReadAndNeverPaidIsBroken() {
    assertThat(verdictsOfALateSale(-7)).containsExactly(Verdict.BROKEN);
  }

  private List<Verdict> verdictsOfALateSale(long id) {
    cluster.trade(20);
    Copy copy = cluster.copy(0);
    cluster.trade(100);
    assertThat(cluster.verdicts("paid", 0, OWN_EPOCH, OWN_EPOCH + 1)).hasSize(1);
    cluster.restore(copy);
    cluster.rest();
    cluster.restartHub(0);
    cluster.rest();
    cluster.virtual.control().acceptLoss(cluster.epoch());
    cluster.rest();
    cluster.restartHub(0);
    cluster.rest();
    cluster.trade(200);

    long now = cluster.epoch();
    assertThat(cluster.verdicts("paid", 0, now - 10, now - 9)).hasSize(1);
    var sale = new Event(0, new long[] {id}, Event.NO_TEXTS);
    var delay = new Batch.Delay(now - OWN_EPOCH, now - OWN_EPOCH, true);
    var marks = new Batch.Marks(List.of(delay), 0, false);
    cluster.virtual.save(
        0, new Batch(now, 0, List.of(sale), Batch.End.SEAL, now + 10, false, false, marks));
    for (int node = 1; node <= BANK; node++) {
      cluster.virtual.save(
          node, new Batch(now, 0, List.of(), Batch.End.SEAL, now + 10, false, false));
    }
    cluster.rest();
    return cluster.verdicts("paid", 0, now, now + 1);
  }
}

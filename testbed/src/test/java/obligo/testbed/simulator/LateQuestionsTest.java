package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.engine.Tuning;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node asks a group about its distant past, through a hub with little room and short steps. */
class LateQuestionsTest {
  private static final int ASKER = 0;
  private static final int HUB = 4;
  private static final int KEY = 7;

  @ParameterizedTest
  @ValueSource(ints = {Tuning.WHOLE_KEYS, 20})
  void aMatchLongAfterTheSearchIsOnTime(int bits) {
    SmallCluster cluster = start("eventually[0,2000] ack(k == r.k) at others", bits);
    pass(cluster, 350, 0, 1, 2, 3);
    cluster.seal(ASKER, events(REQ, 1, _ -> KEY));
    pass(cluster, 250, 0, 1, 2, 3);
    long read = cluster.virtual.journal(1).epochsRead();

    pass(cluster, 1, KEY, 1);
    pass(cluster, 4, 0, 1, 2, 3);

    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
    assertThat(cluster.virtual.journal(1).epochsRead() - read).as("epochs read").isLessThan(30);
  }

  /** More come than the hub has room to pass on at once. */
  @Test
  void aMemberThatIsAwayDoesNotKeepBackWhatTheOthersSay() {
    SmallCluster cluster = start("eventually[0,5] ack(k == r.k) at others", Tuning.WHOLE_KEYS);
    cluster.seal(1, events(ACK, 500, i -> 2 * i + 1));
    pass(cluster, 10, 0, 1, 2, 3);
    cluster.virtual.leader(3).orElseThrow().stop();
    pass(cluster, 100, 0, 1, 2);

    cluster.seal(ASKER, events(REQ, 1_000, i -> i + 1));
    pass(cluster, 150, 0, 1, 2);
    assertThat(cluster.verdictsOf("r")).hasSize(500).containsOnly(Verdict.MET);

    cluster.failOver(3, Budget.DEFAULT);
    pass(cluster, 50, 0, 1, 2, 3);
    assertThat(cluster.verdictsOf("r"))
        .hasSize(1_000)
        .filteredOn(Verdict.BROKEN::equals)
        .hasSize(500);
  }

  @Test
  void aSearchEndsThoughTheMembersAreSlowInTurn() {
    SmallCluster cluster =
        start("count[0,500](ack(k == r.k) at others) == 1503", Tuning.WHOLE_KEYS);
    pass(cluster, 650, KEY, 1, 2, 3);

    cluster.virtual.leader(2).orElseThrow().pause(5_500);
    cluster.seal(ASKER, events(REQ, 1, _ -> KEY));
    for (int spell = 0; spell < 20; spell++) {
      pass(cluster, 30, KEY, 1, 2, 3);
      cluster.virtual.leader(3 - spell % 2).orElseThrow().pause(5_500);
    }

    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
  }

  private static SmallCluster start(String formula, int bits) {
    var cluster =
        new SmallCluster(
            List.of("a", "b", "c", "d"),
            "rule r on r: req at a expect " + formula,
            Budget.DEFAULT,
            5,
            new Tuning(100, bits, 300));
    cluster.failOver(HUB, new Budget(1_000_000, 100));
    return cluster;
  }

  /** In each epoch, each of these members has one event with the key. */
  private static void pass(SmallCluster cluster, int epochs, int key, int... members) {
    for (int left = epochs; left > 0; left--) {
      for (int member : members) {
        cluster.seal(member, events(ACK, 1, _ -> key));
      }
      cluster.tick();
    }
  }
}

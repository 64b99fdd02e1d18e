package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.testbed.simulator.RestorableCluster.BANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.model.VerdictSink;
import org.junit.jupiter.api.Test;

/** A rule that reads further back than the journals reach waits for them by itself. */
class RuleStartsTest {
  private static final String PAID =
      "rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at all\n";

  /** It reads the same index as the rule above. */
  private static final String FIRST_TIME =
      "rule first on s: sale at tills expect not once[1,%d] paid(id == s.id) at all\n";

  private static final int NINETY_DAYS = 77_760_000;

  @Test
  void aLookBackOfNinetyDaysPutsOffNoOtherChangeAndMakesNoVerdictLate() {
    var cluster = trimmed();
    assertStartsSoon(cluster, PAID.formatted(2) + FIRST_TIME.formatted(NINETY_DAYS));
    long start = assertStartsSoon(cluster, PAID.formatted(1) + FIRST_TIME.formatted(NINETY_DAYS));

    for (int restarts = 0; restarts < 2; restarts++) {
      cluster.trade(700);
      long due = cluster.epoch() - 6;
      assertThat(cluster.verdicts("paid", 1, start, due))
          .hasSize((int) (due - start))
          .containsOnly(BROKEN);
      cluster.restartAll();
    }
    assertThat(cluster.verdicts("first", 1, 0, cluster.epoch())).isEmpty();

    assertStartsSoon(cluster, PAID.formatted(2));
    cluster.trade(1_500);
    assertThat(cluster.virtual.journal(BANK).first()).isGreaterThan(start + 1_400);
  }

  @Test
  void itStartsAsSoonAsAllThatItReadsIsKeptWhateverElseChanges() {
    var cluster = trimmed();
    String late =
        FIRST_TIME.formatted(900)
            + "rule every on s: sale at tills expect count[-899,0](paid at bank) == 900\n"
            + "rule steady on epoch expect historically[0,700] paid at bank\n";
    long notice = assertStartsSoon(cluster, PAID.formatted(2) + late);
    cluster.trade(400);
    assertStartsSoon(cluster, late + PAID.formatted(3));
    cluster.trade(200);
    List.of(0, 1).forEach(till -> cluster.virtual.partitionOf(till).reload());
    cluster.restartAll();
    cluster.trade(500);
    cluster.rest();

    assertMetFrom(cluster, "first", 1, notice + 900);
    assertMetFrom(cluster, "every", 0, notice + 899);
    assertMetFrom(cluster, "steady", VerdictSink.NONE, notice + 700);
  }

  @Test
  void oneThatWaitsOnlyALittleStartsWithItsVersion() {
    var cluster = trimmed();
    long start = cluster.change(PAID.formatted(2) + FIRST_TIME.formatted(600));
    cluster.trade(700);
    cluster.rest();

    assertMetFrom(cluster, "first", 1, start);
  }

  private static void assertMetFrom(RestorableCluster cluster, String rule, int node, long start) {
    assertThat(cluster.verdicts(rule, node, 0, start)).isEmpty();
    assertThat(cluster.verdicts(rule, node, start, cluster.epoch()))
        .hasSize((int) (cluster.epoch() - start))
        .containsOnly(MET);
  }

  private static long assertStartsSoon(RestorableCluster cluster, String rules) {
    long start = cluster.change(rules);
    assertThat(start).isLessThan(cluster.epoch() + 100);
    return start;
  }

  private static RestorableCluster trimmed() {

    var cluster = new RestorableCluster(PAID.formatted(2));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(0));
    cluster.trade(1_500);
    assertThat(cluster.virtual.journal(BANK).first()).isGreaterThan(700);
    return cluster;
  }
}

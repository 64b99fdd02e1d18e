package obligo.testbed.simulator;

import static obligo.testbed.simulator.RestorableCluster.BANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualMonitor;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.language.RuleStarts;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each journal keeps what can still be asked of it, and no more. There is no retention here. */
class JournalClaimsTest {
  private static final int NOBODY = -1;
  private static final int NEAR_EPOCHS = 60;
  private static final String PAID =
      "rule paid on s: sale at tills expect eventually[0,5] paid(id == s.id) at bank\n";
  private static final String FAR_AT_THE_BANK =
      "rule far on s: sale at t0 expect not once[1,700] refund(id == s.id) at bank\n";
  private static final String FAR_AT_A_TILL =
      "rule other on s: sale at t0 expect not once[1,700] refund(id == s.id) at t1\n";

  private final long[] next = new long[BANK + 1];
  private RestorableCluster cluster = start(PAID);

  @Test
  void aNodeThatIsAwayHoldsBackOnlyTheJournalsThatItsRulesRead() {
    trade(20, NOBODY);
    cluster.virtual.leader(1).ifPresent(VirtualMonitor::stop);
    trade(100, 1);
    cluster.restartHub(1);
    trade(100, 1);

    assertTrimmed(0);
    assertThat(first(BANK)).isLessThanOrEqualTo(20);
    cluster.restart(1);
    assertAllAreMet("paid", 1, 0);
  }

  @Test
  void norThoseThatOnlyItsFormerRulesRead() {
    cluster = start(PAID + "rule former on s: sale at t1 expect sale(id == s.id) at t0\n");
    trade(20, NOBODY);
    long end = cluster.change(PAID);
    trade((int) end + 40, NOBODY);
    cluster.virtual.leader(1).ifPresent(VirtualMonitor::stop);
    trade(200, 1);

    assertTrimmed(0);
    cluster.restart(1);
    assertAllAreMet("paid", 1, 0);
  }

  @Test
  @KnownBug(value = "K97-rest", fails = "^assertTrimmed: ")
  void evenOnceItsHubHasRestarted() {
    cluster = start(PAID + "rule former on s: sale at t1 expect sale(id == s.id) at t0\n");
    trade(20, NOBODY);
    long end = cluster.change(PAID);
    trade((int) end + 40, NOBODY);
    cluster.virtual.leader(1).ifPresent(VirtualMonitor::stop);
    cluster.restartHub(1);
    trade(200, 1);

    assertTrimmed(0);
  }

  @Test
  void unlessTheirInstancesCanStillBeOpen() {
    String former =
        "rule former on s: sale at t1 expect eventually[400,400] sale(id == s.id + 400) at t0\n";
    cluster = start(PAID + former);
    trade(20, NOBODY);
    long end = cluster.change(PAID);
    trade((int) end + 40, NOBODY);
    cluster.virtual.leader(1).ifPresent(VirtualMonitor::stop);
    trade(600, 1);

    cluster.restart(1);
    assertAllAreMet("paid", 1, 0);
    assertThat(cluster.verdicts("former", 1, 0, end)).hasSize((int) end).containsOnly(Verdict.MET);
  }

  @Test
  void storedInstancesHoldBackOnlyTheJournalThatTheyWaitFor() {
    cluster = start(PAID.replace("[0,5]", "[0,9000]"));
    trade(20, NOBODY);
    trade(250, BANK);

    assertTrimmed(0);
    assertTrimmed(1);
    cluster.restartAll();
    assertAllAreMet("paid", 0, 0);
  }

  /** The step looks at a journal that the instance has not asked so far. */
  @Test
  void andAlsoThoseThatTheirStepsMayAsk() {
    cluster =
        start(
            """
            rule stepped on s: sale at t0 expect some[0,9000] p: paid(id == s.id) at bank
              then once[0,5] sale(id == p.id) at t1
            """);
    trade(20, NOBODY);
    trade(250, BANK);

    cluster.restartAll();
    assertAllAreMet("stepped", 0, 0);
  }

  @Test
  void aHubsRuleKeepsTheJournalsThatItReadsWhileItWaits() {
    cluster = start("rule both on epoch expect sale() at t0 and eventually[0,3] paid() at bank\n");
    trade(20, NOBODY);
    trade(250, BANK);

    assertTrimmed(1);
    cluster.restartAll();
    assertAllAreMet("both", -1, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeCanMakeANodeThatIsAwayReadAnotherJournal(boolean restartsTheHub) {
    trade(20, NOBODY);
    cluster.virtual.leader(1).ifPresent(VirtualMonitor::stop);
    trade(150, 1);
    long start = cluster.change(PAID + "rule too on s: sale at t1 expect sale(id == s.id) at t0\n");
    if (restartsTheHub) {
      cluster.restartHub(1);
    }
    trade(250, 1);

    assertThat(first(0)).isBetween(100L, start);
    cluster.restart(1);
    assertAllAreMet("too", 1, start);
  }

  @Test
  void aNewLongLookBackWaitsOnlyForAJournalThatWasNotKeptSoLong() {
    cluster = start(FAR_AT_THE_BANK);
    trade(900, NOBODY);
    assertTrimmed(1);
    assertThat(first(BANK)).isBetween(200L - NEAR_EPOCHS, 200L);

    String rules = FAR_AT_THE_BANK + FAR_AT_THE_BANK.replace("far", "same") + FAR_AT_A_TILL;
    long start = cluster.change(rules);
    assertThat(start).isLessThan(1_000);
    assertThat(starts().lateRules()).containsExactly(2);
    long late = starts().of(2);
    assertThat(late).isEqualTo(start + 700);
    trade(300, NOBODY);
    var _ = cluster.change(rules + PAID);
    assertThat(starts().of(2)).isEqualTo(late);
    trade(500, NOBODY);
    var _ = cluster.change(rules);
    assertThat(starts().lateRules()).isEmpty();
    trade(100, NOBODY);

    assertAllAreMet("same", 0, start);
    assertAllAreMet("other", 0, late);
  }

  /** Or events would go unjudged between its two forms. */
  @Test
  void theWholeVersionWaitsForARuleThatMovesItsLongLookBack() {
    cluster = start(FAR_AT_THE_BANK);
    trade(900, NOBODY);

    long start = cluster.change(FAR_AT_THE_BANK.replace("at bank", "at t1"));
    trade(850, NOBODY);

    assertThat(start).isBetween(1_600L, 1_700L);
    assertAllAreMet("far", 0, 0);
  }

  private static RestorableCluster start(String rules) {
    var conditions =
        new Conditions() {
          @Override
          public long durableAgeEpochs() {
            return 3;
          }
        };
    var tuning = new Tuning(Ledger.EPOCH_MS, Tuning.DEFAULT.fingerprintBits(), 3);
    var started = new RestorableCluster(rules, tuning, conditions);
    IntStream.rangeClosed(0, BANK).forEach(node -> started.virtual.journal(node).retain(0));
    return started;
  }

  private void trade(int epochs, int silent) {
    for (int left = epochs; left > 0; left--) {
      IntStream.rangeClosed(0, BANK).filter(node -> node != silent).forEach(this::send);
      cluster.virtual.runFor(Ledger.EPOCH_MS);
    }
  }

  /** A till sells in each epoch, and the bank is paid in the same one. */
  private void send(int node) {
    long epoch = next[node]++;
    var event = new Event(node == BANK ? 1 : 0, new long[] {epoch}, Event.NO_TEXTS);
    cluster.virtual.save(node, Batch.sealed(epoch, List.of(event)));
  }

  private void assertAllAreMet(String rule, int till, long from) {
    for (int node = 1; node <= BANK; node++) {
      while (next[node] < next[0]) {
        send(node);
      }
    }
    long end = next[0];
    trade(100, NOBODY);
    assertThat(cluster.verdicts(rule, till, from, end))
        .hasSize((int) (end - from))
        .containsOnly(Verdict.MET);
  }

  private void assertTrimmed(int node) {
    assertThat(first(node)).isGreaterThan(next[node] - NEAR_EPOCHS);
  }

  private long first(int node) {
    return cluster.virtual.journal(node).first();
  }

  private RuleStarts starts() {
    return cluster.virtual.control().rulebook().versions().getLast().starts();
  }
}

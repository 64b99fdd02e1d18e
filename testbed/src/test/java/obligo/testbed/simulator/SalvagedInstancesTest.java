package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.RestorableCluster.BANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualMonitor;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.model.VerdictSink;
import obligo.state.MemoryStateStore;
import obligo.testbed.simulator.RestorableCluster.Copy;
import obligo.testbed.simulator.RestorableCluster.Logged;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All copies of a till's partition are lost while it has long-lived instances. None gets a second
 * verdict, and those that the saved events had left open get their first.
 */
class SalvagedInstancesTest {
  /** The bank's payment with id n is in epoch n + 2, and the sale with that id in epoch n. */
  private static final String RULES =
      """
      rule kept on s: sale at tills expect always[0,150] not refund(id == s.id) at bank
      rule soon on s: sale at tills expect eventually[0,150] paid(id == s.id) at bank
      rule later on s: sale at tills expect eventually[0,150] paid(id == s.id + 80) at bank
      rule endless on s: sale at tills expect eventually paid(id == s.id + 100) at bank
      rule banned on s: sale at tills expect always[0,200] not paid(id == s.id + 120) at bank
      rule brief on s: sale at tills expect eventually[0,25] paid(id == s.id + 20) at bank
      rule chained on s: sale at tills
        expect some[0,150] p: paid(id == s.id + 50) at bank
          then eventually[0,150] paid(id == p.id + 50) at bank
      """;

  /** How many epochs after its sale an instance of each rule is decided. */
  private enum Rule {
    KEPT(150),
    SOON(2),
    LATER(82),
    ENDLESS(102),
    BANNED(122),
    BRIEF(22),
    CHAINED(102);

    final int after;

    Rule(int after) {
      this.after = after;
    }

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Instances are stored early, and a restart can fall between any two commits. */
  private static final Conditions SLOW_COMMITS =
      new Conditions() {
        @Override
        public long durableAgeEpochs() {
          return 30;
        }

        @Override
        public long commitMs(int hub, byte[] command) {
          return 20;
        }

        @Override
        public long storeCommitMs() {
          return 30;
        }
      };

  private RestorableCluster cluster = clusterWith(RULES);

  /** All that subscribers were given and the log has lost. */
  private final List<Logged> lost = new ArrayList<>();

  private long cut;

  private static RestorableCluster clusterWith(String rules) {
    return clusterWith(rules, /* isLocal= */ false);
  }

  private static RestorableCluster clusterWith(String rules, boolean isLocal) {
    var trimsOften = new Tuning(Tuning.DEFAULT.epochMs(), Tuning.DEFAULT.fingerprintBits(), 40);
    var cluster = new RestorableCluster(rules, trimsOften, SLOW_COMMITS);
    if (isLocal) {
      cluster.virtual.useLocalJournals();
      cluster.restartAll();
    }
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(0));
    return cluster;
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatWasOpenAtTheCutIsJudgedOnceThoughMonitorsRestart(int seed) {
    var random = new Random(seed);
    int till = random.nextInt(2);
    cluster.trade(random.nextInt(50));
    Copy copy = cluster.copy(till);
    cluster.trade(20 + random.nextInt(250));

    for (int losses = 1 + seed % 2; losses > 0; losses--) {
      loseAndAccept(copy, random.nextInt(100));
      for (int restarts = 0; restarts < 8; restarts++) {
        cluster.virtual.runFor(random.nextInt(1 << random.nextInt(11)));
        cluster.trade(random.nextInt(1 << random.nextInt(6)));
        if (random.nextInt(4) == 0) {
          reloadThePartition(till);
        }
        cluster.restart(random.nextBoolean() ? till : random.nextInt(BANK + 3));
      }
      cluster.trade(30);
      cluster.rest();
    }
    cluster.trade(260);
    cluster.rest();

    assertNoneIsRepeated();
    for (Rule rule : Rule.values()) {
      long from = Math.max(0, cut + 1 - rule.after);
      assertThat(epochsOf(rule, till).filter(epoch -> epoch >= from && epoch < cut + 20).boxed())
          .as("%s, with the cut at %d", rule, cut)
          .containsExactlyElementsOf(LongStream.range(from, cut + 20).boxed().toList());
      assertThat(cluster.verdicts(rule.label(), till, 0, cut + 20))
          .containsOnly(rule == Rule.BANNED ? BROKEN : MET);
    }
    cluster.trade(200); // Steps keep the journals for as far as they reach.
    assertThat(cluster.virtual.journal(till).first()).as("trimmed").isGreaterThan(cut);
  }

  @Test
  void whatAClosedNodeHadEndedGetsNoSecondVerdict() {
    Copy copy = cluster.copy(1);
    cluster.trade(200);
    cluster.retire(BANK);
    cluster.trade(5);
    cluster.rest();
    assertThat(cluster.verdicts("endless", 1, 190, 200)).hasSize(10).containsOnly(UNDECIDED);

    loseAndAccept(copy, 0);
    cluster.trade(260);
    cluster.rest();

    assertNoneIsRepeated();
    assertThat(cluster.claimsThatAllIsLogged()).isTrue();
  }

  /** All are decided before they are stored, so only the till's long journal tells of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rule soon on s: sale at tills expect eventually[0,900] paid(id == s.id) at bank",
        """
        state settled(id) from paid to refund
        rule soon on s: sale at tills expect always[0,900] not settled(id == -12 - s.id) at bank
        """
      })
  void norDoesOneThatWasDecidedByEpochsThatAreTrimmed(String rules) {
    cluster = clusterWith(rules);
    cluster.virtual.journal(1).retain(6_000);
    Copy copy = cluster.copy(1);
    cluster.tradeWithRefunds(400, 1);
    cluster.rest();
    assertThat(cluster.virtual.journal(BANK).first()).isGreaterThan(100);

    loseAndAccept(copy, 0);
    cluster.trade(1_000);
    cluster.rest();

    assertNoneIsRepeated();
  }

  @Test
  void anOwnerWhoseLedgerHasClosedStillJudgesThem() {
    Copy copy = cluster.copy(1);
    cluster.trade(200);
    cluster.retire(1);

    loseAndAccept(copy, 0);
    cluster.trade(260);
    cluster.rest();

    assertNoneIsRepeated();
    long from = cut + 1 - Rule.KEPT.after;
    assertThat(cluster.verdicts("kept", 1, from, 200))
        .hasSize((int) (200 - from))
        .containsOnly(MET);
  }

  /** Its store has no copy, so the journals must still have what its rows are made from. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void localJournalsAreKeptForThem(int till) {
    cluster =
        clusterWith(
            "rule far on s: sale at tills expect eventually[0,900] paid(id == s.id + 700) at bank",
            /* isLocal= */ true);
    Copy copy = cluster.copy(till);
    cluster.trade(200);

    loseAndAccept(copy, 0);
    cluster.trade(200);
    loseTheStore(till);
    cluster.trade(400);
    cluster.rest();

    assertNoneIsRepeated();
    assertThat(cluster.verdicts("far", till, 0, 90)).hasSize(90).containsOnly(MET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEndOfARuleGivesNoSecondVerdict(boolean abandons) {
    Copy copy = cluster.copy(1);
    cluster.trade(150);
    String fewer = RULES.replaceAll("rule (endless|kept).*\n", "");
    long start = abandons ? cluster.change(fewer, "kept") : cluster.change(fewer);
    cluster.trade((int) (start - cluster.epoch()) + 10);
    cluster.rest();
    assertThat(cluster.verdicts("endless", 1, start - 5, start)).hasSize(5).containsOnly(UNDECIDED);

    loseAndAccept(copy, 0);
    cluster.trade(260);
    cluster.rest();

    assertNoneIsRepeated();
    assertThat(cluster.verdicts("banned", 1, cut - 100, cut)).hasSize(100).containsOnly(BROKEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreThoseOfAClusterWithOnlyShortRules(boolean losesTheStore) {
    cluster =
        clusterWith(
            "rule short on s: sale at tills expect always[0,55] not refund(id == s.id) at bank");
    Copy copy = cluster.copy(1);
    cluster.trade(200);

    loseAndAccept(copy, 0);
    cluster.trade(30);
    if (losesTheStore) {
      loseTheStore(1);
    }
    cluster.trade(300);
    cluster.rest();

    assertNoneIsRepeated();
    assertThat(cluster.verdicts("short", 1, cut - 20, cut)).hasSize(20).containsOnly(MET);
    assertThat(cluster.claimsThatAllIsLogged()).isTrue();
    assertThat(cluster.virtual.journal(1).first()).as("trimmed").isGreaterThan(cut);
  }

  @Test
  @KnownBug(value = "K30", fails = "that were open at the cut")
  void andThoseOfEpochs() {
    cluster = clusterWith("rule t on epoch expect always[0,150] not refund at bank");
    Copy copy = cluster.copy(1);
    cluster.trade(200);

    loseAndAccept(copy, 0);
    cluster.trade(300);
    cluster.rest();

    assertNoneIsRepeated();
    assertThat(cluster.verdicts("t", VerdictSink.NONE, cut - 20, cut))
        .as("that were open at the cut")
        .hasSize(20);
  }

  /** The operator gives them up only after the loss, so none can have had a verdict by that. */
  @Test
  @KnownBug(value = "K31", fails = "that were abandoned in doubt")
  void oneThatIsAbandonedWhileItIsInDoubtIsUndecided() {
    String rule =
        "rule far on s: sale at tills expect always[0,900] not refund(id == s.id) at bank\n";
    String other = "rule other on s: sale at tills expect eventually[0,5] paid(id == s.id) at bank";
    cluster = clusterWith(rule + other);
    Copy copy = cluster.copy(1);
    cluster.trade(200);

    loseAndAccept(copy, 0);
    cluster.change(other, "far");
    cluster.trade(300);
    cluster.rest();

    assertNoneIsRepeated();
    assertThat(cluster.verdicts("far", 1, 0, 200))
        .as("that were abandoned in doubt")
        .hasSize(200)
        .containsOnly(UNDECIDED);
  }

  private void loseTheStore(int node) {
    cluster.virtual.leader(node).ifPresent(VirtualMonitor::stop);
    cluster.virtual.stores().replace(node, new MemoryStateStore());
    cluster.restart(node);
  }

  /** The ledgers go on for so many epochs before the operator acts. */
  private void loseAndAccept(Copy copy, int epochs) {
    List<Logged> before = new ArrayList<>(cluster.logged());
    cluster.restore(copy);
    before.removeAll(new HashSet<>(cluster.logged()));
    lost.addAll(before);
    cluster.rest();
    cluster.restartHub(copy.partition());
    cluster.trade(epochs);
    cluster.rest();
    cluster.virtual.control().acceptLoss(cluster.epoch());
    cluster.rest();
    cluster.restartHub(copy.partition());
    for (long earlier = cutOf(copy); cutOf(copy) == earlier; ) {
      cluster.virtual.runFor(1);
    }
    cut = Math.max(cutOf(copy), cluster.epoch());
  }

  private void reloadThePartition(int partition) {
    cluster.stopHub(partition);
    cluster.virtual.runFor(100);
    cluster.restore(cluster.copy(partition));
  }

  private long cutOf(Copy copy) {
    int hub = RestorableCluster.LAYOUT.hub(copy.partition());
    return cluster.virtual.partitionOf(hub).stateMachine().cut();
  }

  private LongStream epochsOf(Rule rule, int till) {
    return cluster.logged().stream()
        .filter(it -> it.rule().equals(rule.label()) && it.node() == till)
        .mapToLong(Logged::epoch)
        .sorted();
  }

  private void assertNoneIsRepeated() {
    Set<List<?>> seen = new HashSet<>();
    List<Logged> all = new ArrayList<>(lost);
    all.addAll(cluster.logged());
    assertThat(all.stream().filter(it -> !seen.add(List.of(it.rule(), it.node(), it.epoch()))))
        .as("second verdicts")
        .isEmpty();
  }
}

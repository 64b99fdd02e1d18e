package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import obligo.backtest.Budget;
import obligo.golden.KnownBug;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import obligo.verdicts.pending.PendingInstances;
import org.junit.jupiter.api.Test;

/**
 * What a cluster keeps of the versions whose instances have all ended. Each case runs in a JVM of
 * its own, in which a collection takes all that it would take before the heap ran out.
 */
class OldVersionsTest {
  private static final int RULES = 2_000;
  private static final int CHANGES = 10;

  enum Case {
    ONE_RULE_CHANGES,
    ALL_RULES_CHANGE,
    ABSENCE,
    ABSENCE_WHILE_ALL_CHANGE,
    OPEN_INSTANCE
  }

  @Test
  void aChangeOfOneRuleKeepsNoPlanOfTheOthers() throws Exception {
    runAlone(Case.ONE_RULE_CHANGES);
  }

  @Test
  void aNodeThatWasAwayIsJudgedUnderPlansThatWereCollected() throws Exception {
    runAlone(Case.ABSENCE);
  }

  @Test
  void andUnderRulesThatWereCollected() throws Exception {
    runAlone(Case.ABSENCE_WHILE_ALL_CHANGE);
  }

  @Test
  void aVersionWithAnOpenInstanceKeepsItsTriggers() throws Exception {
    runAlone(Case.OPEN_INSTANCE);
  }

  @Test
  void rulesThatWereChangedAreNotKeptForEver() throws Exception {
    runAlone(Case.ALL_RULES_CHANGE);
  }

  @Test
  @KnownBug(value = "H63", fails = "bytes after twice as many changes")
  void norIsAnythingElseOfThem() {
    String rule = "rule r on r: req at a expect not ack(k == %d) at here";
    var cluster = new SmallCluster(List.of("a", "b"), rule.formatted(0), Budget.DEFAULT);
    long[] bytes = new long[2];
    for (int change = 0; change < 256; change++) {
      long start = cluster.change(rule.formatted(change + 1));
      cluster.idle((int) (start - cluster.nextEpoch(0)) + 1, 0, 1);
      if (change % 128 == 127) {
        bytes[change / 128] = Scales.bytesReachedFrom(cluster.virtual.rulebook(0));
      }
    }

    assertThat(bytes[1]).as("bytes after twice as many changes").isLessThan(bytes[0] * 5 / 4);
  }

  public static void main(String[] args) {
    switch (Case.valueOf(args[0])) {
      case ONE_RULE_CHANGES -> assertLittleIsKept(version -> rules(version, 0));
      case ALL_RULES_CHANGE -> assertLittleIsKept(version -> rules(version, version));
      case ABSENCE -> catchUp(version -> rules(version, 0));
      case ABSENCE_WHILE_ALL_CHANGE -> catchUp(version -> rules(version, version));
      case OPEN_INSTANCE -> keepAnInstanceOpen();
    }
  }

  private static void keepAnInstanceOpen() {
    var cluster = new RestorableCluster(rules(1, 0));
    change(cluster, version -> rules(version, 0));
    Rulebook rulebook = cluster.virtual.rulebook(0);
    var pending = new PendingInstances(RestorableCluster.LAYOUT, 0, rulebook);
    pending.declare(0, List.of(new Event(0, new long[] {1}, Event.NO_TEXTS)));
    var first = new WeakReference<>(pending.triggersAt(0));
    pending.declare(cluster.epoch(), List.of());

    var _ = liveBytes();

    assertThat(first.get()).isSameAs(pending.triggersAt(0));
  }

  private static void assertLittleIsKept(IntFunction<String> rulesOfVersion) {
    var cluster = new RestorableCluster(rulesOfVersion.apply(1));
    change(cluster, rulesOfVersion);
    long before = liveBytes();
    change(cluster, rulesOfVersion);
    long kept = liveBytes() - before;

    assertThat(cluster.verdicts("paid", 0, 0, cluster.epoch())).containsOnly(Verdict.MET);
    assertThat(kept / CHANGES / RULES).as("bytes for each rule and version").isLessThan(80);
  }

  private static void catchUp(IntFunction<String> rulesOfVersion) {
    var cluster = new RestorableCluster(rulesOfVersion.apply(1));
    cluster.trade(10);
    cluster.rest();
    cluster.virtual.leader(1).orElseThrow().stop();
    change(cluster, rulesOfVersion);
    var _ = liveBytes();

    cluster.restart(1);
    for (int second = 0; second < 30; second++) {
      cluster.trade(10);
      var _ = liveBytes();
    }
    cluster.rest();

    int decided = (int) cluster.epoch() - 2;
    for (int till = 0; till < RestorableCluster.BANK; till++) {
      assertThat(cluster.verdicts("paid", till, 0, decided))
          .hasSize(decided)
          .containsOnly(Verdict.MET);
    }
  }

  private static void change(RestorableCluster cluster, IntFunction<String> rulesOfVersion) {
    for (int i = 0; i < CHANGES; i++) {
      long start = cluster.change(rulesOfVersion.apply(cluster.virtual.rulebook(0).version() + 1));
      cluster.trade((int) (start - cluster.epoch()) + 40);
    }
  }

  private static String rules(int version, int versionOfMany) {
    return """
        rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at bank
        rule busy on epoch expect eventually[0,3] paid at bank
        rule many for each m in 1..%d on r: refund(id == $m) at bank
          expect eventually[0,%d] sale(id <= $m) at t0
        """
        .formatted(2 + version, RULES, 2 + versionOfMany);
  }

  /** A soft reference outlives the first collection after its last use. */
  private static long liveBytes() {
    for (int i = 0; i < 4; i++) {
      System.gc();
    }
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void runAlone(Case which) throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "-cp",
                System.getProperty("java.class.path"),
                OldVersionsTest.class.getName(),
                which.name())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(jvm.waitFor()).as(output).isZero();
    } finally {
      jvm.destroyForcibly();
    }
  }
}

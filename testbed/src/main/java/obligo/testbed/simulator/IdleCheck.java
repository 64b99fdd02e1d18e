package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.engine.Monitor;
import obligo.engine.NodeMonitor;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Trace;

/**
 * Finds monitors that sit idle on a verdict. The next epoch or the close would mostly bring it out,
 * and the log would then look right.
 */
final class IdleCheck {
  private static final int AUDIT_EVERY_MS = 70;
  private static final long LOOK_EVERY_MS = 1_000;

  private final VirtualTime time;
  private final VirtualCluster cluster;
  private final List<Ledger> ledgers;
  private final Oracle asSaved;
  private final List<Violation> violations = new ArrayList<>();

  /** Has the ledgers hold back the closes that follow the trace. */
  IdleCheck(VirtualTime time, VirtualCluster cluster, List<Ledger> ledgers, Trace trace) {
    this.time = time;
    this.cluster = cluster;
    this.ledgers = ledgers;
    asSaved =
        new Oracle(
            cluster.plan().ruleSet(), trace, (node, epoch) -> ledgers.get(node).savedAtMs(epoch));
    ledgers.forEach(Ledger::holdClose);
    time.after(AUDIT_EVERY_MS, this::auditSleepers);
  }

  List<Violation> violations() {
    return violations;
  }

  /** Waits for every verdict that needs no close, and then lets the ledgers close. */
  void awaitVerdicts(List<Audit.Logged> log, long patienceMs) {
    long limitMs = time.nowMs() + patienceMs;
    while (!ledgers.stream().allMatch(Ledger::hasSentItsEpochs) && time.nowMs() < limitMs) {
      cluster.runFor(LOOK_EVERY_MS);
    }
    Set<Instance> owed = new LinkedHashSet<>(asSaved.instances());
    log.forEach(logged -> owed.remove(logged.instance()));
    owed.removeIf(instance -> asSaved.rule(instance).knownAt() >= Knowledge.NEVER);
    while (!owed.isEmpty() && time.nowMs() < limitMs) {
      int seen = log.size();
      cluster.runFor(LOOK_EVERY_MS);
      log.subList(seen, log.size()).forEach(logged -> owed.remove(logged.instance()));
    }
    for (Instance instance : owed) {
      violations.add(
          new Violation(
              Invariant.NO_VERDICT_WAITS_FOR_THE_CLOSE,
              "%s has no verdict, and is %s"
                  .formatted(instance.describe(cluster.plan().ruleSet()), asSaved.rule(instance))));
    }
    ledgers.forEach(Ledger::releaseClose);
  }

  private void auditSleepers() {
    for (int participant = 0; participant < cluster.plan().layout().participants(); participant++) {
      String where = "at %s at %d ms, ".formatted(cluster.nameOf(participant), time.nowMs());
      cluster.leader(participant).map(VirtualMonitor::monitor).stream()
          .flatMap(monitor -> sleepersOf(monitor).stream())
          .forEach(
              what ->
                  violations.add(new Violation(Invariant.NO_INSTANCE_OVERSLEEPS, where + what)));
    }
    if (violations.isEmpty()) {
      time.after(AUDIT_EVERY_MS, this::auditSleepers);
    }
  }

  static List<String> sleepersOf(Monitor monitor) {
    return monitor instanceof NodeMonitor node ? node.auditSleepers() : List.of();
  }
}

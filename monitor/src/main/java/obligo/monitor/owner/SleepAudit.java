package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.monitor.logic.CoreFormula;

/**
 * Finds the instances that have news and sleep on. Later news mostly wakes such an instance, so its
 * verdict alone seldom shows the defect. The audit changes nothing.
 */
final class SleepAudit {
  private SleepAudit() {}

  /** The progression must be one of its own, so that its work is not the monitor's. */
  static List<String> of(Obligations obligations, GroupProgression progression) {
    List<String> findings = new ArrayList<>();
    Set<InstanceGroup> waiting = new LinkedHashSet<>();
    obligations.forEachWaiting(
        each -> {
          waiting.add(each.group);
          OwnedObligation asked = each.obligation;
          if (!asked.hasNews && asked.isDeferred() != asked.isCountedAsDeferred) {
            findings.add("a deferral of epoch %d is counted wrongly".formatted(asked.anchor()));
          }
        });
    for (InstanceGroup group : waiting) {
      if (!group.isGlobal() && group.slices() == null && isAsleep(group)) {
        audit(group, progression, findings);
      }
    }
    return findings;
  }

  private static boolean isAsleep(InstanceGroup group) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (each.obligation.hasNews) {
        return false;
      }
    }
    return !group.isWoken && (group.queued == null || group.queued.isEmpty());
  }

  /**
   * An instance may be undecided for good before the epoch that it awaits, and need not know. The
   * turns of costly instances leave dependencies in their queues that nothing awaits any more.
   */
  private static boolean isOverdue(InstanceGroup group) {
    if (group.queued != null) {
      return false;
    }
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      if (WaitQueue.of(each) != null && !asked.isFinished() && asked.through() >= each.due) {
        return true;
      }
    }
    return false;
  }

  private static void audit(
      InstanceGroup group, GroupProgression progression, List<String> findings) {
    progression.begin(group);
    for (int slot = 0; slot < group.rules.length; slot++) {
      if (group.rules[slot] != null
          && progression.progressed(group, slot) instanceof CoreFormula.Truth truth
          && (truth != CoreFormula.Truth.UNKNOWN || isOverdue(group))) {
        String rule = group.plan.written(group.ruleNumbers(slot).getFirst()).name();
        findings.add(
            "an instance of %s in epoch %d sleeps, and is %s".formatted(rule, group.anchor, truth));
      }
    }
  }
}

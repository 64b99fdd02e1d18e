package obligo.testbed.oracle;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.VerdictSink.NONE;

import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Rulebook.Version;
import obligo.language.Trigger;

/** What changes of rules mean for the instances of one version. */
public record Reign(Rulebook rulebook, Version version) {
  public boolean covers(long epoch) {
    return rulebook.inForceAt(epoch).number() == version.number();
  }

  /**
   * Those that the version starts, of all that its rules would start if they were always in force.
   * A new rule of {@code on start} has its instance even if no ledger ever reaches that epoch.
   */
  public List<Instance> instances(List<Instance> always) {
    long start = version.start();
    return always.stream()
        .filter(
            each ->
                isOnStart(each)
                    ? !has(version.number() - 1, ruleOf(each))
                    : covers(each.epoch()) && each.epoch() >= version.starts().of(each.rule()))
        .map(each -> isOnStart(each) ? new Instance(each.rule(), NONE, start, NONE) : each)
        .toList();
  }

  /** The last epoch before the instance's rule is changed or removed, if it has no deadline. */
  public long lastChance(Instance instance) {
    Rule rule = ruleOf(instance);
    if (Reach.of(rule.formula()).ahead() < FOREVER) {
      return FOREVER;
    }
    return IntStream.rangeClosed(version.number() + 1, rulebook.version())
        .filter(version -> !has(version, rule))
        .mapToLong(version -> rulebook.version(version).start() - 1)
        .findFirst()
        .orElse(FOREVER);
  }

  /**
   * Whether it may read epochs that journals had no reason to keep. Only a rule that was started at
   * once can, by this version or by an earlier one that had it.
   */
  public boolean mayLackHistory(Instance instance) {
    Rule rule = ruleOf(instance);
    return instance.epoch() - Reach.of(rule.formula()).back() < version.starts().keptFrom()
        && rulebook.versions().subList(0, version.number()).reversed().stream()
            .takeWhile(each -> each.summary().rules().contains(rule.name()))
            .anyMatch(each -> each.details().startsNow());
  }

  private boolean has(int version, Rule rule) {
    return version > 0 && rulebook.version(version).ruleSet().rules().contains(rule);
  }

  private boolean isOnStart(Instance instance) {
    return ruleOf(instance).trigger() instanceof Trigger.OnStart;
  }

  private Rule ruleOf(Instance instance) {
    return version.ruleSet().rules().get(instance.rule());
  }
}

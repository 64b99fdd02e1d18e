package obligo.verdicts.triggers;

import static java.util.Objects.requireNonNull;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Deferred;
import obligo.model.Reclaimable;

/**
 * The trigger indexes and priors of a rule set, which are shared by all pending sets of a process.
 * Those that none uses may be collected, and are computed again on demand.
 */
public final class TriggerCache {
  private record Known(
      WeakReference<RuleSet> ruleSet,
      Reclaimable<TriggerCache> triggerCache,
      Deferred<Long> hash) {}

  /** Searched by identity, because to hash a rule set is to read all of it. */
  private static final List<Known> KNOWN = new ArrayList<>();

  private final List<TriggerIndex> indexes;
  private final int[] priors;
  private final BitSet withNoDeadline = new BitSet();

  private TriggerCache(RuleSet ruleSet) {
    List<SortedMap<Integer, Trigger.OnEvent>> byType =
        Stream.<SortedMap<Integer, Trigger.OnEvent>>generate(TreeMap::new)
            .limit(ruleSet.schema().types().size())
            .toList();
    for (int rule = 0; rule < ruleSet.rules().size(); rule++) {
      withNoDeadline.set(rule, !ruleSet.rules().get(rule).formula().hasDeadline());
      if (ruleSet.rules().get(rule).trigger() instanceof Trigger.OnEvent trigger) {
        byType.get(trigger.type().id()).put(rule, trigger);
      }
    }
    priors =
        ruleSet.rules().stream().mapToInt(rule -> RulePrior.of(rule.formula()).packed()).toArray();
    indexes = byType.stream().map(TriggerIndex::new).toList();
  }

  public static synchronized TriggerCache of(RuleSet ruleSet) {
    try {
      return known(ruleSet).triggerCache.get();
    } finally {
      Reference.reachabilityFence(ruleSet);
    }
  }

  /** Only the hash of a first version is ever needed. */
  static synchronized long rulesHashOf(RuleSet ruleSet) {
    try {
      return known(ruleSet).hash.get();
    } finally {
      Reference.reachabilityFence(ruleSet);
    }
  }

  private static Known known(RuleSet ruleSet) {
    KNOWN.removeIf(known -> known.ruleSet.refersTo(null));
    for (Known known : KNOWN) {
      if (known.ruleSet.refersTo(ruleSet)) {
        return known;
      }
    }
    var weak = new WeakReference<>(ruleSet);
    KNOWN.add(
        new Known(
            weak,
            new Reclaimable<>(() -> new TriggerCache(requireNonNull(weak.get()))),
            new Deferred<>(() -> RuleSetHash.of(requireNonNull(weak.get())))));
    return KNOWN.getLast();
  }

  /** The {@linkplain RulePrior#packed packed} prior of each rule. */
  public int[] priors() {
    return priors;
  }

  public boolean hasDeadline(int rule) {
    return !withNoDeadline.get(rule);
  }

  public int countWithNoDeadline() {
    return withNoDeadline.cardinality();
  }

  /** The index of each type of event, at the place of its id. */
  List<TriggerIndex> indexes() {
    return indexes;
  }
}

package obligo.verdicts.triggers;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import org.jspecify.annotations.Nullable;

/**
 * The trigger indexes and priors of a rule set, which are computed once and shared by all pending
 * sets of a process.
 */
public final class TriggerCache {
  private record Known(WeakReference<RuleSet> ruleSet, TriggerCache triggerCache) {}

  /** Searched by identity, because to hash a rule set is to read all of it. */
  private static final List<Known> KNOWN = new ArrayList<>();

  private final List<TriggerIndex> indexes;
  private final int[] priors;
  private final BitSet withNoDeadline = new BitSet();
  private @Nullable Long rulesHash;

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
    KNOWN.removeIf(known -> known.ruleSet.refersTo(null));
    for (Known known : KNOWN) {
      if (known.ruleSet.refersTo(ruleSet)) {
        return known.triggerCache;
      }
    }
    KNOWN.add(new Known(new WeakReference<>(ruleSet), new TriggerCache(ruleSet)));
    return KNOWN.getLast().triggerCache;
  }

  /** Only the hash of a first version is ever needed. */
  static synchronized long rulesHashOf(RuleSet ruleSet) {
    TriggerCache triggerCache = of(ruleSet);
    if (triggerCache.rulesHash == null) {
      triggerCache.rulesHash = RuleSetHash.of(ruleSet);
    }
    return triggerCache.rulesHash;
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

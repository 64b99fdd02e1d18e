package obligo.verdicts.triggers;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import org.jspecify.annotations.Nullable;

/** What is worked out once for a rule set, and then shared by all dockets of a process. */
public final class Catalog {
  private record Known(WeakReference<RuleSet> ruleSet, Catalog catalog) {}

  /** Searched by identity, because to hash a rule set is to read all of it. */
  private static final List<Known> KNOWN = new ArrayList<>();

  private final List<TriggerIndex> indexes;
  private final int[] habits;
  private @Nullable Long fingerprint;

  private Catalog(RuleSet ruleSet) {
    List<SortedMap<Integer, Trigger.OnEvent>> byType =
        Stream.<SortedMap<Integer, Trigger.OnEvent>>generate(TreeMap::new)
            .limit(ruleSet.schema().types().size())
            .toList();
    for (int rule = 0; rule < ruleSet.rules().size(); rule++) {
      if (ruleSet.rules().get(rule).trigger() instanceof Trigger.OnEvent trigger) {
        byType.get(trigger.type().id()).put(rule, trigger);
      }
    }
    habits = ruleSet.rules().stream().mapToInt(rule -> Habit.of(rule.formula()).packed()).toArray();
    indexes = byType.stream().map(TriggerIndex::new).toList();
  }

  public static synchronized Catalog of(RuleSet ruleSet) {
    KNOWN.removeIf(known -> known.ruleSet.refersTo(null));
    for (Known known : KNOWN) {
      if (known.ruleSet.refersTo(ruleSet)) {
        return known.catalog;
      }
    }
    KNOWN.add(new Known(new WeakReference<>(ruleSet), new Catalog(ruleSet)));
    return KNOWN.getLast().catalog;
  }

  /** Only a first version's is ever asked for. */
  static synchronized long fingerprintOf(RuleSet ruleSet) {
    Catalog catalog = of(ruleSet);
    if (catalog.fingerprint == null) {
      catalog.fingerprint = Fingerprint.of(ruleSet);
    }
    return catalog.fingerprint;
  }

  /** The {@linkplain Habit#packed packed} habit of each rule. */
  public int[] habits() {
    return habits;
  }

  /** The index of each type of event, at the place of its id. */
  List<TriggerIndex> indexes() {
    return indexes;
  }
}

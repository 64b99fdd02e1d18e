package obligo.node.baseline;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import org.jspecify.annotations.Nullable;

/** Finds the event types that some rule mentions, by name or through a state. */
final class Mentions {
  private record Found(WeakReference<RuleSet> rules, BitSet types) {}

  /** A collector is made for each of thousands of nodes, and all have the same rules. */
  private static volatile @Nullable Found last;

  private Mentions() {}

  /** The caller must not change it. */
  @SuppressWarnings("ReferenceEquality") // To compare the rules would cost as much as a search.
  static BitSet of(RuleSet rules) {
    Found found = last;
    if (found == null || found.rules.get() != rules) {
      found = new Found(new WeakReference<>(rules), search(rules));
      last = found;
    }
    return found.types;
  }

  private static BitSet search(RuleSet rules) {
    BitSet types = new BitSet();
    for (Rule rule : rules.rules()) {
      if (rule.trigger() instanceof Trigger.OnEvent trigger) {
        types.set(trigger.type().id());
      }
      rule.formula().atoms().forEach(atom -> collect(atom, types));
    }
    return types;
  }

  private static void collect(Formula.Atom any, BitSet types) {
    if (any instanceof Formula.EventAtom atom) {
      types.set(atom.type().id());
    } else if (any instanceof Formula.StateAtom atom) {
      types.set(atom.state().from().id());
      types.set(atom.state().to().id());
    }
  }
}

package obligo.language;

import static java.util.Objects.requireNonNull;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one version, which are compiled when they are first needed. The collector may take
 * those of an old version that nothing uses. They are then made again from the version before.
 */
public final class CompiledVersion {
  /** One version in so many is always kept, which bounds the time to make any other again. */
  private static final int KEPT_ONE_IN = 64;

  private final @Nullable CompiledVersion base;
  private final @Nullable Revision revision;
  private final int changes;
  private volatile SoftReference<RuleSet> made = new SoftReference<>(null);
  private volatile @Nullable RuleSetSummary summary;

  /** Also set while this is one of the last two that were compiled. */
  private volatile @Nullable RuleSet kept;

  CompiledVersion(RuleSet first) {
    base = null;
    revision = null;
    changes = 0;
    kept = first;
  }

  CompiledVersion(CompiledVersion base, Revision revision) {
    this.base = base;
    this.revision = revision;
    changes = base.changes + 1;
  }

  /** Whether it has ever been compiled, so that its summary is at hand. */
  public boolean isReady() {
    return base == null || summary != null;
  }

  RuleSetSummary summary() {
    RuleSetSummary known = summary;
    if (known == null) {
      RuleSet rules = ruleSet();
      known = base == null ? new RuleSetSummary(rules, null) : requireNonNull(summary);
      summary = known;
    }
    return known;
  }

  /** Whoever holds the result goes on getting that same object. */
  RuleSet ruleSet() {
    RuleSet rules = peek();
    if (rules != null) {
      return rules;
    }
    Deque<CompiledVersion> missing = new ArrayDeque<>();
    for (CompiledVersion each = this; rules == null; rules = each.peek()) {
      missing.push(each);
      each = requireNonNull(each.base);
    }
    for (CompiledVersion each : missing) {
      rules = each.makeFrom(rules);
    }
    return rules;
  }

  private @Nullable RuleSet peek() {
    RuleSet rules = kept;
    return rules != null ? rules : made.get();
  }

  private synchronized RuleSet makeFrom(RuleSet before) {
    RuleSet rules = peek();
    if (rules != null) {
      return rules;
    }
    rules = requireNonNull(revision).applyTo(before);
    CompiledVersion previous = requireNonNull(base);
    if (summary == null) {
      summary = new RuleSetSummary(rules, previous.summary());
      kept = rules;
      if (previous.base != null && previous.base.changes % KEPT_ONE_IN != 0) {
        previous.base.kept = null;
      }
    }
    made = new SoftReference<>(rules);
    return rules;
  }
}

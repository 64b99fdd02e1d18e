package obligo.monitor.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Remembers merges of templates, of which every triggering event needs a few. For one thread. */
public final class TemplateCache {
  private static final int ROWS = 1 << 12;

  private final @Nullable Template[] rows = new Template[3 * ROWS];

  /** A template that serves both. It equals {@code one} if that already does. */
  @SuppressWarnings("ReferenceEquality") // An equal object only costs working it out again.
  public Template merge(Template one, Template other, Plan plan) {
    if (one == other) {
      return one;
    }
    int row = 3 * (HashCommon.mix(31 * one.hashCode() + other.hashCode()) & (ROWS - 1));
    Template known = rows[row + 2];
    if (known != null && one.equals(rows[row]) && other.equals(rows[row + 1])) {
      return known;
    }
    Template merged = plan.intern(one.merge(other, Comparator.comparingInt(plan::numberOf)));
    // A row may stay for ever, and the template of an atom would keep its whole plan.
    if (one.atom() == null && other.atom() == null) {
      rows[row] = one;
      rows[row + 1] = other;
      rows[row + 2] = merged;
    }
    return merged;
  }
}

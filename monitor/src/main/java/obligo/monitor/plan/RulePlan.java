package obligo.monitor.plan;

import java.util.Arrays;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Reach;
import org.jspecify.annotations.Nullable;

/**
 * A formula, compiled. All rules with one formula and one type of trigger share it.
 *
 * @param flat the formula as {@link obligo.monitor.logic.FlatCode}, if it is of that kind
 * @param firstDue without a match, no watermark before this epoch can decide an instance. It counts
 *     from the instance's own, and may be {@link #AT_ONCE}
 * @param lookBack how many epochs before its own an instance can read
 * @param queries the numbers of the queries that the formula reads
 * @param windows for each of those, the epochs in which it is read
 * @param requests what must be asked for the formula to be judged, one for each join
 * @param subformulas the parts of the formula that may travel whole instead
 * @param hasDensePart whether one of those is {@linkplain Subformula#likelyDense likely to be
 *     dense}
 */
public record RulePlan(
    CoreFormula formula,
    int @Nullable [] flat,
    long firstDue,
    long lookBack,
    Reach reach,
    int[] queries,
    Window[] windows,
    Request[] requests,
    Subformula[] subformulas,
    boolean hasDensePart) {
  /** The first due of a formula that may be decided with no answer at all. */
  public static final long AT_ONCE = Long.MIN_VALUE;

  /** From the first epoch to the last, both counted from the instance's own. */
  public record Window(long first, long last) {
    Window hull(Window other) {
      return new Window(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  /** What one formula needs of one join. */
  public record Request(Join join, Template template) {}

  /** Reads what judging an instance will: see {@link obligo.model.Prefetch}. */
  public int prefetch() {
    return queries.length + (flat == null ? 0 : flat[flat.length - 1] + flat[flat.length / 2]);
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(queries) + Long.hashCode(reach.span());
  }
}

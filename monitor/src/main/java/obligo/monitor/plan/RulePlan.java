package obligo.monitor.plan;

import java.util.Arrays;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Reach;

/**
 * A formula, compiled. All rules with one formula and one type of trigger share it.
 *
 * @param queries the numbers of the queries that the formula reads
 * @param windows for each of those, the epochs in which it is read
 * @param requests what must be asked for the formula to be judged, one for each join
 * @param subformulas the parts of the formula that may travel whole instead
 */
public record RulePlan(
    CoreFormula formula,
    Reach reach,
    int[] queries,
    Window[] windows,
    Request[] requests,
    Subformula[] subformulas) {
  /** From the first epoch to the last, both counted from the instance's own. */
  public record Window(long first, long last) {
    Window hull(Window other) {
      return new Window(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  /** What one formula needs of one join. */
  public record Request(Join join, Template template) {}

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(queries) + Long.hashCode(reach.span());
  }
}

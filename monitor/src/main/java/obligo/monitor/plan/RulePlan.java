package obligo.monitor.plan;

import java.util.Arrays;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;

/**
 * A formula, compiled. All rules with one formula and one type of trigger share it.
 *
 * @param probes the numbers of the probes that the term reads
 * @param windows for each of those, the epochs in which it is read
 * @param requests what must be asked for the term to be judged, one for each join
 * @param subformulas the parts of the term that may travel whole instead
 */
public record RulePlan(
    Term term,
    Reach reach,
    int[] probes,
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
    return Arrays.hashCode(probes) + Long.hashCode(reach.span());
  }
}

package obligo.monitor.plan;

import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;

/**
 * A rule, compiled. All rules with one formula and one type of trigger share it.
 *
 * @param probes the numbers of the probes that the term reads
 * @param strands those of the probes, each once
 */
public record RulePlan(Term term, Reach reach, int[] probes, Strand[] strands) {
  @SuppressWarnings("ReferenceEquality") // A plan has one object for each strand.
  public boolean reads(Strand strand) {
    for (Strand each : strands) {
      if (each == strand) {
        return true;
      }
    }
    return false;
  }
}

package obligo.node.report;

import java.util.Locale;

/**
 * How many obligations owners have sent to other monitors.
 *
 * @param atoms those that ask for the matches of atoms
 * @param subformulas those that carry a subformula, and ask for its truth
 */
public record ObligationCounts(long atoms, long subformulas) {
  public static final ObligationCounts ZERO = new ObligationCounts(0, 0);

  public ObligationCounts plus(ObligationCounts other) {
    return new ObligationCounts(atoms + other.atoms, subformulas + other.subformulas);
  }

  public ObligationCounts minus(ObligationCounts other) {
    return new ObligationCounts(atoms - other.atoms, subformulas - other.subformulas);
  }

  public String describe() {
    return String.format(Locale.ROOT, "%,d as atoms, %,d as subformulas", atoms, subformulas);
  }
}

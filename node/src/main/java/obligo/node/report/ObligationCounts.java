package obligo.node.report;

import java.util.Locale;

/**
 * How many obligations owners have sent to other monitors.
 *
 * @param atoms those that ask for the matches of atoms
 */
public record ObligationCounts(long atoms) {
  public static final ObligationCounts ZERO = new ObligationCounts(0);

  public ObligationCounts plus(ObligationCounts other) {
    return new ObligationCounts(atoms + other.atoms);
  }

  public ObligationCounts minus(ObligationCounts other) {
    return new ObligationCounts(atoms - other.atoms);
  }

  public String describe() {
    return String.format(Locale.ROOT, "%,d", atoms);
  }
}

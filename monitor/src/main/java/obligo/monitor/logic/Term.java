package obligo.monitor.logic;

import java.util.List;
import obligo.model.Epochs;

/**
 * A formula in the core language, and equally a residual: what is left of one to prove. Its epochs
 * count from the epoch at which it is judged, and its atoms are numbered probes. {@link Terms}
 * builds them, simplified.
 */
public sealed interface Term {
  /** {@code UNKNOWN} is final: a gap or a close has put the truth out of reach. */
  enum Truth implements Term {
    TRUE,
    FALSE,
    UNKNOWN;

    Truth opposite() {
      return this == UNKNOWN ? this : this == TRUE ? FALSE : TRUE;
    }
  }

  /** A term that reads probes. Only these are ever negated. */
  sealed interface Claim extends Term {}

  /** At least {@code least} events match in the epochs {@code from..to}. */
  record Count(int probe, long from, long to, long least) implements Claim {}

  /** The probe holds at {@code least} nodes or more, in the epoch {@code at}. */
  record Nodes(int probe, boolean ofState, long at, long least) implements Claim {}

  /** A claim that looks ahead from the epoch {@code at}, for a goal in {@code from..to}. */
  sealed interface Future extends Claim {
    Operands operands();

    long at();

    long from();

    long to();
  }

  /** The goal holds at some j of {@code from..to}, and the hold at all of {@code at..j-1}. */
  record Until(Operands operands, long at, long from, long to) implements Future {}

  /**
   * A weak until: from {@code at} on, the hold lasts until the goal holds, or for ever. Written
   * with the other claims it would need one operand twice, and so double in size at each level of
   * nesting.
   */
  record Unless(Operands operands, long at) implements Future {
    @Override
    public long from() {
      return at;
    }

    @Override
    public long to() {
      return Epochs.FOREVER;
    }
  }

  /** The goal holds at some j of {@code at-to..at-from}, and the hold at all of {@code j+1..at}. */
  record Since(Operands operands, long at, long from, long to) implements Claim {}

  record Not(Claim claim) implements Term {}

  record And(List<Term> terms) implements Term {}

  record Or(List<Term> terms) implements Term {}
}

package obligo.monitor.logic;

import java.util.List;
import obligo.model.Epochs;

/**
 * A formula in the core language, and equally a residual: what is left of one to prove. Its epochs
 * count from the epoch at which it is judged, and its atoms are numbered queries. {@link Formulas}
 * builds them, simplified.
 */
public sealed interface CoreFormula {
  /** {@code UNKNOWN} is final: a gap or a close has put the truth out of reach. */
  enum Truth implements CoreFormula {
    TRUE,
    FALSE,
    UNKNOWN;

    static Truth of(boolean surely, boolean possibly) {
      return surely ? TRUE : possibly ? UNKNOWN : FALSE;
    }

    Truth opposite() {
      return this == UNKNOWN ? this : this == TRUE ? FALSE : TRUE;
    }
  }

  /** A formula that reads queries. Only these are ever negated. */
  sealed interface TemporalLiteral extends CoreFormula {}

  /** At least {@code least} events match in the epochs {@code from..to}. */
  record Count(int query, long from, long to, long least) implements TemporalLiteral {}

  /** The query holds at {@code least} nodes or more, in the epoch {@code at}. */
  record Nodes(int query, boolean ofState, long at, long least) implements TemporalLiteral {}

  /** A literal that looks ahead from the epoch {@code at}, for a goal in {@code from..to}. */
  sealed interface Future extends TemporalLiteral {
    Operands operands();

    long at();

    long from();

    long to();
  }

  /** The goal holds at some j of {@code from..to}, and the hold at all of {@code at..j-1}. */
  record Until(Operands operands, long at, long from, long to) implements Future {}

  /**
   * A weak until: from {@code at} on, the hold lasts until the goal holds, or for ever. Written
   * with the other literals it would need one operand twice, and so double in size at each level of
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
  record Since(Operands operands, long at, long from, long to) implements TemporalLiteral {}

  record Not(TemporalLiteral literal) implements CoreFormula {}

  record And(List<CoreFormula> formulas) implements CoreFormula {}

  record Or(List<CoreFormula> formulas) implements CoreFormula {}
}

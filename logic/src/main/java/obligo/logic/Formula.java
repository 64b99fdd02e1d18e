package obligo.logic;

import java.util.List;

/**
 * A formula over numbered slots, each of which stands for one atom of a rule. Build one with {@link
 * Formulas}, which simplifies it.
 *
 * <p>A window runs from {@code from} to {@code to} epochs after the epoch that is being judged,
 * both included. A window with no end has {@link obligo.model.Epochs#FOREVER}.
 */
public sealed interface Formula {
  /** The formulas directly inside this one. */
  default List<Formula> operands() {
    return List.of();
  }

  /** Something that reads a window. */
  interface Windowed {
    long from();

    long to();
  }

  /** The same at every epoch. {@code UNKNOWN} is what a gap leaves behind: unknown for good. */
  enum Constant implements Formula {
    FALSE,
    UNKNOWN,
    TRUE
  }

  /** The window holds at least so many of the slot's matches. It may reach into the past. */
  record Count(int slot, long from, long to, long atLeast) implements Formula, Windowed {}

  /** The slot's event or state holds at {@code atLeast} of the {@code among} nodes of its place. */
  record Nodes(int slot, boolean ofState, int among, int atLeast) implements Formula {}

  /** The {@link Glossary}'s condition of this number. It has a span for each of its aggregates. */
  record Holds(int condition, List<Span> spans) implements Formula {}

  record Span(int slot, long from, long to) implements Windowed {}

  record Not(Formula operand) implements Formula {
    @Override
    public List<Formula> operands() {
      return List.of(operand);
    }
  }

  record And(List<Formula> operands) implements Formula {}

  record Or(List<Formula> operands) implements Formula {}

  /** The operand holds at some epoch of the window: both "eventually" and "once". */
  record Sometime(long from, long to, Formula operand) implements Formula, Windowed {
    @Override
    public List<Formula> operands() {
      return List.of(operand);
    }
  }

  record Until(Formula hold, long from, long to, Formula goal) implements Formula, Windowed {
    @Override
    public List<Formula> operands() {
      return List.of(hold, goal);
    }
  }

  /** It is not written with {@link Until}, which would double an operand at each level. */
  record Unless(Formula hold, Formula goal) implements Formula {
    @Override
    public List<Formula> operands() {
      return List.of(hold, goal);
    }
  }

  /** Its window counts backwards, as in the text of a rule. */
  record Since(Formula hold, long from, long to, Formula goal) implements Formula, Windowed {
    @Override
    public List<Formula> operands() {
      return List.of(hold, goal);
    }
  }

  /** The operand at one fixed epoch, whichever is being judged. Residuals are made of these. */
  record At(long epoch, Formula operand) implements Formula {
    @Override
    public List<Formula> operands() {
      return List.of(operand);
    }
  }

  /**
   * The body holds for some match in the window, at its epoch, with it bound at this depth.
   *
   * @param positioned whether the body reads where and when the match is, and not only its fields
   */
  record Some(int slot, long from, long to, int depth, boolean positioned, Formula body)
      implements Formula, Windowed {
    @Override
    public List<Formula> operands() {
      return List.of(body);
    }

    Some within(long newFrom, long newTo) {
      return new Some(slot, newFrom, newTo, depth, positioned, body);
    }
  }

  /** The operand at the epoch of the event that is bound at this depth. */
  record From(int depth, Formula operand) implements Formula {
    @Override
    public List<Formula> operands() {
      return List.of(operand);
    }
  }
}

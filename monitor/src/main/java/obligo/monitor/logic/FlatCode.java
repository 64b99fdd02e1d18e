package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import obligo.monitor.logic.CoreFormula.Count;
import obligo.monitor.logic.CoreFormula.Nodes;
import obligo.monitor.logic.CoreFormula.TemporalLiteral;
import org.jspecify.annotations.Nullable;

/**
 * Writes a formula of the usual kind as one array of numbers, for the {@link FlatEvaluator}. As
 * objects it would lie in a dozen cache lines, each of which is found only through the last.
 *
 * <pre>
 * formula = (AND | OR) end formula...  |  NOT literal  |  literal         end: where the next begins
 * literal = atom  |  (UNTIL | SINCE) end at from to atoms atom... clauses clauses
 * atom    = (COUNT | EVENT_NODES | STATE_NODES) query from to least
 * clauses = count clause...                                    of the hold, and then of the goal
 * </pre>
 *
 * <p>An until or a since must have a window of at most 64 epochs, and none nested in it. Its
 * operands are in disjunctive normal form: one of the clauses must hold. Bit 2i of a clause asks
 * for atom i to hold, and bit 2i + 1 for it to fail.
 */
public final class FlatCode {
  static final int AND = 0;
  static final int OR = 1;
  static final int NOT = 2;
  static final int UNTIL = 3;
  static final int SINCE = 4;
  static final int COUNT = 5;
  static final int EVENT_NODES = 6;
  static final int STATE_NODES = 7;

  // Where the parts are, counted from the operator.
  static final int END = 1;
  static final int AT = 2;
  static final int WINDOW_FROM = 3;
  static final int WINDOW_TO = 4;
  static final int ATOMS = 5;
  static final int QUERY = 1;
  static final int FROM = 2;
  static final int TO = 3;
  static final int LEAST = 4;
  static final int ATOM_LENGTH = 5;

  static final int MOST_ATOMS = Integer.SIZE / 2;
  private static final int MOST_CLAUSES = 16;

  private final IntArrayList code = new IntArrayList();
  private boolean fits = true;

  private FlatCode() {}

  /** Null if the formula is not of that kind. */
  public static int @Nullable [] of(CoreFormula formula) {
    var writer = new FlatCode();
    writer.write(formula);
    return writer.fits ? writer.code.toIntArray() : null;
  }

  /** Where an until or a since has an atom. Its clauses begin in the place of one more. */
  static int atomOf(int literal, int number) {
    return literal + ATOMS + 1 + number * ATOM_LENGTH;
  }

  /** Reads the end of an atom's window. */
  static long last(int to) {
    return to == Integer.MAX_VALUE ? FOREVER : to;
  }

  private void write(CoreFormula formula) {
    switch (formula) {
      case CoreFormula.And(var all) -> writeAll(AND, all);
      case CoreFormula.Or(var any) -> writeAll(OR, any);
      case CoreFormula.Not(var literal) -> {
        code.add(NOT);
        write(literal);
      }
      case Count(int query, long from, long to, long least) -> add(COUNT, query, from, to, least);
      case Nodes(int query, boolean ofState, long at, long least) ->
          add(ofState ? STATE_NODES : EVENT_NODES, query, at, at, least);
      case CoreFormula.Until(var operands, long at, long from, long to) when to - at < Long.SIZE ->
          writeNested(UNTIL, operands, at, from, to);
      case CoreFormula.Since(var operands, long at, long from, long to) when to < Long.SIZE ->
          writeNested(SINCE, operands, at, from, to);
      default -> fits = false;
    }
  }

  private void writeAll(int operator, List<CoreFormula> parts) {
    int start = code.size();
    add(operator, 0);
    parts.forEach(this::write);
    code.set(start + END, code.size());
  }

  private void writeNested(int operator, Operands operands, long at, long from, long to) {
    List<TemporalLiteral> atoms = new ArrayList<>();
    IntList hold = clauses(operands.hold(), atoms);
    IntList goal = clauses(operands.goal(), atoms);
    if (fits) {
      int start = code.size();
      add(operator, 0, at, from, to, atoms.size());
      atoms.forEach(this::write);
      for (IntList clauses : List.of(hold, goal)) {
        code.add(clauses.size());
        code.addAll(clauses);
      }
      code.set(start + END, code.size());
    }
  }

  private IntList clauses(CoreFormula formula, List<TemporalLiteral> atoms) {
    IntList clauses =
        switch (formula) {
          case CoreFormula.Truth truth -> {
            fits &= truth != CoreFormula.Truth.UNKNOWN;
            yield truth == CoreFormula.Truth.TRUE ? IntList.of(0) : IntList.of();
          }
          case TemporalLiteral literal -> IntList.of(bitOf(literal, atoms));
          case CoreFormula.Not(var literal) -> IntList.of(bitOf(literal, atoms) << 1);
          case CoreFormula.And(var all) ->
              all.stream().map(each -> clauses(each, atoms)).reduce(IntList.of(0), this::both);
          case CoreFormula.Or(var any) ->
              IntArrayList.toList(
                  any.stream().flatMapToInt(each -> clauses(each, atoms).intStream()));
        };
    return limited(clauses);
  }

  private IntList both(IntList these, IntList those) {
    return limited(
        IntArrayList.toList(
            these.intStream().flatMap(one -> those.intStream().map(other -> one | other))));
  }

  private IntList limited(IntList clauses) {
    fits &= clauses.size() <= MOST_CLAUSES;
    return fits ? clauses : IntList.of();
  }

  /** Under an until or a since, an atom can count nodes, or ask for some event by a deadline. */
  private int bitOf(TemporalLiteral atom, List<TemporalLiteral> atoms) {
    fits &=
        atom instanceof Nodes
            || (atom instanceof Count count && count.least() == 1 && count.to() < FOREVER);
    if (fits && !atoms.contains(atom)) {
      atoms.add(atom);
      fits = atoms.size() <= MOST_ATOMS;
    }
    return fits ? 1 << (2 * atoms.indexOf(atom)) : 0;
  }

  /** Only {@code FOREVER} becomes the highest int. As a count, that is as far out of reach. */
  private void add(long... numbers) {
    for (long number : numbers) {
      fits &= number == FOREVER || Math.abs(number) < Integer.MAX_VALUE;
      code.add((int) Math.min(number, Integer.MAX_VALUE));
    }
  }
}

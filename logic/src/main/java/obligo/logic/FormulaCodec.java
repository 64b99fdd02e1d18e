package obligo.logic;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.logic.Formula.And;
import obligo.logic.Formula.At;
import obligo.logic.Formula.Constant;
import obligo.logic.Formula.Count;
import obligo.logic.Formula.From;
import obligo.logic.Formula.Holds;
import obligo.logic.Formula.Nodes;
import obligo.logic.Formula.Not;
import obligo.logic.Formula.Or;
import obligo.logic.Formula.Since;
import obligo.logic.Formula.Some;
import obligo.logic.Formula.Sometime;
import obligo.logic.Formula.Span;
import obligo.logic.Formula.Unless;
import obligo.logic.Formula.Until;

/**
 * Writes a formula out whole, so that reading it needs no table from the planner. Whoever stores
 * one must store what its slots stand for too.
 *
 * <pre>| a letter for the operator | its numbers, as zigzag varints | its operands |</pre>
 */
public final class FormulaCodec {
  /** Several times as deep as the checker lets a rule be. */
  private static final int DEEPEST = 1_000;

  private FormulaCodec() {}

  public static void write(Formula formula, ByteWriter out) {
    switch (formula) {
      case Constant.FALSE -> head(out, '0');
      case Constant.UNKNOWN -> head(out, '?');
      case Constant.TRUE -> head(out, '1');
      case Count(int slot, long from, long to, long atLeast) ->
          head(out, 'c', slot, from, to, atLeast);
      case Nodes(int slot, boolean ofState, int among, int atLeast) ->
          head(out, ofState ? 's' : 'n', slot, among, atLeast);

      case Holds(int condition, var spans) -> {
        head(out, 'h', condition, spans.size());
        spans.forEach(span -> numbers(out, span.slot(), span.from(), span.to()));
      }
      case Some(int slot, long from, long to, int depth, boolean positioned, _) ->
          head(out, positioned ? 'B' : 'b', slot, from, to, depth);
      case From(int depth, _) -> head(out, 'f', depth);
      case Not _ -> head(out, '!');
      case And(var operands) -> head(out, '&', operands.size());
      case Or(var operands) -> head(out, '|', operands.size());
      case Sometime(long from, long to, _) -> head(out, 'F', from, to);
      case Until(_, long from, long to, _) -> head(out, 'U', from, to);
      case Unless _ -> head(out, 'W');
      case Since(_, long from, long to, _) -> head(out, 'S', from, to);
      case At(long epoch, _) -> head(out, '@', epoch);
    }
    formula.operands().forEach(operand -> write(operand, out));
  }

  private static void head(ByteWriter out, char letter, long... numbers) {
    out.writeByte(letter);
    numbers(out, numbers);
  }

  private static void numbers(ByteWriter out, long... numbers) {
    for (long number : numbers) {
      out.writeZigzag(number);
    }
  }

  /** Throws {@link obligo.model.BadInput} unless the bytes are a formula over so many slots. */
  public static Formula read(ByteReader in, int slots) {
    return read(in, slots, DEEPEST);
  }

  private static Formula read(ByteReader in, int slots, int levels) {
    if (levels == 0) {
      throw in.bad("a formula is nested too deeply");
    }
    int below = levels - 1;
    int letter = in.readByte();
    return switch (letter) {
      case '0' -> Constant.FALSE;
      case '?' -> Constant.UNKNOWN;
      case '1' -> Constant.TRUE;
      case 'c' -> new Count(below(in, slots), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case 's', 'n' -> new Nodes(below(in, slots), letter == 's', count(in), count(in));

      case 'h' -> {
        int condition = count(in);
        List<Span> spans = new ArrayList<>();
        for (int left = count(in); left > 0; left--) {
          spans.add(new Span(below(in, slots), in.readZigzag(), in.readZigzag()));
        }
        yield new Holds(condition, List.copyOf(spans));
      }
      case 'b', 'B' ->
          new Some(
              below(in, slots),
              in.readZigzag(),
              in.readZigzag(),
              count(in),
              letter == 'B',
              read(in, slots, below));
      case 'f' -> new From(count(in), read(in, slots, below));
      case '!' -> new Not(read(in, slots, below));
      case '&', '|' -> {
        List<Formula> operands = new ArrayList<>();
        for (int left = count(in); left > 0; left--) {
          operands.add(read(in, slots, below));
        }
        yield letter == '&' ? Formulas.and(operands) : Formulas.or(operands);
      }
      case 'F' -> new Sometime(in.readZigzag(), in.readZigzag(), read(in, slots, below));
      case 'U', 'S' -> {
        long from = in.readZigzag();
        long to = in.readZigzag();
        Formula hold = read(in, slots, below);
        Formula goal = read(in, slots, below);
        yield letter == 'U' ? new Until(hold, from, to, goal) : new Since(hold, from, to, goal);
      }
      case 'W' -> new Unless(read(in, slots, below), read(in, slots, below));
      case '@' -> new At(in.readZigzag(), read(in, slots, below));
      default -> throw in.bad("a formula has the unknown operator " + letter);
    };
  }

  private static int count(ByteReader in) {
    return below(in, Integer.MAX_VALUE);
  }

  private static int below(ByteReader in, int limit) {
    long number = in.readZigzag();
    if (number < 0 || number >= limit) {
      throw in.bad("a formula has the number " + number + ", which is out of range");
    }
    return (int) number;
  }
}

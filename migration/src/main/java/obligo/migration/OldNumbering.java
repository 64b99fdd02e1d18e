package obligo.migration;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.language.Formula.Atom;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.migration.OldFormula.Count;
import obligo.migration.OldFormula.Junction;
import obligo.migration.OldFormula.Literal;
import obligo.migration.OldFormula.Nodes;
import obligo.migration.OldFormula.Not;
import obligo.migration.OldFormula.Operands;
import obligo.migration.OldFormula.Since;
import obligo.migration.OldFormula.Truth;
import obligo.migration.OldFormula.Unless;
import obligo.migration.OldFormula.Until;
import obligo.model.EventType;

/**
 * The numbers that the old planner gave to the atoms of one version of the rules, and to the
 * operands of its temporal operators. Each got the next number when it was first met. A stored
 * residual has nothing but these numbers, so this must never change.
 */
final class OldNumbering {
  private enum Tag {
    UNKNOWN,
    COUNT,
    NODES,
    UNTIL,
    SINCE,
    NOT,
    AND,
    OR,
    UNLESS
  }

  private record Query(Optional<EventType> trigger, Atom atom, boolean isByNode) {}

  private final Numbers<Query> queries = new Numbers<>();
  private final Numbers<Operands> operands = new Numbers<>();

  OldNumbering(RuleSet rules) {
    for (Rule rule : rules.rules()) {
      var lowering = new OldLowering();
      Optional<EventType> trigger =
          rule.trigger() instanceof Trigger.OnEvent on ? Optional.of(on.type()) : Optional.empty();
      var _ = number(lowering.lower(rule.formula()), lowering, trigger);
    }
  }

  Atom atom(int number) {
    return queries.inOrder.get(number).atom();
  }

  /** Reads a stored residual: a tag, and then its numbers, or its count of parts and those. */
  OldFormula read(ByteReader in) {
    return switch (Tag.values()[in.readBelow(Tag.values().length)]) {
      case UNKNOWN -> Truth.UNKNOWN;
      case COUNT -> new Count(queries.read(in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case NODES -> {
        int atom = queries.read(in);
        var _ = in.readZigzag(); // Whether it is of a state, which the atom says too.
        yield new Nodes(atom, in.readZigzag(), in.readZigzag());
      }
      case UNTIL -> new Until(readOperands(in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case UNLESS -> new Unless(readOperands(in), in.readZigzag());
      case SINCE -> new Since(readOperands(in), in.readZigzag(), in.readZigzag(), in.readZigzag());
      case NOT -> {
        List<OldFormula> parts = readParts(in);
        if (parts.size() != 1 || !(parts.getFirst() instanceof Literal literal)) {
          throw in.bad("a residual negates something other than one literal");
        }
        yield new Not(literal);
      }
      case AND -> new Junction(Truth.TRUE, readParts(in));
      case OR -> new Junction(Truth.FALSE, readParts(in));
    };
  }

  private Operands readOperands(ByteReader in) {
    return operands.inOrder.get(operands.read(in));
  }

  private List<OldFormula> readParts(ByteReader in) {
    int count = in.readCount();
    return Stream.generate(() -> read(in)).limit(count).toList();
  }

  private OldFormula number(OldFormula formula, OldLowering lowering, Optional<EventType> trigger) {
    return formula.withLiterals(
        literal ->
            switch (literal) {
              case Count(int atom, long from, long to, long least) ->
                  new Count(
                      queries.of(new Query(trigger, lowering.atom(atom), false)), from, to, least);
              case Nodes(int atom, long at, long least) ->
                  new Nodes(queries.of(new Query(trigger, lowering.atom(atom), true)), at, least);
              case Until(var sides, long at, long from, long to) ->
                  new Until(number(sides, lowering, trigger), at, from, to);
              case Unless(var sides, long at) -> new Unless(number(sides, lowering, trigger), at);
              case Since(var sides, long at, long from, long to) ->
                  new Since(number(sides, lowering, trigger), at, from, to);
            });
  }

  private Operands number(Operands sides, OldLowering lowering, Optional<EventType> trigger) {
    var numbered =
        new Operands(
            number(sides.hold(), lowering, trigger), number(sides.goal(), lowering, trigger));
    return operands.inOrder.get(operands.of(numbered));
  }

  private static final class Numbers<T> {
    final List<T> inOrder = new ArrayList<>();
    private final Map<T, Integer> numbers = new HashMap<>();

    int of(T thing) {
      int number = numbers.computeIfAbsent(thing, _ -> inOrder.size());
      if (number == inOrder.size()) {
        inOrder.add(thing);
      }
      return number;
    }

    int read(ByteReader in) {
      long number = in.readZigzag();
      if (number < 0 || number >= inOrder.size()) {
        throw in.bad("a residual reads something that its rules do not");
      }
      return (int) number;
    }
  }
}

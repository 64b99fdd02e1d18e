package obligo.engine.explain;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.engine.explain.Term.Kind;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.TextPattern;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.logic.Occurrence;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.FieldType;
import obligo.model.Topology;

/** Writes a test that names no bound field as a {@link Term}, and reads it back. */
final class Terms {
  private final Topology topology;
  private final EventType type;
  private Occurrence trigger;

  Terms(Topology topology, EventType type, Occurrence trigger) {
    this.topology = topology;
    this.type = type;
    this.trigger = trigger;
  }

  /** Where the trigger is, as far as the terms that were read have said. */
  Occurrence trigger() {
    return trigger;
  }

  Term write(Condition test) {
    return switch (test) {
      case Condition.Compare(var left, var comparison, var right) ->
          new Term(Kind.COMPARE, comparison.name(), List.of(write(left), write(right)));
      case Condition.In(var value, boolean negated, var options) ->
          new Term(
              negated ? Kind.NOT_IN : Kind.IN,
              "",
              Stream.concat(Stream.of(value), options.stream()).map(this::write).toList());
      case Condition.Like(var field, TextPattern(String pattern, boolean anyCase)) ->
          new Term(anyCase ? Kind.LIKE_ANY_CASE : Kind.LIKE, pattern, List.of(write(field)));
      case Condition.Has(var field) -> new Term(Kind.HAS, "", List.of(write(field)));
      case Condition.Before _ -> position(Kind.BEFORE);
      case Condition.After _ -> position(Kind.AFTER);
      case Condition.Negation(var operand) -> joined(Kind.NOT, List.of(operand));
      case Condition.All(var operands) -> joined(Kind.ALL, operands);
      case Condition.Any(var operands) -> joined(Kind.ANY, operands);
    };
  }

  private Term joined(Kind kind, List<Condition> operands) {
    return new Term(kind, "", operands.stream().map(this::write).toList());
  }

  private Term position(Kind kind) {
    return new Term(
        kind,
        "",
        LongStream.of(trigger.node(), trigger.epoch(), trigger.position())
            .mapToObj(number -> Term.leaf(Kind.NUMBER, Long.toString(number)))
            .toList());
  }

  private Term write(Value value) {
    return switch (value) {
      case Value.OwnField(var field) -> Term.leaf(Kind.FIELD, field.name());
      case Value.Numeral(var number) -> Term.leaf(Kind.NUMBER, number.toPlainString());
      case Value.Constant(var its, var literal) ->
          new Term(
              Kind.CONSTANT,
              its.name(),
              List.of(Term.leaf(Kind.TEXT, Literals.write(literal, Literals.of(its), topology))));
      case Value.Arithmetic(var left, var operator, var right) ->
          new Term(Kind.ARITHMETIC, operator.name(), List.of(write(left), write(right)));
      case Value.BoundField _, Value.Aggregate _ ->
          throw new IllegalArgumentException("a node cannot read " + value);
    };
  }

  /** Throws {@link BadInput} if it is no test of this type of event. */
  Condition read(Term term) {
    return switch (term.kind()) {
      case COMPARE ->
          new Condition.Compare(value(term, 0), named(Comparison.values(), term), value(term, 1));
      case IN, NOT_IN ->
          new Condition.In(
              value(term, 0),
              term.kind() == Kind.NOT_IN,
              term.operands().stream().skip(1).map(this::value).toList());
      case LIKE, LIKE_ANY_CASE ->
          new Condition.Like(
              field(operand(term, 0)),
              new TextPattern(term.text(), term.kind() == Kind.LIKE_ANY_CASE));
      case HAS -> new Condition.Has(field(operand(term, 0)));
      case BEFORE -> new Condition.Before(placed(term));
      case AFTER -> new Condition.After(placed(term));
      case NOT -> new Condition.Negation(read(operand(term, 0)));
      case ALL -> new Condition.All(term.operands().stream().map(this::read).toList());
      case ANY -> new Condition.Any(term.operands().stream().map(this::read).toList());
      default -> throw Lookup.unknown(term.kind().name());
    };
  }

  private Variable placed(Term term) {
    trigger =
        new Occurrence(
            Event.UNDECLARED,
            number(operand(term, 0)).intValue(),
            number(operand(term, 1)).longValue(),
            number(operand(term, 2)).intValue());
    return new Variable(0, "trigger", type);
  }

  private Value value(Term term, int operand) {
    return value(operand(term, operand));
  }

  private Value value(Term term) {
    return switch (term.kind()) {
      case FIELD -> field(term);
      case NUMBER -> new Value.Numeral(number(term));
      case CONSTANT -> {
        FieldType its = named(FieldType.values(), term);
        String text = operand(term, 0).text();
        yield new Value.Constant(its, Lookup.read(text, Literals.of(its), topology));
      }
      case ARITHMETIC -> arithmetic(term);
      default -> throw Lookup.unknown(term.kind().name());
    };
  }

  private Value arithmetic(Term term) {
    Value.Operator operator = named(Value.Operator.values(), term);
    boolean divides = operator == Value.Operator.DIVIDE || operator == Value.Operator.REMAINDER;
    if (divides && number(operand(term, 1)).signum() <= 0) {
      throw new BadInput("a divisor must be above 0");
    }
    return new Value.Arithmetic(value(term, 0), operator, value(term, 1));
  }

  private Value.OwnField field(Term term) {
    return new Value.OwnField(Lookup.field(type, term.text()));
  }

  private static BigDecimal number(Term term) {
    if (term.kind() != Kind.NUMBER || !term.text().matches("-?[0-9]{1,99}(\\.[0-9]{1,99})?")) {
      throw Lookup.unknown(term.text());
    }
    return new BigDecimal(term.text());
  }

  private static Term operand(Term term, int place) {
    if (place >= term.operands().size()) {
      throw new BadInput(term.kind() + " lacks an operand");
    }
    return term.operands().get(place);
  }

  private static <E extends Enum<E>> E named(E[] all, Term term) {
    return Arrays.stream(all)
        .filter(each -> each.name().equals(term.text()))
        .findFirst()
        .orElseThrow(() -> Lookup.unknown(term.text()));
  }
}

package obligo.planner;

import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Sha256;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.model.Field;

/**
 * Spells out content for a {@link QueryName}. Names are stored, so a spelling must never change,
 * and it uses only what a rule's text says: no ids, slots or ordinals.
 */
final class Naming implements ValueSink {
  private final ByteWriter out = new ByteWriter();

  Naming(String kind) {
    text(kind);
  }

  @Override
  public void word(long word) {
    out.writeZigzag(word);
  }

  @Override
  public void text(String text) {
    out.writeText(text);
  }

  Naming with(String text) {
    text(text);
    return this;
  }

  Naming with(QueryName name) {
    name.write(out);
    return this;
  }

  Naming with(Field field) {
    return with(field.name()).with(field.declared().toString());
  }

  Naming with(Place place) {
    return switch (place) {
      case Place.Here _ -> with("here");
      case Place.Named named -> with("named").with(named.name());
      case Place.Addressed(var field) -> with("addressed").with(field);
      case Place.OfBound(var event, var field) -> with("bound").with(event).with(field);
    };
  }

  Naming with(Report report) {
    return fields(report.projection().fields())
        .with(report.summary() == null ? "" : report.summary().name());
  }

  /**
   * Only the trigger's name is left out, so that rules which differ in that share their queries.
   */
  private Naming with(Variable event) {
    word(event.depth());
    return event.isTrigger() ? this : with(event.name()).with(event.type().name());
  }

  private Naming with(Condition condition) {
    return switch (condition) {
      case Condition.Compare(var left, var comparison, var right) ->
          with(comparison.symbol()).with(left).with(right);
      case Condition.In(var value, boolean negated, var options) -> {
        with(negated ? "not in" : "in").with(value).word(options.size());
        options.forEach(this::with);
        yield this;
      }
      case Condition.Like(var field, var pattern) ->
          with(pattern.ignoringCase() ? "like ignoring case" : "like")
              .with(field)
              .with(pattern.pattern());
      case Condition.Has(var field) -> with("has").with(field);
      case Condition.Before(var event) -> with("before").with(event);
      case Condition.After(var event) -> with("after").with(event);
      case Condition.Negation(var operand) -> with("not").with(operand);
      case Condition.All(var operands) -> with("and").conditions(operands);
      case Condition.Any(var operands) -> with("or").conditions(operands);
    };
  }

  /** An aggregate's atom and window are spelt by the formula that it stands in. */
  private Naming with(Value value) {
    return switch (value) {
      case Value.Numeral(var number) -> with("number").with(number.toPlainString());
      case Value.Constant(var type, var literal) -> {
        with("constant").with(type.name()).literal(literal);
        yield this;
      }
      case Value.OwnField(var field) -> with("own").with(field);
      case Value.BoundField(var event, var field) -> with("bound").with(event).with(field);
      case Value.Arithmetic(var left, var operator, var right) ->
          with(operator.symbol()).with(left).with(right);
      case Value.NodeCount _ -> with("nodes");
      case Value.EventCount _ -> with("count");
      case Value.FieldSummary(var summary, _, var field, _) -> with(summary.name()).with(field);
    };
  }

  Naming conditions(List<Condition> conditions) {
    word(conditions.size());
    conditions.forEach(this::with);
    return this;
  }

  Naming fields(List<Field> fields) {
    word(fields.size());
    fields.forEach(this::with);
    return this;
  }

  Naming tests(List<FieldTest> tests) {
    word(tests.size());
    for (FieldTest test : tests) {
      switch (test) {
        case FieldTest.Constant(var field, var comparison, var value) ->
            with("constant").with(field).with(comparison.symbol()).literal(value);
        case FieldTest.Bound(var field, var comparison, var parameter) ->
            with("bound").with(field).with(comparison.symbol()).with(parameter);
        case FieldTest.General(var condition) -> with("general").with(condition);
        case FieldTest.OneOf(var field, var values) -> {
          with("in").with(field).word(values.size());
          values.forEach(this::literal);
        }
      }
    }
    return this;
  }

  QueryName name() {
    return QueryName.read(new ByteReader(Sha256.begin().digest(out.toByteArray())));
  }
}

package obligo.planner;

import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Sha256;
import obligo.language.BasicForms;
import obligo.language.FieldTest;
import obligo.language.Place;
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
    return with(field.name()).with(field.type().name());
  }

  Naming with(Place place) {
    return switch (place) {
      case Place.Here _ -> with("here");
      case Place.Named named -> with("named").with(named.name());
      case Place.Addressed(var field) -> with("addressed").with(field);
      default -> throw BasicForms.unexpected(place);
    };
  }

  Naming fields(List<Field> fields) {
    word(fields.size());
    fields.forEach(this::with);
    return this;
  }

  Naming tests(List<FieldTest> tests) {
    word(tests.size());
    for (FieldTest test : tests) {
      switch (test.simple()) {
        case FieldTest.Constant(var field, var comparison, var value) ->
            with("constant").with(field).with(comparison.symbol()).literal(value);
        case FieldTest.Bound(var field, var comparison, var parameter) ->
            with("bound").with(field).with(comparison.symbol()).with(parameter);
        case FieldTest.OneOf(var field, var values) -> {
          with("in").with(field).word(values.size());
          values.forEach(this::literal);
        }
      }
    }
    return this;
  }

  ByteWriter out() {
    return out;
  }

  QueryName name() {
    return QueryName.read(new ByteReader(Sha256.begin().digest(out.toByteArray())));
  }
}

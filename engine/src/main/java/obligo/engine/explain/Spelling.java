package obligo.engine.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula.Atom;
import obligo.language.Literal;
import obligo.language.Value;
import obligo.logic.Bindings;
import obligo.logic.Mentions;
import obligo.logic.Occurrence;
import obligo.model.Epochs;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.planner.Query;
import obligo.planner.ValueSink;
import org.jspecify.annotations.Nullable;

/** Spells out the lookups of one instance, with its values in place of the bound fields. */
record Spelling(PlannedRule rule, ExplainedInstance subject) {
  private static final Condition NEVER = new Condition.Any(List.of());

  Question questionOf(obligo.planner.Lookup planned, long knownFrom) {
    int slot = rule.atoms.slotOf(planned);
    Atom atom = rule.atoms.atom(slot);
    boolean isWorthAsking = planned.isWorthAsking(subject.trigger());
    List<FieldTest> tests = isWorthAsking ? testsOf(atom, slot, planned) : List.of();
    List<Lookup.Test> simple = new ArrayList<>();
    List<Term> general = new ArrayList<>();
    for (FieldTest test : tests) {
      switch (test) {
        case FieldTest.Simple plain -> simple.add(Lookup.spelt(plain, subject));
        case FieldTest.General(var condition) ->
            general.add(new Terms(rule.topology(), typeOf(planned), trigger()).write(condition));
      }
    }
    var lookup =
        new Lookup(
            planned.slot(),
            Phrases.subjectOf(atom),
            simple,
            general,
            planned.query() instanceof Query.Events events && events.reported() != null
                ? List.of(
                    events.reported().projection().fields().stream().map(Field::name).toList())
                : List.of(),
            Math.max(0, subject.epoch() + planned.first()),
            Epochs.plus(subject.epoch(), planned.last()));
    return new Question(
        lookup,
        rule.phrases.asked(lookup.name(), tests, subject.trigger()),
        planned.query() instanceof Query.States,
        isWorthAsking ? subject.nodesOf(planned.place()) : List.of(),
        knownFrom);
  }

  /** All but those that only the owner can do. */
  private List<FieldTest> testsOf(Atom atom, int slot, obligo.planner.Lookup planned) {
    List<Condition> owners =
        rule.plan.glossary() == null
            ? List.of()
            : rule.plan.glossary().atoms().get(slot).ownersTests();
    List<FieldTest> tests = new ArrayList<>();
    for (FieldTest test : atom.tests()) {
      if (!(test instanceof FieldTest.General(var condition))) {
        tests.add(test);
      } else if (!owners.contains(condition)) {
        boolean isKey =
            planned.query() instanceof Query.States || Mentions.goesBeyondTrigger(condition);
        tests.add(
            isKey
                ? keyTest((Condition.Compare) condition, planned)
                : new FieldTest.General(filledIn(condition)));
      }
    }
    return tests;
  }

  private FieldTest keyTest(Condition.Compare equality, obligo.planner.Lookup planned) {
    Field field = ((Value.OwnField) equality.left()).field();
    List<Field> key =
        planned.query() instanceof Query.Events events
            ? events.index().key()
            : ((Query.States) planned.query()).state().fromKey();
    var sink = new OneLiteral();
    planned.keyParts().get(key.indexOf(field)).write(subject.trigger(), sink);
    Literal value = Objects.requireNonNull(sink.value);
    // The planner gives a value of another type for one that the field cannot hold.
    return value instanceof Literal.Text == (field.type() == FieldType.TEXT)
        ? new FieldTest.Constant(field, Comparison.EQUAL, value)
        : new FieldTest.General(NEVER);
  }

  private Condition filledIn(Condition test) {
    return switch (test) {
      case Condition.Negation(var operand) -> new Condition.Negation(filledIn(operand));
      case Condition.All(var all) -> new Condition.All(all.stream().map(this::filledIn).toList());
      case Condition.Any(var all) -> new Condition.Any(all.stream().map(this::filledIn).toList());
      case Condition.Before _, Condition.After _ -> test;
      default -> comparisonFilledIn(test);
    };
  }

  private Condition comparisonFilledIn(Condition test) {
    if (test.leaves().noneMatch(Value.OwnField.class::isInstance)) {
      boolean holds =
          Bindings.of(trigger()).test(List.of(test), trigger()) == obligo.language.Truth.TRUE;
      return holds ? new Condition.All(List.of()) : NEVER;
    }
    if (Mentions.fields(test.leaves()).anyMatch(it -> it.field().isAbsentIn(subject.trigger()))) {
      return NEVER;
    }
    return switch (test) {
      case Condition.Compare(var left, var comparison, var right) ->
          new Condition.Compare(filledIn(left), comparison, filledIn(right));
      case Condition.In(var value, boolean negated, var options) ->
          new Condition.In(filledIn(value), negated, options);
      default -> test;
    };
  }

  private Value filledIn(Value value) {
    return switch (value) {
      case Value.BoundField(_, var field) when field.type() == FieldType.INT ->
          new Value.Numeral(field.number(subject.trigger().words()[field.slot()]));
      case Value.BoundField(_, var field) ->
          new Value.Constant(field.type(), Literal.of(subject.trigger(), field));
      case Value.Arithmetic(var left, var operator, var right) ->
          new Value.Arithmetic(filledIn(left), operator, filledIn(right));
      default -> value;
    };
  }

  private Occurrence trigger() {
    return new Occurrence(subject.trigger(), subject.node(), subject.epoch(), subject.index());
  }

  static EventType typeOf(obligo.planner.Lookup planned) {
    return planned.query() instanceof Query.Events events
        ? events.index().type()
        : ((Query.States) planned.query()).state().from();
  }

  /** Takes a computed part of a key, which comes as a literal. */
  private static final class OneLiteral implements ValueSink {
    private @Nullable Literal value;

    @Override
    public void literal(Literal literal) {
      value = literal;
    }

    @Override
    public void word(long word) {
      value = new Literal.Word(word);
    }

    @Override
    public void text(String text) {
      value = new Literal.Text(text);
    }
  }
}

package obligo.verdicts.triggers;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.language.Value;
import obligo.language.Window;
import obligo.model.Layout;

/**
 * A hash of what rules mean, the same in every process, to catch one that was started with other
 * files. Descriptions and labels are left out: they change no verdict.
 */
public final class RuleSetHash {
  private final HashStream64 hash = Hashing.xxh3_64().hashStream();

  private RuleSetHash() {}

  /** What a monitor and its partition must agree on. Later versions come from the log. */
  public static long of(Layout layout, Rulebook rulebook) {
    var print = new RuleSetHash();
    print.hash.putLong(TriggerCache.rulesHashOf(rulebook.versions().getFirst().ruleSet()));
    layout.partitionOfNode().forEach(print.hash::putInt);
    return print.hash.putInt(layout.partitions()).getAsLong();
  }

  static long of(RuleSet ruleSet) {
    var print = new RuleSetHash();
    HashStream64 hash = print.hash;
    ruleSet.topology().nodes().forEach(hash::putString);
    ruleSet.topology().groups().forEach((name, members) -> hash.putString(name + members));
    for (var type : ruleSet.schema().types()) {
      hash.putString(type.name());
      type.fields().forEach(field -> hash.putString(field.name()).putInt(field.type().ordinal()));
      type.fields().stream()
          .filter(field -> !field.declared().isPlain())
          .forEach(field -> hash.putString(field.name() + field.declared()));
    }
    for (var state : ruleSet.states()) {
      hash.putInt(state.from().id()).putInt(state.to().id());
      state.fromKey().forEach(field -> hash.putString(field.name()));
    }
    if (ruleSet.epochMillis() != RuleSet.DEFAULT_EPOCH_MILLIS) {
      hash.putLong(ruleSet.epochMillis());
    }
    ruleSet.rules().forEach(print::rule);
    return hash.getAsLong();
  }

  private void rule(Rule rule) {
    hash.putString(rule.name());
    switch (rule.trigger()) {
      case Trigger.OnStart _ -> hash.putInt(-1);
      case Trigger.OnEpoch _ -> hash.putInt(-2);
      case Trigger.OnEvent on -> atom(on.type().id(), on.tests(), on.place());
    }
    formula(rule.formula());
  }

  private void formula(Formula formula) {
    switch (formula) {
      case Formula.EventAtom(var type, var tests, var place) -> atom(type.id(), tests, place);
      case Formula.StateAtom(var state, var tests, var place) -> atom(~state.id(), tests, place);
      case Formula.Nodes(var atom, var comparison, long bound) ->
          operator("nodes" + comparison.symbol() + bound, List.of(atom));
      case Formula.Count(var window, var atom, var comparison, long bound) ->
          temporal("count" + comparison.symbol() + bound, window, atom);
      case Formula.Not(var operand) -> operator("not", List.of(operand));
      case Formula.And(var operands) -> operator("and", operands);
      case Formula.Or(var operands) -> operator("or", operands);
      case Formula.Implies(var left, var right) -> operator("implies", List.of(left, right));
      case Formula.Eventually(var window, var operand) -> temporal("eventually", window, operand);
      case Formula.Always(var window, var operand) -> temporal("always", window, operand);
      case Formula.Once(var window, var operand) -> temporal("once", window, operand);
      case Formula.Historically(var window, var operand) ->
          temporal("historically", window, operand);
      case Formula.Until(var hold, var window, var goal) -> temporal("until", window, hold, goal);
      case Formula.Unless(var hold, var goal) -> operator("unless", List.of(hold, goal));
      case Formula.Since(var hold, var window, var goal) -> temporal("since", window, hold, goal);
      case Formula.Constant(boolean value) -> hash.putString(String.valueOf(value));
      case Formula.Holds(var condition) -> condition(condition);
      case Formula.Some(var window, _, var atom, var body) -> temporal("some", window, atom, body);
      case Formula.From(var event, var operand) ->
          operator("from" + event.depth(), List.of(operand));
    }
  }

  private void temporal(String name, Window window, Formula... operands) {
    hash.putLong(window.from()).putLong(window.to());
    operator(name, List.of(operands));
  }

  private void operator(String name, List<Formula> operands) {
    hash.putString(name).putInt(operands.size());
    operands.forEach(this::formula);
  }

  private void atom(int subject, List<FieldTest> tests, Place place) {
    hash.putInt(subject).putInt(tests.size());
    tests.forEach(this::test);
    hash.putString(
        switch (place) {
          case Place.Named named -> named.name();
          case Place.Here _ -> "here";
          case Place.Addressed addressed -> "." + addressed.triggerField().name();
          case Place.OfBound(var event, var field) -> event.depth() + "." + field.name();
        });
  }

  private void test(FieldTest test) {
    if (test instanceof FieldTest.Simple simple) {
      hash.putString(simple.field().name());
    }
    switch (test) {
      case FieldTest.Constant(_, var comparison, var value) -> {
        hash.putString(comparison.symbol());
        literal(value);
      }
      case FieldTest.OneOf(_, var values) -> {
        hash.putInt(values.size());
        values.forEach(this::literal);
      }
      case FieldTest.Bound(_, var comparison, var field) ->
          hash.putString(comparison.symbol() + field.name());
      case FieldTest.General(var condition) -> condition(condition);
    }
  }

  private void condition(Condition condition) {
    switch (condition) {
      case Condition.Compare(var left, var comparison, var right) ->
          values(comparison.symbol(), List.of(left, right));
      case Condition.In(var value, boolean negated, var options) -> {
        values(negated ? "not in" : "in", options);
        value(value);
      }
      case Condition.Like(var field, var pattern) ->
          values("like " + pattern.ignoringCase() + pattern.pattern(), List.of(field));
      case Condition.Has(var field) -> values("has", List.of(field));
      case Condition.Before(var event) -> hash.putString("before" + event.depth());
      case Condition.After(var event) -> hash.putString("after" + event.depth());
      case Condition.Negation(var operand) -> conditions("not", List.of(operand));
      case Condition.All(var operands) -> conditions("and", operands);
      case Condition.Any(var operands) -> conditions("or", operands);
    }
  }

  private void conditions(String name, List<Condition> operands) {
    hash.putString(name).putInt(operands.size());
    operands.forEach(this::condition);
  }

  private void values(String name, List<Value> operands) {
    hash.putString(name).putInt(operands.size());
    operands.forEach(this::value);
  }

  private void value(Value value) {
    switch (value) {
      case Value.Numeral(var number) -> hash.putString(number.toPlainString());
      case Value.Constant(_, var literal) -> literal(literal);
      case Value.OwnField(var field) -> hash.putString(field.name());
      case Value.BoundField(var event, var field) ->
          hash.putString(event.depth() + "." + field.name());
      case Value.Arithmetic(var left, var operator, var right) ->
          values(operator.symbol(), List.of(left, right));
      case Value.NodeCount(var atom) -> operator("nodes", List.of(atom));
      case Value.EventCount(var window, var atom) -> temporal("count", window, atom);
      case Value.FieldSummary(var summary, var window, var field, var atom) ->
          temporal(summary + " " + field.name(), window, atom);
    }
  }

  private void literal(Literal literal) {
    switch (literal) {
      case Literal.Word(long value) -> hash.putLong(value);
      case Literal.Uuid(long high, long low) -> hash.putLong(high).putLong(low);
      case Literal.Text(String value) -> hash.putString(value);
    }
  }
}

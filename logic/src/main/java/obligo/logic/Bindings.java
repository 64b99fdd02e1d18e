package obligo.logic;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Condition;
import obligo.language.Conditions;
import obligo.language.Conditions.Reading;
import obligo.language.Truth;
import obligo.language.Value;
import org.jspecify.annotations.Nullable;

/**
 * The events that are bound at some point of a formula, innermost first.
 *
 * @param depth that of the {@link obligo.language.Variable} which the event is bound to
 */
public record Bindings(int depth, Occurrence event, @Nullable Bindings outer) {
  public static Bindings of(Occurrence trigger) {
    return new Bindings(0, trigger, null);
  }

  public Bindings with(int innerDepth, Occurrence inner) {
    return new Bindings(innerDepth, inner, this);
  }

  Occurrence get(int wanted) {
    return wanted == depth ? event : requireNonNull(outer).get(wanted);
  }

  List<Occurrence> all() {
    List<Occurrence> all = outer == null ? new ArrayList<>() : outer.all();
    all.add(event);
    return all;
  }

  /** Works out a value that names only bound events. */
  public Reading read(Value value) {
    return value instanceof Value.BoundField(var variable, var field)
        ? get(variable.depth()).read(field)
        : Conditions.read(value, leaf -> read((Value.BoundField) leaf));
  }

  /** Whether an event, or a stand-in, passes all of these tests. */
  public Truth test(List<Condition> tests, Occurrence own) {
    return Conditions.all(
        tests,
        new Conditions.Facts() {
          @Override
          public Reading read(Value leaf) {
            return leaf instanceof Value.OwnField(var field)
                ? own.read(field)
                : Bindings.this.read(leaf);
          }

          @Override
          public Truth order(Condition test) {
            return test instanceof Condition.Before(var other)
                ? own.precedes(get(other.depth()))
                : get(((Condition.After) test).event().depth()).precedes(own);
          }
        });
  }
}

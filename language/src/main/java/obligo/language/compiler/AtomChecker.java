package obligo.language.compiler;

import static obligo.language.compiler.Tokens.word;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.State;
import obligo.language.Value;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.AtomContext;
import obligo.language.syntax.OblParser.PlaceContext;
import obligo.language.syntax.OblParser.TestContext;
import obligo.language.syntax.OblParser.TestsContext;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;

/** Resolves and checks atoms: their tests and places. */
record AtomChecker(Scope scope) {
  Formula.Atom atom(AtomContext atom) {
    State state = scope.declared().state(atom.subject());
    return state == null
        ? eventAtom(atom, "this takes an event")
        : new Formula.StateAtom(state, key(state, atom), place(atom.place()));
  }

  /** The atom of an event. {@code why} is the reason that a state will not do. */
  Formula.EventAtom eventAtom(AtomContext atom, String why) {
    EventType event = scope.declared().event(atom.subject(), why);
    return new Formula.EventAtom(event, tests(event, atom.tests()), place(atom.place()));
  }

  List<FieldTest> tests(EventType event, @Nullable TestsContext tests) {
    List<FieldTest> checked = new ArrayList<>();
    forEachTest(event, tests, (_, condition) -> checked.add(SimpleTests.simplest(condition)));
    return List.copyOf(checked);
  }

  Place place(PlaceContext place) {
    if (place.path() == null) {
      return scope
          .declared()
          .place(Parameters.plain(scope.parameters().resolve(place.getStart())), place);
    }
    if (place.path().getChildCount() > 1) {
      Value.BoundField named = scope.boundField(place.path());
      Field field = named.field();
      if (field.type() != FieldType.NODE) {
        throw new Mistake(
            place,
            "%s is of type %s; a place needs a field of type node"
                .formatted(place.getText(), field.declared()));
      }
      return named.event().isTrigger()
          ? new Place.Addressed(field)
          : new Place.OfBound(named.event(), field);
    }
    if (word(place).equals("here")) {
      scope.requireTrigger(place);
      return new Place.Here();
    }
    return scope.declared().place(word(place), place);
  }

  /** One equality for each field of the state's key, in the key's order. */
  private List<FieldTest> key(State state, AtomContext atom) {
    List<String> names = state.fromKey().stream().map(Field::name).toList();
    for (TestContext test : listed(atom.tests())) {
      String first = word(test);
      if (test.getStart().getType() == OblParser.NAME && !test.getText().startsWith(first + ".")) {
        placeInKey(state, first, test);
      }
    }
    var key = new FieldTest[names.size()];
    forEachTest(
        state.from(),
        atom.tests(),
        (test, condition) -> {
          if (!(condition instanceof Condition.Compare compare) || !compare.isKey()) {
            String name = names.contains(word(test)) ? word(test) : "FIELD";
            throw new Mistake(test, "a state is asked about one key; write: " + name + " == VALUE");
          }
          String name = ((Value.OwnField) compare.left()).field().name();
          int index = placeInKey(state, name, test);
          if (key[index] != null) {
            throw new Mistake(test, "'" + name + "' is given twice; give each key field once");
          }
          key[index] = SimpleTests.simplest(condition);
        });
    for (int index = 0; index < key.length; index++) {
      if (key[index] == null) {
        throw new Mistake(
            atom, state.name() + " needs its whole key; add: " + names.get(index) + " == VALUE");
      }
    }
    return List.of(key);
  }

  private static int placeInKey(State state, String name, TestContext at) {
    List<String> names = state.fromKey().stream().map(Field::name).toList();
    if (!names.contains(name)) {
      String advice = Mistake.suggest(name, names, "test only the key");
      throw new Mistake(at, "'" + name + "' is not in the key of " + state.name() + "; " + advice);
    }
    return names.indexOf(name);
  }

  /**
   * Hands over each condition that a comma or an {@code and} joins, with the test that holds it.
   */
  private void forEachTest(
      EventType event, @Nullable TestsContext tests, BiConsumer<TestContext, Condition> each) {
    var conditions = new ConditionChecker(scope.testing(event));
    for (TestContext test : listed(tests)) {
      split(conditions.test(test), condition -> each.accept(test, condition));
    }
  }

  private static void split(Condition condition, Consumer<Condition> each) {
    if (condition instanceof Condition.All(var parts)) {
      parts.forEach(part -> split(part, each));
    } else {
      each.accept(condition);
    }
  }

  private static List<TestContext> listed(@Nullable TestsContext tests) {
    return tests == null ? List.of() : tests.test();
  }
}

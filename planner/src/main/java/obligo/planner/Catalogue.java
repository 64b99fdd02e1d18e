package obligo.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Formula.StateAtom;
import obligo.language.State;
import obligo.model.EventType;
import obligo.model.Field;

/** Splits atoms into a query, a key and arguments, and keeps each distinct query and index once. */
final class Catalogue {
  private final Map<QueryName, Query> queries = new LinkedHashMap<>();
  private final Map<QueryName, Index> indexes = new LinkedHashMap<>();
  private final Map<Atom, Request> requests = new HashMap<>();

  List<Query> queries() {
    return List.copyOf(queries.values());
  }

  List<Index> indexes() {
    return List.copyOf(indexes.values());
  }

  Request request(Atom atom) {
    return requests.computeIfAbsent(
        atom,
        _ ->
            switch (atom) {
              case EventAtom events -> ofEvents(events);
              case StateAtom state -> ofState(state);
            });
  }

  /** The query of this name. If it is new, it is made with the next id. */
  Query query(QueryName name, IntFunction<Query> maker) {
    return queries.computeIfAbsent(name, _ -> maker.apply(queries.size()));
  }

  private Request ofState(StateAtom atom) {
    State state = atom.state();
    QueryName name = new Naming("state").with(state.name()).fields(state.fromKey()).name();
    Query query = query(name, id -> new Query.States(id, name, state));
    List<KeyPart> key = atom.tests().stream().map(Catalogue::keyPart).toList();
    return new Request(nameOf(state.name(), atom), query, key, List.of(), atom.place());
  }

  private Request ofEvents(EventAtom atom) {
    SortedMap<Field, FieldTest> keyTests = keyTests(atom.tests());
    Index index = index(atom.type(), List.copyOf(keyTests.keySet()));
    Parameters parameters = new Parameters();
    List<FieldTest> filter = new ArrayList<>(atom.tests());
    filter.removeAll(keyTests.values());
    filter.replaceAll(
        test ->
            test instanceof FieldTest.Bound(var field, var comparison, var triggerField)
                ? new FieldTest.Bound(field, comparison, parameters.of(triggerField))
                : test);
    QueryName name = new Naming("events").with(index.name()).tests(filter).name();
    Query query = query(name, id -> new Query.Events(id, name, index, List.copyOf(filter)));
    List<KeyPart> key = keyTests.values().stream().map(Catalogue::keyPart).toList();
    return new Request(
        nameOf(atom.type().name(), atom), query, key, parameters.triggerFields(), atom.place());
  }

  /**
   * The equalities with the trigger's fields. Only if there are none do those with constants serve:
   * each further set of key fields is an index, which every event of the type pays for.
   */
  private static SortedMap<Field, FieldTest> keyTests(List<FieldTest> tests) {
    SortedMap<Field, FieldTest> bound = new TreeMap<>(Comparator.comparing(Field::name));
    SortedMap<Field, FieldTest> fixed = new TreeMap<>(bound);
    for (FieldTest test : tests) {
      if (test instanceof FieldTest.Bound each && each.comparison() == Comparison.EQUAL) {
        bound.putIfAbsent(each.field(), test);
      } else if (test instanceof FieldTest.Constant each && each.comparison() == Comparison.EQUAL) {
        fixed.putIfAbsent(each.field(), test);
      }
    }
    return bound.isEmpty() ? fixed : bound;
  }

  private static KeyPart keyPart(FieldTest equality) {
    return equality instanceof FieldTest.Bound bound
        ? new KeyPart.OfTrigger(bound.triggerField())
        : new KeyPart.Fixed(((FieldTest.Constant) equality).value());
  }

  private Index index(EventType type, List<Field> key) {
    return indexes.computeIfAbsent(
        new Naming("index").with(type.name()).fields(key).name(),
        name -> new Index(indexes.size(), name, type, key));
  }

  /** By the text of the atom alone, so that it outlives any change in how keys are chosen. */
  private static QueryName nameOf(String subject, Atom atom) {
    return new Naming("atom").with(subject).tests(atom.tests()).with(atom.place()).name();
  }
}

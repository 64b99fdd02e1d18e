package obligo.planner;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Formula.StateAtom;
import obligo.language.Place;
import obligo.language.State;
import obligo.model.EventType;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/** Turns atoms into requests, and keeps each distinct query and index once. */
final class Catalogue {
  private record Wanted(Atom atom, EventType trigger, @Nullable Report reported) {}

  private final Map<QueryName, Query> queries = new LinkedHashMap<>();
  private final Map<QueryName, Index> indexes = new LinkedHashMap<>();
  private final Map<Wanted, Request> requests = new HashMap<>();

  private final KeySets keySets;

  Catalogue(KeySets keySets) {
    this.keySets = keySets;
  }

  List<Query> queries() {
    return List.copyOf(queries.values());
  }

  List<Index> indexes() {
    return List.copyOf(indexes.values());
  }

  Request request(Atom atom, EventType trigger, @Nullable Report reported) {
    return requests.computeIfAbsent(
        new Wanted(atom, trigger, reported),
        _ ->
            switch (atom) {
              case EventAtom events -> ofEvents(events, trigger, reported);
              case StateAtom state -> ofState(state, trigger);
            });
  }

  /** The query of this name. If it is new, it is made with the next id. */
  Query query(QueryName name, IntFunction<Query> maker) {
    return queries.computeIfAbsent(name, _ -> maker.apply(queries.size()));
  }

  private Request ofState(StateAtom atom, EventType trigger) {
    State state = atom.state();
    AtomTests tests = new AtomTests(atom, key -> key);
    QueryName name = new Naming("state").with(state.name()).fields(state.fromKey()).name();
    Query query = query(name, id -> new Query.States(id, name, state));
    var none = new Parameters(Projection.of(trigger, Stream.empty()), false);
    return new Request(nameOf(atom), query, tests.keyParts(), none, tests.entry());
  }

  private Request ofEvents(EventAtom atom, EventType trigger, @Nullable Report reported) {
    AtomTests tests = new AtomTests(atom, key -> keySets.shorten(atom, key));
    Index index = index(atom.type(), tests.keyFields());
    var parameters =
        Parameters.of(trigger, new EventAtom(atom.type(), tests.filter(), new Place.Here()));
    Naming naming = new Naming("events").with(index.name()).tests(tests.filter());
    QueryName name = (reported == null ? naming : naming.with(reported)).name();
    Query query =
        query(
            name,
            id ->
                new Query.Events(
                    id, name, index, new Filter(tests.filter(), parameters), reported));
    return new Request(nameOf(atom), query, tests.keyParts(), parameters, tests.entry());
  }

  private Index index(EventType type, List<Field> key) {
    return indexes.computeIfAbsent(
        new Naming("index").with(type.name()).fields(key).name(),
        name -> new Index(indexes.size(), name, type, key));
  }

  /** By the text of the atom alone, so that it outlives any change in how keys are chosen. */
  static QueryName nameOf(Atom atom) {
    String subject =
        switch (atom) {
          case EventAtom events -> events.type().name();
          case StateAtom state -> state.state().name();
        };
    return new Naming("atom").with(subject).tests(atom.tests()).with(atom.place()).name();
  }
}

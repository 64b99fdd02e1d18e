package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.State;
import obligo.model.EventType;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the atoms of one version as they are met, and then compiles them all. It takes two passes
 * because an index must hold every field that any rule tests.
 */
final class QueryTable {
  private record Identity(@Nullable EventType trigger, Formula.Atom atom, boolean byNode) {}

  private record IndexName(EventType type, @Nullable State state, List<Field> key) {}

  private record JoinName(@Nullable EventType trigger, List<Object> key, Place place) {}

  private static final class IndexUse {
    final Set<Field> values = new HashSet<>();
    long lookBack;
  }

  private final KeyChooser keys;
  private final Digests digests;
  private final Map<Identity, Integer> numbers = new LinkedHashMap<>();
  private final Map<Integer, AtomQuery.Use> uses = new HashMap<>();
  private final Map<JoinName, Join> joins = new HashMap<>();
  private final Map<Place, NodeSet> places = new HashMap<>();
  private final Map<IndexName, Index> indexes = new LinkedHashMap<>();
  private int joinCount;

  QueryTable(List<Rule> rules, Digests digests) {
    this.keys = new KeyChooser(rules);
    this.digests = digests;
  }

  int number(@Nullable EventType trigger, Formula.Atom atom, boolean byNode) {
    return numbers.computeIfAbsent(new Identity(trigger, atom, byNode), _ -> numbers.size());
  }

  void note(Reads.Read read) {
    var use = new AtomQuery.Use(read.first(), read.last(), read.byNode() ? read.least() : 0);
    uses.merge(read.query(), use, AtomQuery.Use::merge);
  }

  /** The queries, each at the place of its number. {@code shared} gives the object for an index. */
  List<AtomQuery> compile(Function<Index.Definition, Index> shared) {
    Map<IndexName, IndexUse> wanted = new LinkedHashMap<>();
    numbers.forEach(
        (identity, number) -> {
          IndexUse use = wanted.computeIfAbsent(indexName(identity.atom), _ -> new IndexUse());
          otherTests(identity.atom).forEach(test -> use.values.add(test.simple().field()));
          use.lookBack = Math.max(use.lookBack, -useOf(number).first());
        });
    wanted.forEach(
        (name, use) -> {
          List<Field> values = name.type.fields().stream().filter(use.values::contains).toList();
          var definition =
              new Index.Definition(name.type, name.state, name.key, values, use.lookBack);
          indexes.put(name, shared.apply(definition));
        });
    List<AtomQuery> queries = new ArrayList<>();
    numbers.forEach((identity, number) -> queries.add(compile(number, identity)));
    return queries;
  }

  List<Index> indexes() {
    return List.copyOf(indexes.values());
  }

  int joins() {
    return joinCount;
  }

  /** A join that no other query shares, with the key and the place of this atom. */
  Join privateJoin(EventType trigger, Formula.Atom atom) {
    return newJoin(joinName(trigger, atom));
  }

  private AtomQuery compile(int number, Identity identity) {
    Formula.Atom atom = identity.atom;
    Index index = requireNonNull(indexes.get(indexName(atom)));
    Join join = joins.computeIfAbsent(joinName(identity.trigger, atom), this::newJoin);
    List<FieldTest> others = otherTests(atom);
    long fields = 0;
    var tests = new LongArrayList();
    for (int i = 0; i < others.size(); i++) {
      int position = index.values().indexOf(others.get(i).simple().field());
      fields |= Index.bit(position);
      tests.addAll(compile(others.get(i), index.offset(position), identity.trigger));
    }
    var query =
        new AtomQuery(number, atom, join, index, tests.toLongArray(), fields, useOf(number));
    join.add(query);
    return query;
  }

  private LongList compile(FieldTest test, int offset, @Nullable EventType trigger) {
    int width = Digests.width(test.simple().field());
    return switch (test.simple()) {
      case FieldTest.Bound(_, var comparison, var other) ->
          RowTests.bound(
              offset, width, comparison, Bindings.offset(requireNonNull(trigger), other));
      case FieldTest.Constant(_, var comparison, var value) ->
          RowTests.constants(offset, width, comparison, digests.wordsOf(value));
      case FieldTest.OneOf(_, var values) ->
          RowTests.constants(
              offset,
              width,
              Comparison.EQUAL,
              values.stream().map(digests::wordsOf).flatMapToLong(Arrays::stream).toArray());
    };
  }

  /** An atom that simplification has removed from every formula has no use. */
  private AtomQuery.Use useOf(int number) {
    return uses.getOrDefault(number, new AtomQuery.Use(0, 0, 0));
  }

  private Join newJoin(JoinName name) {
    NodeSet named =
        name.place instanceof Place.Named(_, var members)
            ? places.computeIfAbsent(
                name.place, _ -> NodeSet.of(members.stream().mapToInt(Integer::intValue).toArray()))
            : null;
    return new Join(joinCount++, name.trigger, name.key, name.place, named, digests);
  }

  private JoinName joinName(@Nullable EventType trigger, Formula.Atom atom) {
    List<Object> key =
        keys.keyOf(atom).stream()
            .<Object>map(
                test ->
                    test instanceof FieldTest.Bound bound
                        ? bound.triggerField()
                        : ((FieldTest.Constant) test).value())
            .toList();
    return new JoinName(trigger, key, atom.place());
  }

  private IndexName indexName(Formula.Atom atom) {
    return switch (atom) {
      case Formula.StateAtom(var state, _, _) ->
          new IndexName(state.from(), state, state.fromKey());
      case Formula.EventAtom(var type, _, _) ->
          new IndexName(
              type, null, keys.keyOf(atom).stream().map(test -> test.simple().field()).toList());
    };
  }

  private List<FieldTest> otherTests(Formula.Atom atom) {
    List<FieldTest> key = keys.keyOf(atom);
    return atom.tests().stream().filter(test -> !key.contains(test)).toList();
  }
}

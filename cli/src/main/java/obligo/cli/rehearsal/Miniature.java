package obligo.cli.rehearsal;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.BasicForms;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Formula.Always;
import obligo.language.Formula.And;
import obligo.language.Formula.Atom;
import obligo.language.Formula.Count;
import obligo.language.Formula.EventAtom;
import obligo.language.Formula.Eventually;
import obligo.language.Formula.Historically;
import obligo.language.Formula.Implies;
import obligo.language.Formula.Nodes;
import obligo.language.Formula.Not;
import obligo.language.Formula.Once;
import obligo.language.Formula.Or;
import obligo.language.Formula.Since;
import obligo.language.Formula.StateAtom;
import obligo.language.Formula.Unless;
import obligo.language.Formula.Until;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Topology;

/** Moves rules onto a <b>cast</b> of a few nodes, which stand in for all the others. */
public final class Miniature {
  /** A group keeps this many members if it can, so that hubs rehearse serving groups. */
  private static final int LEAST_GROUP = 3;

  /** The nodes of the cast, by their numbers in the whole topology. One may come more than once. */
  private final List<Integer> cast;

  private final Map<Place.Named, Place.Named> places = new HashMap<>();

  private Miniature(Topology topology, int nodes) {
    List<List<Integer>> kinds = kindsOfNode(topology);
    cast =
        IntStream.range(0, nodes)
            .mapToObj(
                part -> {
                  List<Integer> kind = kinds.get(part % kinds.size());
                  return kind.get(part / kinds.size() % kind.size());
                })
            .toList();
  }

  /**
   * Keeps the rules of the basic forms, or an even sample if they are too many. It has no sources.
   */
  public static RuleSet of(RuleSet whole, int nodes, int mostRules) {
    var miniature = new Miniature(whole.topology(), nodes);
    List<Rule> rules =
        whole.rules().stream().filter(rule -> BasicForms.otherFormIn(rule).isEmpty()).toList();
    int stride = Math.ceilDiv(rules.size(), mostRules);
    return new RuleSet(
        new Topology(IntStream.range(0, nodes).mapToObj(part -> "n" + part).toList(), Map.of()),
        whole.epochMillis(),
        whole.schema(),
        whole.states(),
        IntStream.iterate(0, rule -> rule < rules.size(), rule -> rule + stride)
            .mapToObj(rule -> miniature.rule(rules.get(rule)))
            .toList(),
        List.of());
  }

  /** Nodes of a kind are in the same groups. The most numerous come first. */
  private static List<List<Integer>> kindsOfNode(Topology topology) {
    Map<Integer, Integer> groupsHash = new HashMap<>();
    topology
        .groups()
        .forEach(
            (group, members) ->
                members.forEach(
                    node -> groupsHash.merge(node, group.hashCode(), (a, b) -> 31 * a + b)));
    return IntStream.range(0, topology.nodes().size())
        .boxed()
        .collect(groupingBy(node -> groupsHash.getOrDefault(node, 0), LinkedHashMap::new, toList()))
        .values()
        .stream()
        .sorted(comparingInt(kind -> -kind.size()))
        .toList();
  }

  private Rule rule(Rule rule) {
    Trigger trigger =
        rule.trigger() instanceof Trigger.OnEvent(var variable, var type, var tests, var place)
            ? new Trigger.OnEvent(variable, type, tests(tests), named(place))
            : rule.trigger();
    return new Rule(
        rule.name(), rule.description(), rule.labels(), trigger, formula(rule.formula()));
  }

  private Formula formula(Formula formula) {
    return switch (formula) {
      case Atom atom -> atom(atom);
      case Nodes(var atom, var comparison, long bound) -> new Nodes(atom(atom), comparison, bound);
      case Count(var window, var atom, var comparison, long bound) ->
          new Count(window, (EventAtom) atom(atom), comparison, bound);
      case Not(var operand) -> new Not(formula(operand));
      case And(var operands) -> new And(operands.stream().map(this::formula).toList());
      case Or(var operands) -> new Or(operands.stream().map(this::formula).toList());
      case Implies(var premise, var then) -> new Implies(formula(premise), formula(then));
      case Eventually(var window, var operand) -> new Eventually(window, formula(operand));
      case Always(var window, var operand) -> new Always(window, formula(operand));
      case Once(var window, var operand) -> new Once(window, formula(operand));
      case Historically(var window, var operand) -> new Historically(window, formula(operand));
      case Until(var hold, var window, var goal) -> new Until(formula(hold), window, formula(goal));
      case Unless(var hold, var goal) -> new Unless(formula(hold), formula(goal));
      case Since(var hold, var window, var goal) -> new Since(formula(hold), window, formula(goal));
      default -> throw BasicForms.unexpected(formula);
    };
  }

  private Atom atom(Atom atom) {
    Place place = atom.place() instanceof Place.Named whole ? named(whole) : atom.place();
    return switch (atom) {
      case EventAtom event -> new EventAtom(event.type(), tests(event.tests()), place);
      case StateAtom state -> new StateAtom(state.state(), tests(state.tests()), place);
    };
  }

  private Place.Named named(Place.Named whole) {
    return places.computeIfAbsent(whole, _ -> new Place.Named(whole.name(), members(whole)));
  }

  private List<Integer> members(Place.Named whole) {
    List<Integer> members = whole.members();
    List<Integer> parts =
        IntStream.range(0, cast.size())
            .filter(part -> members.contains(cast.get(part)))
            .boxed()
            .toList();
    IntStream others =
        IntStream.range(0, cast.size()).map(step -> (members.getFirst() + step) % cast.size());
    return Stream.concat(parts.stream(), others.boxed())
        .distinct()
        .limit(Math.min(members.size(), Math.max(parts.size(), LEAST_GROUP)))
        .sorted()
        .toList();
  }

  private List<FieldTest> tests(List<FieldTest> tests) {
    return tests.stream().map(this::test).toList();
  }

  private FieldTest test(FieldTest test) {
    return switch (test.simple()) {
      case FieldTest.Constant(var field, var comparison, var value) ->
          new FieldTest.Constant(field, comparison, literal(field, value));
      case FieldTest.OneOf(var field, var values) ->
          new FieldTest.OneOf(
              field, values.stream().map(value -> literal(field, value)).distinct().toList());
      case FieldTest.Bound _ -> test;
    };
  }

  private Literal literal(Field field, Literal value) {
    return field.type() == FieldType.NODE && value instanceof Literal.Word(long node)
        ? new Literal.Word(node % cast.size())
        : value;
  }
}

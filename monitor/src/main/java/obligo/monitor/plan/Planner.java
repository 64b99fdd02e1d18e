package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Rulebook.Version;
import obligo.language.Trigger;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Formulas;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Reach;
import org.jspecify.annotations.Nullable;

/** Compiles one version of the rules. */
final class Planner {
  /**
   * A subformula is asked again from its start if its settler restarts, so journals must keep all
   * that it reads until it is decided. Rules with later deadlines therefore ask for atoms.
   */
  private static final long LONGEST_TRAVELLING_RULE = 1024;

  private static final int MOST_SUBFORMULAS = 8;

  /** A rule that counts this high was written for events that come about as often. */
  private static final long HIGH_COUNT = 8;

  private record Shape(@Nullable EventType trigger, Formula formula) {}

  private final Version version;
  private final Digests digests;
  private final QueryTable table;
  private final Map<Operands, Integer> operandIds = new LinkedHashMap<>();
  private final List<Operands> operands = new ArrayList<>();
  private final Map<CoreFormula, Subformula> subformulas = new LinkedHashMap<>();
  private final List<AtomQuery> atoms;
  private final Requests requests;
  private final Map<Shape, CoreFormula> cores = new LinkedHashMap<>();

  Planner(Version version, Digests digests, Function<Index.Definition, Index> sharedIndexes) {
    this.version = version;
    this.digests = digests;
    table = new QueryTable(version.ruleSet().rules(), digests);
    version.ruleSet().rules().forEach(rule -> cores.computeIfAbsent(shapeOf(rule), this::lower));
    atoms = table.compile(sharedIndexes);
    requests = new Requests(version.number(), atoms, table.indexes());
  }

  Plan plan() {
    Map<Shape, RulePlan> compiled = new HashMap<>();
    cores.forEach((shape, core) -> compiled.put(shape, compile(shape.trigger, core)));
    List<RulePlan> rules = new ArrayList<>();
    for (Rule rule : version.ruleSet().rules()) {
      RulePlan plan = requireNonNull(compiled.get(shapeOf(rule)));
      Arrays.stream(plan.subformulas()).forEach(part -> part.rules().add(rules.size()));
      rules.add(plan);
    }
    List<Query> queries = new ArrayList<>(atoms);
    queries.addAll(subformulas.values());
    var plan =
        new Plan(
            version, digests, rules, queries, table.indexes(), table.joins(), operandIds, requests);
    queries.forEach(query -> query.join().belongTo(plan));
    return plan;
  }

  private static Shape shapeOf(Rule rule) {
    EventType trigger = rule.trigger() instanceof Trigger.OnEvent event ? event.type() : null;
    return new Shape(trigger, rule.formula());
  }

  private CoreFormula lower(Shape shape) {
    Lowering lowering = new Lowering();
    CoreFormula core = withQueries(lowering.lower(shape.formula), lowering, shape.trigger);
    Reads.of(core).forEach(table::note);
    return core;
  }

  /** Puts the number of a query in the place of each atom's. */
  private CoreFormula withQueries(
      CoreFormula core, Lowering lowering, @Nullable EventType trigger) {
    UnaryOperator<Operands> inside =
        sides ->
            shared(
                new Operands(
                    withQueries(sides.hold(), lowering, trigger),
                    withQueries(sides.goal(), lowering, trigger)));
    return Formulas.mapLiterals(
        core,
        literal ->
            switch (literal) {
              case CoreFormula.Count(int atom, long from, long to, long least) ->
                  new CoreFormula.Count(
                      table.number(trigger, lowering.atom(atom), false), from, to, least);
              case CoreFormula.Nodes(int atom, boolean ofState, long at, long least) ->
                  new CoreFormula.Nodes(
                      table.number(trigger, lowering.atom(atom), true), ofState, at, least);
              case CoreFormula.Until(var sides, long at, long from, long to) ->
                  new CoreFormula.Until(inside.apply(sides), at, from, to);
              case CoreFormula.Unless(var sides, long at) ->
                  new CoreFormula.Unless(inside.apply(sides), at);
              case CoreFormula.Since(var sides, long at, long from, long to) ->
                  new CoreFormula.Since(inside.apply(sides), at, from, to);
            });
  }

  private Operands shared(Operands sides) {
    int id = operandIds.computeIfAbsent(sides, _ -> operands.size());
    if (id == operands.size()) {
      operands.add(sides);
    }
    return operands.get(id);
  }

  private RulePlan compile(@Nullable EventType trigger, CoreFormula core) {
    List<CoreFormula> parts = new ArrayList<>();
    if (trigger != null && Reach.of(core).last() <= LONGEST_TRAVELLING_RULE) {
      findParts(core, parts);
    }
    List<Subformula> travelling =
        parts.stream()
            .distinct()
            .limit(MOST_SUBFORMULAS)
            .map(part -> subformula(requireNonNull(trigger), part))
            .toList();
    return requests.compile(core, trigger != null, travelling);
  }

  /** Finds the largest parts that are judged in the instance's epoch and have a settler. */
  private void findParts(CoreFormula core, List<CoreFormula> parts) {
    if (settlerOf(core).isPresent()) {
      parts.add(core);
    } else if (core instanceof CoreFormula.And(var all)) {
      all.forEach(each -> findParts(each, parts));
    } else if (core instanceof CoreFormula.Or(var any)) {
      any.forEach(each -> findParts(each, parts));
    }
  }

  /**
   * An atom at the place where a formula can be progressed. That is the only place that it reads,
   * or else a node without which it cannot be decided, and which then asks the others. So waiting
   * for its settler never holds up a verdict that the others' events prove by themselves.
   */
  private Optional<Formula.Atom> settlerOf(CoreFormula core) {
    List<Place> places = placesOf(core).toList();
    if (places.stream().anyMatch(Place.Here.class::isInstance)) {
      return Optional.empty();
    }
    return places.stream()
        .filter(place -> places.size() == 1 || (isOneNode(place) && needs(core, place)))
        .findFirst()
        .flatMap(
            place ->
                atomsOf(core)
                    .map(AtomQuery::atom)
                    .filter(it -> it.place().equals(place))
                    .findFirst());
  }

  private boolean needs(CoreFormula core, Place place) {
    return Provable.needs(core, query -> atoms.get(query).atom().place().equals(place));
  }

  private static boolean isOneNode(Place place) {
    return !(place instanceof Place.Named named) || named.members().size() == 1;
  }

  private Stream<Place> placesOf(CoreFormula core) {
    return atomsOf(core).map(query -> query.atom().place()).distinct();
  }

  private Subformula subformula(EventType trigger, CoreFormula core) {
    Subformula known = subformulas.get(core);
    if (known != null) {
      return known;
    }
    Formula.Atom settler = settlerOf(core).orElseThrow();
    Stream<Field> compared =
        atomsOf(core)
            .flatMap(query -> query.atom().tests().stream())
            .flatMap(
                test ->
                    test instanceof FieldTest.Bound it
                        ? Stream.of(it.triggerField())
                        : Stream.empty());
    Stream<Field> addresses =
        placesOf(core)
            .filter(place -> !place.equals(settler.place()))
            .flatMap(
                place ->
                    place instanceof Place.Addressed(var field)
                        ? Stream.of(field)
                        : Stream.empty());
    List<Field> bound = Stream.concat(compared, addresses).distinct().toList();
    var part =
        new Subformula(
            atoms.size() + subformulas.size(),
            version.number(),
            requests.compile(core, true, List.of()),
            trigger,
            bound,
            table.privateJoin(trigger, settler),
            Reads.of(core).stream().anyMatch(read -> read.least() >= HIGH_COUNT));
    subformulas.put(core, part);
    return part;
  }

  private Stream<AtomQuery> atomsOf(CoreFormula core) {
    return Reads.of(core).stream().map(read -> atoms.get(read.query()));
  }
}

package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Terms;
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
  private final ProbeTable table;
  private final Map<Operands, Integer> operandIds = new LinkedHashMap<>();
  private final List<Operands> operands = new ArrayList<>();
  private final Map<Term, Subformula> subformulas = new LinkedHashMap<>();
  private final List<AtomProbe> atoms;
  private final Requests requests;
  private final Map<Shape, Term> terms = new LinkedHashMap<>();

  Planner(Version version, Digests digests, Function<Index.Definition, Index> sharedIndexes) {
    this.version = version;
    this.digests = digests;
    table = new ProbeTable(version.ruleSet().rules(), digests);
    version.ruleSet().rules().forEach(rule -> terms.computeIfAbsent(shapeOf(rule), this::lower));
    atoms = table.compile(sharedIndexes);
    requests = new Requests(version.number(), atoms, table.indexes());
  }

  Plan plan() {
    Map<Shape, RulePlan> compiled = new HashMap<>();
    terms.forEach((shape, term) -> compiled.put(shape, compile(shape.trigger, term)));
    List<RulePlan> rules = new ArrayList<>();
    for (Rule rule : version.ruleSet().rules()) {
      RulePlan plan = requireNonNull(compiled.get(shapeOf(rule)));
      Arrays.stream(plan.subformulas()).forEach(part -> part.rules().add(rules.size()));
      rules.add(plan);
    }
    List<Probe> probes = new ArrayList<>(atoms);
    probes.addAll(subformulas.values());
    return new Plan(
        version, digests, rules, probes, table.indexes(), table.joins(), operandIds, requests);
  }

  private static Shape shapeOf(Rule rule) {
    EventType trigger = rule.trigger() instanceof Trigger.OnEvent event ? event.type() : null;
    return new Shape(trigger, rule.formula());
  }

  private Term lower(Shape shape) {
    Lowering lowering = new Lowering();
    Term term = withProbes(lowering.lower(shape.formula), lowering, shape.trigger);
    Reads.of(term).forEach(table::note);
    return term;
  }

  /** Puts the number of a probe in the place of each atom's. */
  private Term withProbes(Term term, Lowering lowering, @Nullable EventType trigger) {
    UnaryOperator<Operands> inside =
        sides ->
            shared(
                new Operands(
                    withProbes(sides.hold(), lowering, trigger),
                    withProbes(sides.goal(), lowering, trigger)));
    return Terms.mapClaims(
        term,
        claim ->
            switch (claim) {
              case Term.Count(int atom, long from, long to, long least) ->
                  new Term.Count(
                      table.number(trigger, lowering.atom(atom), false), from, to, least);
              case Term.Nodes(int atom, boolean ofState, long at, long least) ->
                  new Term.Nodes(
                      table.number(trigger, lowering.atom(atom), true), ofState, at, least);
              case Term.Until(var sides, long at, long from, long to) ->
                  new Term.Until(inside.apply(sides), at, from, to);
              case Term.Unless(var sides, long at) -> new Term.Unless(inside.apply(sides), at);
              case Term.Since(var sides, long at, long from, long to) ->
                  new Term.Since(inside.apply(sides), at, from, to);
            });
  }

  private Operands shared(Operands sides) {
    int id = operandIds.computeIfAbsent(sides, _ -> operands.size());
    if (id == operands.size()) {
      operands.add(sides);
    }
    return operands.get(id);
  }

  private RulePlan compile(@Nullable EventType trigger, Term term) {
    List<Term> parts = new ArrayList<>();
    if (trigger != null && Reach.of(term).last() <= LONGEST_TRAVELLING_RULE) {
      findParts(term, parts);
    }
    List<Subformula> travelling =
        parts.stream()
            .distinct()
            .limit(MOST_SUBFORMULAS)
            .map(part -> subformula(requireNonNull(trigger), part))
            .toList();
    return requests.compile(term, trigger != null, travelling);
  }

  /** Finds the largest parts that are judged in the instance's epoch and read one other place. */
  private void findParts(Term term, List<Term> parts) {
    List<Place> places = atomsOf(term).map(probe -> probe.atom().place()).distinct().toList();
    if (places.size() == 1 && !(places.getFirst() instanceof Place.Here)) {
      parts.add(term);
    } else if (term instanceof Term.And(var all)) {
      all.forEach(each -> findParts(each, parts));
    } else if (term instanceof Term.Or(var any)) {
      any.forEach(each -> findParts(each, parts));
    }
  }

  private Subformula subformula(EventType trigger, Term term) {
    Subformula known = subformulas.get(term);
    if (known != null) {
      return known;
    }
    List<Field> bound =
        atomsOf(term)
            .flatMap(probe -> probe.atom().tests().stream())
            .flatMap(
                test ->
                    test instanceof FieldTest.Bound it
                        ? Stream.of(it.triggerField())
                        : Stream.empty())
            .distinct()
            .toList();
    var part =
        new Subformula(
            atoms.size() + subformulas.size(),
            version.number(),
            requests.compile(term, true, List.of()),
            trigger,
            bound,
            table.privateJoin(trigger, atomsOf(term).findFirst().orElseThrow().atom()),
            Reads.of(term).stream().anyMatch(read -> read.least() >= HIGH_COUNT));
    subformulas.put(term, part);
    return part;
  }

  private Stream<AtomProbe> atomsOf(Term term) {
    return Reads.of(term).stream().map(read -> atoms.get(read.probe()));
  }
}

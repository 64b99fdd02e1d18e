package obligo.monitor.plan;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.Rulebook.Version;
import obligo.language.Trigger;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.monitor.logic.Forms;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Terms;
import obligo.monitor.plan.Need.Order;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one version. Rules that ask the same thing get the same probe, whatever their deadlines.
 */
final class Planner {
  private record Identity(Strand strand, Probe.Target target, Need.Family family) {}

  private record Shape(@Nullable EventType trigger, Formula formula) {}

  /** The epochs at which a part of a formula is judged, counted from the instance's own. */
  private record Scope(
      Lowering atoms,
      @Nullable EventType trigger,
      long first,
      long last,
      boolean outermost,
      boolean everyMark) {
    Scope within(Term.Claim claim, long from, long to) {
      return new Scope(
          atoms,
          trigger,
          first + from,
          plus(last, to),
          false,
          everyMark || Interplay.needsEveryMark(claim, atoms));
    }
  }

  private final BiFunction<Integer, List<Field>, KeyIndex> indexes;
  private final Map<Identity, Integer> probeIds = new HashMap<>();
  private final List<Probe> probes = new ArrayList<>();
  private final Map<Strand, Strand> strands = new HashMap<>();
  private final Map<Operands, Integer> operandIds = new HashMap<>();
  private final List<Operands> operands = new ArrayList<>();
  private final Map<Shape, RulePlan> compiled = new HashMap<>();

  Planner(BiFunction<Integer, List<Field>, KeyIndex> indexes) {
    this.indexes = indexes;
  }

  Plan plan(Version version) {
    List<RulePlan> rules = version.ruleSet().rules().stream().map(this::compile).toList();
    Broadening.addTo(probes);
    Strand[] byProbe = probes.stream().map(Probe::strand).toArray(Strand[]::new);
    var numbers = new IdentityHashMap<Strand, Integer>();
    Arrays.stream(byProbe).forEach(strand -> numbers.putIfAbsent(strand, numbers.size()));
    int[] strandOf = Arrays.stream(byProbe).mapToInt(numbers::get).toArray();
    List<Term> terms = rules.stream().map(RulePlan::term).toList();
    return new Plan(
        version,
        rules,
        new Forms(terms, probes.size(), probe -> strandOf[probe]),
        probes,
        byProbe,
        operands,
        operandIds,
        StandingProbes.among(probes),
        rules.stream().allMatch(rule -> rule.reach().bounded()));
  }

  private RulePlan compile(Rule rule) {
    EventType trigger = rule.trigger() instanceof Trigger.OnEvent event ? event.type() : null;
    return compiled.computeIfAbsent(new Shape(trigger, rule.formula()), this::compile);
  }

  private RulePlan compile(Shape shape) {
    Lowering lowering = new Lowering();
    Term term =
        place(lowering.lower(shape.formula), new Scope(lowering, shape.trigger, 0, 0, true, false));
    IntStream.Builder read = IntStream.builder();
    Reach.probes(term, read);
    int[] ids = read.build().distinct().toArray();
    Strand[] along =
        Arrays.stream(ids)
            .mapToObj(id -> probes.get(id).strand())
            .distinct()
            .toArray(Strand[]::new);
    return new RulePlan(term, Reach.of(term), ids, along);
  }

  /** Puts a probe in the place of each atom. */
  private Term place(Term term, Scope scope) {
    return Terms.mapClaims(
        term,
        claim ->
            switch (claim) {
              case Term.Count(int atom, long from, long to, long least) ->
                  new Term.Count(probe(atom, scope, from, to, least), from, to, least);
              case Term.Nodes(int atom, boolean ofState, long at, long least) ->
                  new Term.Nodes(probe(atom, scope, at, at, 1), ofState, at, least);
              case Term.Until(var sides, long at, long from, long to) ->
                  new Term.Until(place(sides, scope.within(claim, at, to)), at, from, to);
              case Term.Unless(var sides, long at) ->
                  new Term.Unless(place(sides, scope.within(claim, at, FOREVER)), at);
              case Term.Since(var sides, long at, long from, long to) ->
                  new Term.Since(place(sides, scope.within(claim, at - to, at)), at, from, to);
            });
  }

  private Operands place(Operands sides, Scope scope) {
    Operands placed = new Operands(place(sides.hold(), scope), place(sides.goal(), scope));
    int id = operandIds.computeIfAbsent(placed, _ -> operands.size());
    if (id == operands.size()) {
      operands.add(placed);
    }
    return operands.get(id);
  }

  private int probe(int atomNumber, Scope scope, long from, long to, long least) {
    int enough = (int) Math.min(least, Integer.MAX_VALUE);
    Need need;
    if (scope.trigger() == null) {
      need = new Need(0, FOREVER, Order.EACH_EPOCH, enough, scope.everyMark());
    } else if (scope.outermost()) {
      need = new Need(from, to, from < 0 && to <= 0 ? Order.LATEST : Order.EARLIEST, enough, false);
    } else {
      need =
          new Need(
              scope.first() + from,
              plus(scope.last(), to),
              Order.EACH_EPOCH,
              enough,
              scope.everyMark());
    }
    return switch (scope.atoms().atom(atomNumber)) {
      case Formula.EventAtom atom -> eventProbe(atom, scope.trigger(), need);
      case Formula.StateAtom atom -> {
        Probe.Target target = new Probe.StateKey(atom.state(), atom.tests());
        Strand strand =
            new Strand(
                scope.trigger(),
                atom.place(),
                List.of(),
                List.of(),
                List.of(target, need.family()));
        yield share(atom.state().name(), strand, target, need);
      }
    };
  }

  /**
   * The key is what must equal fields of the trigger, or failing that, what must equal constants.
   */
  private int eventProbe(Formula.EventAtom atom, @Nullable EventType trigger, Need need) {
    List<FieldTest.Bound> bound =
        only(FieldTest.Bound.class, atom.tests()).stream()
            .filter(test -> test.comparison() == Comparison.EQUAL)
            .sorted(Comparator.comparing(test -> test.triggerField().name()))
            .toList();
    List<FieldTest.Constant> constant =
        only(FieldTest.Constant.class, atom.tests()).stream()
            .filter(test -> bound.isEmpty() && test.comparison() == Comparison.EQUAL)
            .toList();
    List<FieldTest> keyTests = List.copyOf(bound.isEmpty() ? constant : bound);
    List<FieldTest> otherTests =
        atom.tests().stream().filter(test -> !keyTests.contains(test)).toList();
    KeyIndex index =
        indexes.apply(atom.type().id(), keyTests.stream().map(FieldTest::field).toList());
    Probe.Target target = new Probe.Events(index, keyTests, otherTests);
    List<Field> key = bound.stream().map(FieldTest.Bound::triggerField).toList();
    Strand strand =
        new Strand(trigger, atom.place(), key, constant, trigger == null ? target : null);
    return share(atom.type().name(), strand, target, need);
  }

  private int share(String name, Strand strand, Probe.Target target, Need need) {
    int id =
        probeIds.computeIfAbsent(new Identity(strand, target, need.family()), _ -> probes.size());
    if (id == probes.size()) {
      probes.add(new Probe(id, name, strands.computeIfAbsent(strand, same -> same), target, need));
    } else {
      Probe known = probes.get(id);
      probes.set(id, new Probe(id, name, known.strand(), target, known.need().merge(need)));
    }
    return id;
  }

  private static <T> List<T> only(Class<T> kind, List<FieldTest> tests) {
    return tests.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}

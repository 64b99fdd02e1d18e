package obligo.engine.late;

import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.language.Window;
import obligo.model.Epochs;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Where it matters to a formula on which side an atom's event lies: at the start of each epoch from
 * {@code first} to {@code last}, counted from the instance's. An event that moves across no
 * boundary leaves the formula's truth as it is.
 *
 * <p>A plain window has one at each end. Where the order of events matters, as under {@code until},
 * every epoch that is read has one. So has each that is counted or summed, but only for an event
 * that {@linkplain obligo.model.Batch.Delay#mayRepeat may be a repeat}, since it may count on both
 * sides.
 *
 * @param sign 1 if an event that is delayed across it can only make the formula truer, -1 if only
 *     falser, else 0
 * @param byAbsence the verdicts that such an event can falsify without being among their matches
 */
record Boundary(
    Formula.EventAtom atom, long first, long last, int sign, Set<Verdict> byAbsence, Scope scope) {
  /** When it holds. */
  sealed interface Scope {
    record Always() implements Scope {}

    /** Only for such a repeat, which is saved no later than {@code last}. */
    record OfRepeats() implements Scope {}

    /** Only for a twin, which crosses nothing, but may count twice where it is. */
    record OfTwins() implements Scope {}

    /** Only so many epochs after a match that the instance has bound. */
    record AfterAMatch(long epochs) implements Scope {}
  }

  private static final Set<Verdict> EITHER = Set.of(Verdict.MET, Verdict.BROKEN);
  private static final Window NOW = new Window(0, 0);

  private Boundary(
      Formula.EventAtom atom, long first, long last, int sign, Set<Verdict> byAbsence) {
    this(atom, first, last, sign, byAbsence, new Scope.Always());
  }

  /** What is asked of a formula's truths in the epochs of a window. */
  private enum Use {
    SOME,
    EVERY,
    EACH;

    Use negated() {
      return switch (this) {
        case SOME -> EVERY;
        case EVERY -> SOME;
        case EACH -> EACH;
      };
    }

    /** That of the operands of an operator which itself asks this of them. */
    Use through(Use operator, Window epochs) {
      return this == operator || isOne(epochs) ? operator : EACH;
    }
  }

  boolean mayProve(Verdict verdict) {
    return sign != (verdict == Verdict.MET ? -1 : 1);
  }

  static List<Boundary> allOf(Formula formula) {
    var finder = new Finder();
    finder.visit(formula, NOW, Use.EACH);
    return finder.found.stream().distinct().toList();
  }

  /** Its atoms that have a test of {@code before} or {@code after} the trigger. */
  static Stream<? extends Formula.Atom> orderedAgainstTheTrigger(Formula formula) {
    return formula.atoms().filter(atom -> orderedAgainst(atom).anyMatch(Variable::isTrigger));
  }

  /**
   * The atoms whose events may be {@linkplain Relocation moved}. None may if the order within an
   * epoch matters between two matches. The changes of a state stay, since they leave a gap.
   */
  static List<Formula.EventAtom> movableIn(Formula formula) {
    List<Formula.EventAtom> atoms = allOf(formula).stream().map(Boundary::atom).distinct().toList();
    if (!atoms.stream().flatMap(Boundary::orderedAgainst).allMatch(Variable::isTrigger)) {
      return List.of();
    }
    List<EventType> turns =
        formula
            .atoms()
            .flatMap(
                it ->
                    it instanceof Formula.StateAtom atom
                        ? Stream.of(atom.state().from(), atom.state().to())
                        : Stream.empty())
            .toList();
    return atoms.stream()
        .filter(atom -> turns.stream().noneMatch(it -> it.id() == atom.type().id()))
        .toList();
  }

  /** Whether the atom wants events before the trigger, which that is not, wherever it is saved. */
  boolean excludesTheTrigger() {
    return atom.tests().stream()
        .anyMatch(
            it ->
                it instanceof FieldTest.General(Condition.Before(var event)) && event.isTrigger());
  }

  /** Whether one more match can only make a count's comparison truer (1), or only falser (-1). */
  private static int signOf(Comparison comparison) {
    return switch (comparison) {
      case GREATER, AT_LEAST -> 1;
      case LESS, AT_MOST -> -1;
      case EQUAL, NOT_EQUAL -> 0;
    };
  }

  /**
   * The same for an aggregate. It is 0 unless that alone is compared with what no match changes.
   */
  private static int signOf(Value.Aggregate aggregate, Formula.Holds holds) {
    if (holds.aggregates().count() > 1
        || !(holds.condition() instanceof Condition.Compare(var left, var comparison, var right))) {
      return 0;
    }
    int ofGrowth =
        left.equals(aggregate)
            ? signOf(comparison)
            : right.equals(aggregate) ? -signOf(comparison) : 0;
    return switch (aggregate) {
      case Value.NodeCount _ -> 0;
      case Value.EventCount _ -> ofGrowth;
      case Value.FieldSummary it ->
          switch (it.summary()) {
            case SUM -> it.field().declared().nonNegative() ? ofGrowth : 0;
            case MAX, DISTINCT -> ofGrowth;
            case MIN -> -ofGrowth;
          };
    };
  }

  /** Whether every count above 0 gives the same truth. */
  private static boolean asksOnlyForAny(Formula.Count count) {
    return switch (count.comparison()) {
      case AT_LEAST, LESS -> count.bound() <= 1;
      case GREATER, AT_MOST, EQUAL, NOT_EQUAL -> count.bound() <= 0;
    };
  }

  private static boolean isChangedByARepeat(Value.Aggregate aggregate) {
    return switch (aggregate) {
      case Value.NodeCount _ -> false;
      case Value.EventCount _ -> true;
      case Value.FieldSummary it -> it.summary() == Value.Summary.SUM;
    };
  }

  private static boolean isOne(Window epochs) {
    return epochs.from() == epochs.to();
  }

  private static Window ahead(Window epochs, Window by) {
    return new Window(epochs.from() + by.from(), plus(epochs.to(), by.to()));
  }

  private static Window back(Window epochs, Window by) {
    return ahead(epochs, new Window(-by.to(), -by.from()));
  }

  private static final class Finder {
    private final List<Boundary> found = new ArrayList<>();

    /** Where the bound events may lie, but for the trigger. */
    private final Map<Variable, Window> bound = new HashMap<>();

    private int sign = 1;

    /** How much later the visited epochs may lie, since they count from a bound event. */
    private long slack;

    /** That event. Null if they count from the instance's epoch. */
    private @Nullable Variable origin;

    private void withSign(int factor, Runnable visit) {
      int outer = sign;
      sign *= factor;
      visit.run();
      sign = outer;
    }

    void visit(Formula formula, Window at, Use use) {
      Use some = use.through(Use.SOME, at);
      Use every = use.through(Use.EVERY, at);
      switch (formula) {
        case Formula.Constant _ -> {}
        case Formula.StateAtom atom -> {
          addTurn(atom, atom.state().from(), atom.state().fromKey(), at);
          addTurn(atom, atom.state().to(), atom.state().toKey(), at);
        }
        case Formula.EventAtom atom -> add(atom, at, use);
        case Formula.Not(var operand) -> withSign(-1, () -> visit(operand, at, use.negated()));
        case Formula.Or(var operands) -> operands.forEach(it -> visit(it, at, some));
        case Formula.And(var operands) -> operands.forEach(it -> visit(it, at, every));
        case Formula.Implies(var premise, var conclusion) -> {
          withSign(-1, () -> visit(premise, at, some.negated()));
          visit(conclusion, at, some);
        }
        case Formula.Eventually(var window, var operand) -> visit(operand, ahead(at, window), some);
        case Formula.Always(var window, var operand) -> visit(operand, ahead(at, window), every);
        case Formula.Once(var window, var operand) -> visit(operand, back(at, window), some);
        case Formula.Historically(var window, var operand) ->
            visit(operand, back(at, window), every);
        case Formula.Until until -> visitEach(until, ahead(at, new Window(0, until.window().to())));
        case Formula.Unless unless -> visitEach(unless, ahead(at, Window.UNBOUNDED));
        case Formula.Since since -> visitEach(since, back(at, new Window(0, since.window().to())));
        case Formula.Nodes nodes -> withSign(0, () -> visitEach(nodes, at));
        case Formula.Count count -> {
          visitTotal(count.atom(), at, count.window(), signOf(count.comparison()));
          if (!asksOnlyForAny(count)) {
            addRepeats(count.atom(), ahead(at, count.window()), signOf(count.comparison()));
          }
        }
        case Formula.Holds holds -> {
          for (Value.Aggregate each : holds.aggregates().toList()) {
            int ofAMatch = signOf(each, holds);
            visitTotal(each.atom(), at, each.window(), ofAMatch);
            if (each.atom() instanceof Formula.EventAtom atom && isChangedByARepeat(each)) {
              addRepeats(atom, ahead(at, each.window()), ofAMatch);
            }
          }
        }
        case Formula.Some(var window, var variable, var atom, var body) -> {
          Window epochs = ahead(at, window);
          visit(atom, epochs, readsItsEpoch(body) || names(body, variable) ? Use.EACH : some);
          bound.put(variable, new Window(epochs.from(), plus(epochs.to(), slack)));
          visitFrom(variable, body);
        }
        case Formula.From(var event, var operand) -> visitFrom(event, operand);
      }
    }

    private void visitFrom(Variable event, Formula formula) {
      Window epochs = epochsOf(event);
      long outer = slack;
      Variable outerOrigin = origin;
      slack = plus(epochs.to(), -epochs.from());
      origin = event;
      visit(formula, new Window(epochs.from(), epochs.from()), Use.EACH);
      slack = outer;
      origin = outerOrigin;
    }

    /** A late change leaves a gap where it is saved, but its key is wrong from its own epoch on. */
    private void addTurn(Formula.StateAtom atom, EventType type, List<Field> key, Window epochs) {
      List<FieldTest> tests =
          IntStream.range(0, key.size())
              .mapToObj(i -> onField(atom.tests().get(i), key.get(i)))
              .toList();
      var turn = new Formula.EventAtom(type, tests, atom.place());
      found.add(new Boundary(turn, epochs.from() + 1, latestEnd(epochs), 0, EITHER));
    }

    private long latestEnd(Window epochs) {
      return plus(plus(epochs.to(), 1), slack);
    }

    private Window epochsOf(Variable event) {
      return bound.getOrDefault(event, NOW);
    }

    private void visitEach(Formula operator, Window epochs) {
      operator.operands().forEach(it -> visit(it, epochs, Use.EACH));
    }

    private void visitTotal(Formula.Atom atom, Window at, Window window, int ofAMatch) {
      withSign(ofAMatch, () -> visit(atom, ahead(at, window), isOne(at) ? Use.SOME : Use.EACH));
    }

    /**
     * One end of a plain window. An atom that names a field of the event from which it counts is
     * unknown unless that event is a saved match, so its window then has no other place.
     */
    private void addEnd(Formula.EventAtom atom, long first, int itsSign, Set<Verdict> byAbsence) {
      Scope scope =
          origin != null
                  && !origin.isTrigger()
                  && first < Epochs.FOREVER
                  && namesAFieldOf(origin, atom)
              ? new Scope.AfterAMatch(first - epochsOf(origin).from())
              : new Scope.Always();
      found.add(new Boundary(atom, first, plus(first, slack), itsSign, byAbsence, scope));
    }

    private void addRepeats(Formula.EventAtom atom, Window epochs, int ofAMatch) {
      long last = plus(epochs.to(), slack);
      found.add(
          new Boundary(
              atom, epochs.from(), plus(last, 1), sign * ofAMatch, Set.of(), new Scope.OfTwins()));
      if (last > epochs.from()) {
        found.add(
            new Boundary(
                atom, epochs.from() + 1, last, sign * ofAMatch, Set.of(), new Scope.OfRepeats()));
      }
    }

    private void add(Formula.EventAtom atom, Window epochs, Use use) {
      Set<Verdict> byAbsence = sign == 0 ? EITHER : Set.of(sign > 0 ? Verdict.BROKEN : Verdict.MET);
      if (use == Use.EACH || (use == Use.EVERY && !isOne(epochs))) {
        found.add(new Boundary(atom, epochs.from(), latestEnd(epochs), 0, byAbsence));
      } else {
        addEnd(atom, epochs.from(), sign, Set.of());
        addEnd(atom, plus(epochs.to(), 1), -sign, byAbsence);
      }
      for (Window other : orderedAgainst(atom).map(this::epochsOf).toList()) {
        found.add(new Boundary(atom, other.from(), plus(other.to(), 1), 0, byAbsence));
      }
    }
  }

  /** An equality of a state's key, for the field of one of its two events. */
  private static FieldTest onField(FieldTest test, Field field) {
    return switch (test) {
      case FieldTest.Constant it -> new FieldTest.Constant(field, it.comparison(), it.value());
      case FieldTest.Bound it -> new FieldTest.Bound(field, it.comparison(), it.triggerField());
      case FieldTest.General(Condition.Compare it) ->
          new FieldTest.General(
              new Condition.Compare(new Value.OwnField(field), it.comparison(), it.right()));
      default -> throw new IllegalArgumentException("A state's key has only equalities: " + test);
    };
  }

  private static boolean namesAFieldOf(Variable event, Formula.EventAtom atom) {
    return atom.tests().stream()
        .flatMap(it -> it instanceof FieldTest.General(var test) ? test.leaves() : Stream.empty())
        .anyMatch(it -> it instanceof Value.BoundField(var bound, _) && bound.equals(event));
  }

  private static boolean readsItsEpoch(Formula formula) {
    return formula instanceof Formula.Atom
        || (!(formula instanceof Formula.From)
            && formula.operands().stream().anyMatch(Boundary::readsItsEpoch));
  }

  /** Whether the formula asks when a bound event happened. */
  private static boolean names(Formula formula, Variable event) {
    return (formula instanceof Formula.From from && from.event().equals(event))
        || (formula instanceof Formula.Atom atom && orderedAgainst(atom).anyMatch(event::equals))
        || formula.operands().stream().anyMatch(it -> names(it, event));
  }

  private static Stream<Variable> orderedAgainst(Formula.Atom atom) {
    return atom.tests().stream()
        .flatMap(it -> it instanceof FieldTest.General(var test) ? eventsOf(test) : Stream.empty());
  }

  private static Stream<Variable> eventsOf(Condition test) {
    return switch (test) {
      case Condition.Before(var event) -> Stream.of(event);
      case Condition.After(var event) -> Stream.of(event);
      case Condition.Negation(var operand) -> eventsOf(operand);
      case Condition.All(var operands) -> operands.stream().flatMap(Boundary::eventsOf);
      case Condition.Any(var operands) -> operands.stream().flatMap(Boundary::eventsOf);
      default -> Stream.empty();
    };
  }
}

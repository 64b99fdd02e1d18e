package obligo.logic;

import static obligo.logic.Formula.Constant.FALSE;
import static obligo.logic.Formula.Constant.TRUE;
import static obligo.logic.Formula.Constant.UNKNOWN;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BinaryOperator;
import obligo.logic.Formula.And;
import obligo.logic.Formula.At;
import obligo.logic.Formula.Constant;
import obligo.logic.Formula.Count;
import obligo.logic.Formula.From;
import obligo.logic.Formula.Holds;
import obligo.logic.Formula.Nodes;
import obligo.logic.Formula.Not;
import obligo.logic.Formula.Or;
import obligo.logic.Formula.Since;
import obligo.logic.Formula.Some;
import obligo.logic.Formula.Sometime;
import obligo.logic.Formula.Unless;
import obligo.logic.Formula.Until;
import obligo.model.Epochs;
import obligo.model.Verdict;

/**
 * Progresses a formula over many epochs at once, and returns what is left of it.
 *
 * <p>Each operator that looks ahead is cut in two. Before the cut its operands are <b>settled</b>:
 * all their windows that have an end have been answered for. That half is worked out. The other
 * half, its <b>tail</b>, is the same operator at the cut. So a residual is a combination of tails,
 * with at most one for each operator, and reads nothing but a look-back before the cuts.
 */
final class Folding {
  /** Any operator that looks ahead. A weak one also holds if its goal never comes. */
  private record Search(Formula hold, long from, long to, Formula goal, boolean weak) {
    static Search of(Formula formula) {
      return switch (formula) {
        case Sometime(long from, long to, var goal) -> new Search(TRUE, from, to, goal, false);
        case Until(var hold, long from, long to, var goal) ->
            new Search(hold, from, to, goal, false);
        case Unless(var hold, var goal) -> new Search(hold, 0, FOREVER, goal, true);
        case Count count when count.atLeast() == 1 ->
            new Search(TRUE, count.from(), count.to(), new Count(count.slot(), 0, 0, 1), false);
        default -> throw new IllegalArgumentException("it does not search: " + formula);
      };
    }

    Formula within(long newFrom, long newTo) {
      return weak ? new Unless(hold, goal) : Formulas.until(hold, newFrom, newTo, goal);
    }
  }

  /** Each epoch that is not proved is tried by itself, so a fold tries only so many more. */
  private static final int LEAST_EPOCHS_TRIED = 4096;

  private final Facts facts;
  private final Valuation valuation;
  private final long instanceEpoch;
  private final NormalForm normal = new NormalForm();

  private Folding(Facts facts, long instanceEpoch) {
    this.facts = facts;
    this.instanceEpoch = instanceEpoch;
    valuation = new Valuation(facts);
  }

  static Formula fold(Formula formula, long epoch, Facts facts) {
    Folding folding = new Folding(facts, epoch);
    Formula residual =
        folding.normal.reduce(Deadline.withoutImplied(folding.residual(formula, epoch)));
    return folding.normal.overflowed() ? Formulas.at(epoch, formula) : residual;
  }

  private Formula residual(Formula formula, long epoch) {
    return switch (formula) {
      case Not(var operand) -> Formulas.not(residual(operand, epoch));
      case And(var operands) -> Formulas.and(residuals(operands, epoch));
      case Or(var operands) -> Formulas.or(residuals(operands, epoch));
      case At(long fixed, var operand) -> residual(operand, fixed);
      case From(_, var operand) -> residual(operand, instanceEpoch);
      case Count count -> restOf(count, epoch);
      case Sometime _, Until _, Unless _ -> restOf(Search.of(formula), epoch);
      case Since _ when epoch <= settled(formula) -> timeline(formula, epoch, epoch).at(epoch);
      case Some some -> restOf(some, epoch);
      case Since _, Nodes _, Holds _, Constant _ -> term(formula, epoch);
    };
  }

  private List<Formula> residuals(List<Formula> formulas, long epoch) {
    return formulas.stream().map(formula -> residual(formula, epoch)).toList();
  }

  /** The formula at an epoch as it stands, or its value there if that is proved. */
  private Formula term(Formula formula, long epoch) {
    Forecast forecast = new Evaluator().forecast(formula, epoch, facts);
    return forecast.isProved() ? constantOf(forecast.verdict()) : Formulas.at(epoch, formula);
  }

  private static Formula constantOf(Verdict verdict) {
    return switch (verdict) {
      case MET -> TRUE;
      case BROKEN -> FALSE;
      case UNDECIDED -> UNKNOWN;
    };
  }

  /** It is cut at the first epoch that has a match, or may hide one, whose body is still open. */
  private Formula restOf(Some some, long epoch) {
    long from = epoch + some.from();
    long to = plus(epoch, some.to());
    Proved head = provedFrom(some.within(0, 0), from, Math.min(to, heard(some.slot())));
    long cut = head.through + 1;
    if (cut == from) {
      return term(some, epoch);
    }
    return Formulas.or(head.atAny, cut > to ? FALSE : term(some.within(0, plus(to, -cut)), cut));
  }

  private Formula restOf(Count count, long epoch) {
    SlotFacts slot = valuation.slot(count.slot());
    long from = epoch + count.from();
    long to = plus(epoch, count.to());
    long cut = heard(count.slot()) + 1;
    if (cut < from || cut > to || cut <= slot.totalledThrough()) {
      return term(count, epoch);
    }
    long missing = count.atLeast() - slot.rows().total(from, cut - 1);
    Formula tail = term(Formulas.count(count.slot(), 0, plus(to, -cut), missing), cut);
    return Formulas.or(slot.hasGap(from, cut - 1) && cut > from ? UNKNOWN : FALSE, tail);
  }

  private Formula restOf(Search search, long epoch) {
    long from = epoch + search.from();
    long to = plus(epoch, search.to());
    long start = Math.min(epoch, from);
    long cut = Math.min(Math.max(cut(search), start), plus(to, 1));
    Formula tail =
        search.hold() == TRUE && !search.weak() && cut >= from && cut <= to
            ? restOfSometime(search.goal(), cut, to)
            : tailOf(search, from, to, cut);
    Timeline goals = since(from, timeline(search.goal(), from, cut - 1)).set(cut, tail);
    return holds(search, start, cut - 1).until(goals, normal).at(start);
  }

  private Formula tailOf(Search search, long from, long to, long cut) {
    return cut > to ? FALSE : term(search.within(Math.max(0, from - cut), plus(to, -cut)), cut);
  }

  /**
   * Goes on past the settled epochs, while the goal at each is proved or has only {@link Deadline}s
   * left. So a long window inside another keeps no match for the sake of its length alone.
   */
  private Formula restOfSometime(Formula goal, long first, long to) {
    long last =
        SlotUse.of(goal, 0, 0).stream().mapToLong(use -> heard(use.slot())).reduce(to, Math::min);
    Formula found = FALSE;
    long cut = first;
    var runs = new ArrayDeque<Run>();
    new Evaluator()
        .verdicts(
            goal,
            first,
            Math.min(last, Epochs.MAX),
            facts,
            (from, through, verdict) -> runs.add(new Run(from, through, constantOf(verdict))));
    for (int left = LEAST_EPOCHS_TRIED + facts.size(); cut <= last && left > 0; left--) {
      Run run =
          !runs.isEmpty() && runs.getFirst().from == cut
              ? runs.remove()
              : new Run(cut, cut, residual(goal, cut));
      if (!hasOnlyDeadlines(run.value)) {
        break;
      }
      found = Deadline.withoutImplied(Formulas.or(found, run.value));
      cut = run.to + 1;
    }
    return Formulas.or(found, tailOf(new Search(TRUE, 0, 0, goal, false), cut, to, cut));
  }

  /** Epochs at which a formula has the same residual. */
  private record Run(long from, long to, Formula value) {}

  private boolean hasOnlyDeadlines(Formula residual) {
    if (residual instanceof Or(var options)) {
      return options.stream().allMatch(this::hasOnlyDeadlines);
    }
    Deadline deadline = Deadline.of(residual);
    return residual instanceof Constant
        || (deadline != null && deadline.epoch() == heard(deadline.slot()) + 1);
  }

  private long heard(int slot) {
    return facts.answering(slot).stream()
        .mapToLong(each -> facts.slot(each).heardFromAll())
        .reduce(Epochs.MAX, Math::min);
  }

  private long cut(Search search) {
    return Math.max(facts.earliest(), Math.min(settled(search.hold()), settled(search.goal())) + 1);
  }

  /** The last epoch at which the formula is a combination of constants and tails. */
  private long settled(Formula formula) {
    return switch (formula) {
      case Count count when count.to() < FOREVER -> heard(count.slot()) - count.to();
      case Nodes nodes -> heard(nodes.slot());
      case Holds(_, var spans) ->
          spans.stream()
              .mapToLong(span -> heard(span.slot()) - span.to())
              .reduce(Epochs.MAX, Math::min);
      case Some some -> provedThrough(some);
      case Count _, Sometime _, Until _, Unless _ -> {
        Search search = Search.of(formula);
        yield cut(search) - (search.to() == FOREVER ? search.from() : search.to() + 1);
      }
      case Not _, And _, Or _, Since _ ->
          formula.operands().stream().mapToLong(this::settled).min().orElseThrow();
      case At _, From _, Constant _ -> Epochs.MAX;
    };
  }

  /** Watermarks would not do: the newest match's step has always yet to be answered. */
  private long provedThrough(Some some) {
    return provedFrom(some, facts.earliest(), heard(some.slot())).through;
  }

  private Proved provedFrom(Formula formula, long first, long last) {
    var proved = new Proved(first - 1);
    new Evaluator().verdicts(formula, first, last, facts, proved);
    return proved;
  }

  /** The unbroken run of epochs at which a formula is proved, and whether it holds at any. */
  private static final class Proved implements Evaluator.RunSink {
    long through;
    Formula atAny = FALSE;

    Proved(long before) {
      through = before;
    }

    @Override
    public void accept(long from, long to, Verdict verdict) {
      if (from == through + 1) {
        through = to;
        atAny = Formulas.or(atAny, constantOf(verdict));
      }
    }
  }

  /** The residuals at settled epochs from first to last. At other epochs it means nothing. */
  private Timeline timeline(Formula formula, long first, long last) {
    long start = Math.max(first, facts.earliest());
    return start > last ? new Timeline(FALSE) : since(start, ofExisting(formula, start, last));
  }

  private Timeline ofExisting(Formula formula, long first, long last) {
    return switch (formula) {
      case Count count when count.to() < FOREVER -> ofProved(formula, first, last);
      case Nodes _, Holds _, Some _ -> ofProved(formula, first, last);
      case Count _, Sometime _, Until _, Unless _ -> ofSearch(Search.of(formula), first, last);
      case Not(var operand) -> not(timeline(operand, first, last));
      case And _, Or _ ->
          formula.operands().stream()
              .map(operand -> timeline(operand, first, last))
              .reduce((a, b) -> join(a, b, formula instanceof And ? Formulas::and : Formulas::or))
              .orElseThrow();
      case Since(var hold, long from, long to, var goal) -> {
        Timeline holds = timeline(hold, first - to, last);
        Timeline goals = timeline(goal, first - to, last);
        Timeline reached = holds.since(goals, normal).shifted(-from);
        yield and(and(reached, goals.sometime(-to, -from, normal)), throughout(1 - from, 0, holds));
      }
      case At _, From _, Constant _ -> new Timeline(residual(formula, first));
    };
  }

  private Timeline ofProved(Formula formula, long first, long last) {
    Signal signal = valuation.over(formula, first, last, Assumptions.NONE);
    Timeline timeline = new Timeline(FALSE);
    for (int i = 0; i < signal.size(); i++) {
      long value = signal.value(i, signal.start(i));
      timeline.set(signal.start(i), value == 0 ? UNKNOWN : value > 0 ? TRUE : FALSE);
    }
    return timeline;
  }

  private Timeline ofSearch(Search search, long first, long last) {
    boolean endless = search.to() == FOREVER;
    long cut = endless ? cut(search) : last + search.to() + 1;
    Formula tail = endless ? term(search.within(0, FOREVER), cut) : FALSE;
    Timeline holds = holds(search, first, cut - 1);
    Timeline goals = timeline(search.goal(), first + search.from(), cut - 1).set(cut, tail);
    Timeline reached = holds.until(goals, normal).shifted(search.from());
    Timeline result = and(reached, throughout(0, search.from() - 1, holds));
    return endless ? result : and(result, goals.sometime(search.from(), search.to(), normal));
  }

  /** A search with nothing to hold may begin before the earliest epoch. */
  private Timeline holds(Search search, long first, long last) {
    return search.hold() == TRUE ? new Timeline(TRUE) : timeline(search.hold(), first, last);
  }

  /** The same from an epoch on, and false before it. */
  private Timeline since(long epoch, Timeline timeline) {
    return and(new Timeline(FALSE).set(epoch, TRUE), timeline);
  }

  private Timeline throughout(long from, long to, Timeline timeline) {
    return from > to ? new Timeline(TRUE) : not(not(timeline).sometime(from, to, normal));
  }

  private static Timeline not(Timeline timeline) {
    return Timeline.of(timeline.changes(0), epoch -> Formulas.not(timeline.at(epoch)));
  }

  private Timeline and(Timeline left, Timeline right) {
    return join(left, right, Formulas::and);
  }

  private Timeline join(Timeline left, Timeline right, BinaryOperator<Formula> connective) {
    return Timeline.of(
        left.changesWith(right),
        epoch -> normal.reduce(connective.apply(left.at(epoch), right.at(epoch))));
  }
}

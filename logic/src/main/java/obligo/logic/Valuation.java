package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.HORIZON;
import static obligo.logic.Certainty.TRUE;
import static obligo.model.Epochs.FOREVER;

import java.util.Objects;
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
import org.jspecify.annotations.Nullable;

/**
 * The {@link Certainty} of formulas, given some facts. Each part of a formula is visited once, for
 * all the epochs at which it is read, so nesting does not multiply the work.
 */
final class Valuation {
  /** More than all the windows of a rule add up to. */
  private static final long BEYOND_REACH = 1L << 48;

  private final Facts facts;
  private final @Nullable Scope scope;

  /** From this epoch on all are alike: it is out of reach of every fact and bound event. */
  private final long horizon;

  Valuation(Facts facts) {
    this(facts, facts.scope(), HORIZON);
  }

  private Valuation(Facts facts, @Nullable Scope scope, long horizon) {
    this.facts = facts;
    this.scope = scope;
    this.horizon = horizon;
  }

  Valuation with(int depth, Occurrence event) {
    return new Valuation(
        facts, scope().with(depth, event), Math.max(horizon, event.epoch() + BEYOND_REACH));
  }

  Facts facts() {
    return facts;
  }

  Scope scope() {
    return Objects.requireNonNull(scope, "this formula needs a glossary");
  }

  SlotFacts slot(int slot) {
    return scope == null ? facts.slot(slot) : scope.slot(slot);
  }

  long at(Formula formula, long epoch, Assumptions assumed) {
    return switch (formula) {
      case Count count -> MatchCounts.at(count, epoch, slot(count.slot()), assumed);
      case Not(var operand) -> -at(operand, epoch, assumed.negated());
      case Or(var operands) -> {
        long value = FALSE;
        for (int i = 0; i < operands.size() && value < TRUE; i++) {
          value = Math.max(value, at(operands.get(i), epoch, assumed));
        }
        yield value;
      }
      case And(var operands) -> {
        long value = TRUE;
        for (int i = 0; i < operands.size() && value > FALSE; i++) {
          value = Math.min(value, at(operands.get(i), epoch, assumed));
        }
        yield value;
      }
      case At(long fixed, var operand) -> at(operand, fixed, assumed);
      case From(int depth, var operand) ->
          at(operand, scope().bindings().get(depth).epoch(), assumed);
      case Holds holds -> new ConditionJudge(holds, scope(), assumed).at(epoch);
      case Some some ->
          new Binder(some, this, assumed)
              .best(epoch + some.from(), end(epoch, some.from(), some.to()));
      case Constant constant ->
          constant == Constant.UNKNOWN ? assumed.gap() : constant == Constant.TRUE ? TRUE : FALSE;

      case Sometime(long from, long to, var operand) ->
          over(operand, epoch + from, end(epoch, from, to), assumed).highest();
      case Until(var hold, long from, long to, var goal) when from == 0 -> {
        Signal holds = over(hold, epoch, end(epoch, 0, to), assumed);
        yield TemporalOperators.untilAtFirst(holds, over(goal, epoch, holds.last(), assumed));
      }
      case Nodes _, Until _, Unless _, Since _ ->
          over(formula, epoch, epoch, assumed).value(0, epoch);
    };
  }

  /** The value at each epoch from first to last. It is false at those that do not exist. */
  Signal over(Formula formula, long first, long last, Assumptions assumed) {
    if (first >= facts.earliest()) {
      return overExisting(formula, first, last, assumed);
    }
    Signal padded = Signal.constant(first, last, FALSE);
    if (last >= facts.earliest()) {
      padded.append(overExisting(formula, facts.earliest(), last, assumed));
    }
    return padded;
  }

  private Signal overExisting(Formula formula, long first, long last, Assumptions assumed) {
    return switch (formula) {
      case Count count -> MatchCounts.over(count, first, last, slot(count.slot()), assumed);
      case Nodes nodes -> NodeCounts.over(nodes, first, last, slot(nodes.slot()), assumed);
      case Holds holds -> new ConditionJudge(holds, scope(), assumed).over(first, last);
      case Some some -> {
        Signal best =
            new Binder(some, this, assumed)
                .byEpoch(first + some.from(), end(last, some.from(), some.to()));
        yield TemporalOperators.sometime(some.from(), some.to(), best, first, last);
      }
      case Not(var operand) -> over(operand, first, last, assumed.negated()).not();
      case Or _, And _ -> {
        Signal result = over(formula.operands().getFirst(), first, last, assumed);
        for (int i = 1; i < formula.operands().size(); i++) {
          Signal next = over(formula.operands().get(i), first, last, assumed);
          result = formula instanceof Or ? result.or(next) : result.and(next);
        }
        yield result;
      }
      case Sometime(long from, long to, var operand) -> {
        Signal values = over(operand, first + from, end(last, from, to), assumed);
        yield TemporalOperators.sometime(from, to, values, first, last);
      }
      case Until(var hold, long from, long to, var goal) -> {
        Signal holds = over(hold, first, end(last, from, to), assumed);
        Signal goals = over(goal, first, holds.last(), assumed);
        yield TemporalOperators.until(holds, from, to, goals, first, last);
      }
      case Unless(var hold, var goal) -> {
        Signal holds = over(hold, first, end(last, 0, FOREVER), assumed);
        Signal goals = over(goal, first, holds.last(), assumed);
        yield TemporalOperators.until(holds, goals, TRUE).shifted(0, first, last);
      }
      case Since(var hold, long from, long to, var goal) -> {
        Signal holds = over(hold, first - to, last, assumed);
        Signal goals = over(goal, first - to, last, assumed);
        yield TemporalOperators.since(holds, from, to, goals, first, last);
      }
      case At _, From _, Constant _ -> Signal.constant(first, last, at(formula, first, assumed));
    };
  }

  /** The last epoch to read for a window. One epoch at the horizon does for all the rest. */
  private long end(long epoch, long from, long to) {
    return to == FOREVER ? Math.max(epoch + from, horizon) : epoch + to;
  }
}

package obligo.monitor.logic;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.EnumMap;
import java.util.Map;
import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.Timeline.Mode;

/**
 * An until, an unless or a since that is about its own epoch. Once both its operands are settled in
 * an epoch, it <b>folds</b> that epoch into its own truths, and forgets theirs.
 */
abstract class BinaryPart extends FormulaPart {
  private final FormulaPart hold;
  private final FormulaPart goal;

  // What one operand has settled ahead of the other.
  private final KeptTruths holdsAhead = new KeptTruths();
  private final KeptTruths goalsAhead = new KeptTruths();

  /** By mode, the epochs at which the goals that have been folded make it hold, or yet may. */
  private final Map<Mode, PackedEpochs> served = new EnumMap<>(Mode.class);

  /** The first epoch that has not been folded. */
  long next;

  /** It reads its operands so many epochs back, and so many ahead. */
  private BinaryPart(Operands operands, long first, long end, long back, long ahead) {
    super(first, end);
    next = Math.max(0, this.first - back);
    hold = of(operands.hold(), next, plus(end, ahead));
    goal = of(operands.goal(), next, plus(end, ahead));
    served.put(Mode.SURELY, new PackedEpochs());
    served.put(Mode.POSSIBLY, new PackedEpochs());
  }

  /**
   * Says where it holds in one mode, and folds the epochs from {@link #next} up to {@code upTo}.
   * The operands are given from {@code next} on.
   */
  abstract EpochSet fold(Mode mode, EpochSet holds, EpochSet goals, long upTo, PackedEpochs served);

  /** The first epoch whose truth can depend on those that have not been folded. */
  abstract long firstUnsettled();

  @Override
  final Truths workOut(Slice slice) {
    Truths holds = readInto(holdsAhead, hold, slice);
    Truths goals = readInto(goalsAhead, goal, slice);
    long upTo = Math.max(next, Math.min(holds.firstUnsettled(), goals.firstUnsettled()));
    Map<Mode, EpochSet> where = new EnumMap<>(Mode.class);
    served.forEach(
        (mode, its) ->
            where.put(mode, fold(mode, holds.where(mode), goals.where(mode), upTo, its)));
    next = upTo;
    holdsAhead.forgetBefore(next);
    goalsAhead.forgetBefore(next);
    return new Truths(
        requireNonNull(where.get(Mode.SURELY)),
        requireNonNull(where.get(Mode.POSSIBLY)),
        firstUnsettled());
  }

  @Override
  final void forgetSettled() {
    served.values().forEach(each -> each.forgetBefore(first));
  }

  @Override
  void copyHeldFrom(FormulaPart other) {
    var binary = (BinaryPart) other;
    hold.copyFrom(binary.hold);
    goal.copyFrom(binary.goal);
    holdsAhead.copyFrom(binary.holdsAhead);
    goalsAhead.copyFrom(binary.goalsAhead);
    binary.served.forEach((mode, its) -> served.put(mode, its.copy()));
    next = binary.next;
  }

  @Override
  final long heldBytes() {
    return hold.bytes()
        + goal.bytes()
        + holdsAhead.bytes()
        + goalsAhead.bytes()
        + served.values().stream().mapToLong(PackedEpochs::bytes).sum();
  }

  final boolean isServed(Mode mode, long epoch) {
    return requireNonNull(served.get(mode)).unpack().contains(epoch);
  }

  final EpochSet wanted() {
    return EpochSet.of(first, end);
  }

  /** The first epoch from which these last up to {@code end} without a break. */
  static long lastingUpTo(long end, EpochSet holds) {
    return holds.complement().floor(end - 1) + 1;
  }

  private static Truths readInto(KeptTruths ahead, FormulaPart operand, Slice slice) {
    Truths truths = operand.read(slice);
    Truths all = slice.count(ahead.with(truths));
    ahead.keep(truths);
    return all;
  }

  static final class Future extends BinaryPart {
    private final CoreFormula.Future literal;

    /** By mode, the epoch since which the hold has lasted. */
    private long[] heldSince;

    Future(CoreFormula.Future literal, long first, long end) {
      super(literal.operands(), first, end, 0, literal.to());
      this.literal = literal;
      this.heldSince = new long[] {next, next};
    }

    @Override
    EpochSet fold(Mode mode, EpochSet holds, EpochSet goals, long upTo, PackedEpochs served) {
      EpochSet lasting = EpochSet.of(heldSince[mode.ordinal()], next).union(holds);
      EpochSet folded = goals.intersection(EpochSet.of(next, upTo));
      served.addAll(lasting.until(literal.from(), literal.to(), folded).intersection(wanted()));
      heldSince[mode.ordinal()] = lastingUpTo(upTo, lasting);
      return served
          .unpack()
          .union(
              literal instanceof CoreFormula.Unless
                  ? lasting.unless(goals)
                  : lasting.until(literal.from(), literal.to(), goals));
    }

    /** A goal that has been folded serves it, or its hold has lasted and a later goal does. */
    @Override
    CoreFormula residual(long unread) {
      long at = next - first;
      CoreFormula rest =
          literal instanceof CoreFormula.Unless
              ? new CoreFormula.Unless(literal.operands(), at)
              : new CoreFormula.Until(
                  literal.operands(), at, Math.max(at, literal.from()), literal.to());
      Truth held =
          Truth.of(
              heldSince[Mode.SURELY.ordinal()] <= first,
              heldSince[Mode.POSSIBLY.ordinal()] <= first);
      return Formulas.or(
          Truth.of(isServed(Mode.SURELY, first), isServed(Mode.POSSIBLY, first)),
          Formulas.and(held, rest));
    }

    @Override
    void copyHeldFrom(FormulaPart other) {
      super.copyHeldFrom(other);
      heldSince = ((Future) other).heldSince.clone();
    }

    @Override
    long firstUnsettled() {
      return Math.max(plus(next, -literal.to()), heldSince[Mode.POSSIBLY.ordinal()]);
    }
  }

  static final class Since extends BinaryPart {
    private final CoreFormula.Since literal;

    Since(CoreFormula.Since literal, long first, long end) {
      super(literal.operands(), first, end, literal.to(), 0);
      this.literal = literal;
    }

    /** A goal that has been folded serves later epochs only for as long as the hold lasts. */
    @Override
    EpochSet fold(Mode mode, EpochSet holds, EpochSet goals, long upTo, PackedEpochs served) {
      long broken = holds.firstMissing(next);
      EpochSet where =
          served
              .unpack()
              .intersection(EpochSet.of(next, broken))
              .union(holds.since(literal.from(), literal.to(), goals));
      if (broken < upTo) {
        served.forgetBefore(FOREVER);
      }
      EpochSet folded = goals.intersection(EpochSet.of(lastingUpTo(upTo, holds) - 1, upTo));
      served.addAll(folded.seenWithin(-literal.to(), -literal.from()).intersection(wanted()));
      return where;
    }

    @Override
    CoreFormula residual(long unread) {
      return literal;
    }

    @Override
    long firstUnsettled() {
      return next;
    }
  }
}

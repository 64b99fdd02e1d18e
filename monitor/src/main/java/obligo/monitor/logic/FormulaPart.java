package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;
import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.Timeline.Mode;

/**
 * One operator or literal of a {@link FormulaHistory}. It says what is settled only once, so the
 * part above must keep whatever of that it still needs.
 */
abstract class FormulaPart {
  private static final int BYTES_OF_THE_OBJECT = 64;

  /** The epochs that are being read, from {@code first} up to {@code end}, with their answers. */
  static final class Slice {
    final Timeline timeline;
    final EpochSet epochs;
    final long end;
    private long work;

    /** Of the largest set of epochs that had to be unpacked for it. */
    int mostRuns;

    Slice(Knowledge answers, long first, long end) {
      this.timeline = Timeline.forgetful(answers);
      this.epochs = EpochSet.of(first, end);
      this.end = end;
    }

    EpochSet unread() {
      return EpochSet.of(end, FOREVER);
    }

    Truths count(Truths made) {
      work += Progression.WORK_A_LITERAL + 8L * made.runs();
      mostRuns = Math.max(mostRuns, made.runs());
      return made;
    }

    long work() {
      return work + timeline.work();
    }
  }

  /** The first epoch that is wanted and not settled, or {@code FOREVER}. */
  long first;

  /** The epoch after the last that is wanted. */
  final long end;

  FormulaPart(long first, long end) {
    this.first = Math.max(0, first);
    this.end = end;
  }

  /** The part that judges a formula from one epoch up to another, which is left out. */
  static FormulaPart of(CoreFormula formula, long first, long end) {
    return switch (formula) {
      case Truth truth -> new Constant(truth, first, end);
      case CoreFormula.Count count -> new Count(count, first, end);
      case CoreFormula.Nodes(int query, boolean ofState, long at, long least) when at == 0 ->
          new Nodes(new CoreFormula.Nodes(query, ofState, 0, least), first, end);
      case CoreFormula.Future future when future.at() == 0 ->
          new BinaryPart.Future(future, first, end);
      case CoreFormula.Since since when since.at() == 0 -> new BinaryPart.Since(since, first, end);
      case CoreFormula.Nodes nodes -> new Later(nodes, nodes.at(), first, end);
      case CoreFormula.Future future -> new Later(future, future.at(), first, end);
      case CoreFormula.Since since -> new Later(since, since.at(), first, end);
      case CoreFormula.Not(var literal) -> new Not(literal, first, end);
      case CoreFormula.And and -> new Not(Formulas.not(and), first, end);
      case CoreFormula.Or(var formulas) -> new Or(formulas, first, end);
    };
  }

  /** Its truths at the wanted epochs that were not yet settled. All others are given as false. */
  final Truths read(Slice slice) {
    if (first >= end) {
      return Truths.NONE;
    }
    Truths all = slice.count(workOut(slice)).within(first, end);
    // What is true or false stays so, whatever has yet to be read.
    first = all.unknown().ceiling(Math.max(first, all.firstUnsettled()));
    forgetSettled();
    return new Truths(all.surely(), all.possibly(), first);
  }

  /** Takes over all that another has read, which was made of the same formula and epochs. */
  final void copyFrom(FormulaPart other) {
    first = other.first;
    copyHeldFrom(other);
  }

  /** What it takes of the heap, with the parts below it. */
  final long bytes() {
    return BYTES_OF_THE_OBJECT + heldBytes();
  }

  /** Its truths, which need only be right from {@link #first} up to {@link #end}. */
  abstract Truths workOut(Slice slice);

  /**
   * What is left to prove at {@link #first}, which must be the only epoch that is wanted, and not
   * be settled. All the epochs before {@code unread} have been read.
   */
  abstract CoreFormula residual(long unread);

  /** Drops what it has kept for the epochs before {@link #first}. */
  void forgetSettled() {}

  void copyHeldFrom(FormulaPart other) {}

  long heldBytes() {
    return 0;
  }

  private static final class Constant extends FormulaPart {
    private final Truth truth;

    Constant(Truth truth, long first, long end) {
      super(first, end);
      this.truth = truth;
    }

    @Override
    Truths workOut(Slice slice) {
      return new Truths(
          slice.timeline.where(truth, Mode.SURELY),
          slice.timeline.where(truth, Mode.POSSIBLY),
          FOREVER);
    }

    @Override
    CoreFormula residual(long unread) {
      return truth;
    }
  }

  private static final class Count extends FormulaPart {
    private final CoreFormula.Count literal;
    private final SlidingCount sliding;
    private PackedEpochs holding = new PackedEpochs();

    /** The epochs whose window has a gap, or an epoch that was read without some node. */
    private PackedEpochs incomplete = new PackedEpochs();

    Count(CoreFormula.Count literal, long first, long end) {
      super(first, end);
      this.literal = literal;
      this.sliding = new SlidingCount(literal, plus(end, literal.from() - 1));
    }

    @Override
    Truths workOut(Slice slice) {
      EpochSet read =
          slice.epochs.intersection(EpochSet.of(first + literal.from(), plus(end, literal.to())));
      var found = new EpochSet.Builder();
      slice
          .timeline
          .sumsOf(literal.query())
          .forEachIn(read, (epoch, amount) -> sliding.add(epoch, amount, found));
      holding.addAll(found.build());
      for (NodeAnswer each : slice.timeline.knowledge().nodeAnswers(literal.query())) {
        EpochSet unanswered = EpochSet.of(plus(each.through(), 1), FOREVER);
        incomplete.addAll(seeing(each.gaps().union(unanswered).intersection(read)));
      }
      EpochSet surely = holding.unpack();
      EpochSet unsettled = seeing(slice.unread());
      return new Truths(
          surely, surely.union(incomplete.unpack()).union(unsettled), unsettled.ceiling(0));
    }

    @Override
    CoreFormula residual(long unread) {
      long from = Math.max(literal.from(), unread - first);
      return Formulas.or(
          Truth.of(false, incomplete.unpack().contains(first)),
          new CoreFormula.Count(
              literal.query(), from, literal.to(), literal.least() - sliding.sum()));
    }

    @Override
    void forgetSettled() {
      holding.forgetBefore(first);
      incomplete.forgetBefore(first);
    }

    @Override
    void copyHeldFrom(FormulaPart other) {
      var count = (Count) other;
      sliding.copyFrom(count.sliding);
      holding = count.holding.copy();
      incomplete = count.incomplete.copy();
    }

    @Override
    long heldBytes() {
      return sliding.bytes() + holding.bytes() + incomplete.bytes();
    }

    private EpochSet seeing(EpochSet epochs) {
      return epochs.seenWithin(literal.from(), literal.to());
    }
  }

  /** A literal of nodes that is about its own epoch. */
  private static final class Nodes extends FormulaPart {
    private final CoreFormula.Nodes literal;

    Nodes(CoreFormula.Nodes literal, long first, long end) {
      super(first, end);
      this.literal = literal;
    }

    @Override
    Truths workOut(Slice slice) {
      return new Truths(
          slice.timeline.where(literal, Mode.SURELY).intersection(slice.epochs),
          slice.timeline.where(literal, Mode.POSSIBLY).union(slice.unread()),
          slice.end);
    }

    @Override
    CoreFormula residual(long unread) {
      return literal;
    }
  }

  /** A literal that is judged so many epochs later. */
  private static final class Later extends FormulaPart {
    private final FormulaPart literal;
    private final long epochs;

    Later(CoreFormula.TemporalLiteral literal, long epochs, long first, long end) {
      super(first, end);
      this.literal = of(Formulas.later(literal, -epochs), this.first + epochs, plus(end, epochs));
      this.epochs = epochs;
    }

    @Override
    Truths workOut(Slice slice) {
      return literal.read(slice).later(epochs);
    }

    @Override
    CoreFormula residual(long unread) {
      return Formulas.later(literal.residual(unread), epochs);
    }

    @Override
    void copyHeldFrom(FormulaPart other) {
      literal.copyFrom(((Later) other).literal);
    }

    @Override
    long heldBytes() {
      return literal.bytes();
    }
  }

  private static final class Not extends FormulaPart {
    private final FormulaPart operand;

    Not(CoreFormula operand, long first, long end) {
      super(first, end);
      this.operand = of(operand, first, end);
    }

    @Override
    Truths workOut(Slice slice) {
      return operand.read(slice).not();
    }

    @Override
    CoreFormula residual(long unread) {
      return Formulas.not(operand.residual(unread));
    }

    @Override
    void copyHeldFrom(FormulaPart other) {
      operand.copyFrom(((Not) other).operand);
    }

    @Override
    long heldBytes() {
      return operand.bytes();
    }
  }

  /** However many operands it has, it keeps one truth for each epoch that waits for the slowest. */
  private static final class Or extends FormulaPart {
    private final List<FormulaPart> operands;
    private final KeptTruths settled = new KeptTruths();

    Or(List<CoreFormula> formulas, long first, long end) {
      super(first, end);
      operands = formulas.stream().map(each -> of(each, first, end)).toList();
    }

    @Override
    Truths workOut(Slice slice) {
      Truths any = Truths.NONE;
      Truths anySettled = Truths.NONE;
      for (FormulaPart operand : operands) {
        Truths one = operand.read(slice);
        any = any.or(one);
        anySettled = anySettled.or(one.settled());
      }
      settled.keep(anySettled);
      return settled.with(any);
    }

    @Override
    CoreFormula residual(long unread) {
      List<CoreFormula> left = new ArrayList<>(List.of(settled.with(Truths.NONE).at(first)));
      operands.stream()
          .filter(each -> each.first < each.end)
          .forEach(each -> left.add(each.residual(unread)));
      return Formulas.or(left);
    }

    @Override
    void forgetSettled() {
      settled.forgetBefore(first);
    }

    @Override
    void copyHeldFrom(FormulaPart other) {
      var or = (Or) other;
      settled.copyFrom(or.settled);
      for (int i = 0; i < operands.size(); i++) {
        operands.get(i).copyFrom(or.operands.get(i));
      }
    }

    @Override
    long heldBytes() {
      return settled.bytes() + operands.stream().mapToLong(FormulaPart::bytes).sum();
    }
  }
}

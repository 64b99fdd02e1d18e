package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

/**
 * Judges a formula at some epochs, from answers that it reads once and in the order of their
 * epochs. Their matches can then be dropped. Each {@link FormulaPart} passes on what is settled and
 * forgets it, so the size of most histories does not depend on how much they have read.
 */
public final class FormulaHistory {
  private final CoreFormula formula;
  private final UnknownPast past;

  // Its fields count epochs from the start of the past, and its methods as monitors do.
  private final long first;
  private final FormulaPart whole;
  private final KeptTruths settled = new KeptTruths();
  private Truths latest;
  private long next;
  private long mostRuns;

  /** It judges the epochs from {@code first} up to, but not including, {@code end}. */
  public FormulaHistory(CoreFormula formula, long first, long end) {
    this(formula, first, end, UnknownPast.NONE);
  }

  /** The same where the epochs before 0 are an unknown past. */
  public FormulaHistory(CoreFormula formula, long first, long end, UnknownPast past) {
    this.formula = formula;
    this.past = past;
    this.first = plus(first, past.epochs());
    whole = FormulaPart.of(formula, this.first, plus(end, past.epochs()));
    next = Math.clamp(this.first + Reach.of(formula).first(), 0, FOREVER);
    latest = whole.read(new FormulaPart.Slice(_ -> new NodeAnswer[0], next, next));
  }

  /** One that has read the same, and goes on by itself. */
  public FormulaHistory copy() {
    var copy = new FormulaHistory(formula, movedBack(first), movedBack(whole.end), past);
    copy.whole.copyFrom(whole);
    copy.settled.copyFrom(settled);
    copy.latest = latest;
    copy.next = next;
    copy.mostRuns = mostRuns;
    return copy;
  }

  /** The first epoch that it has not read, or {@code FOREVER}. */
  public long next() {
    return movedBack(next);
  }

  /**
   * Reads the epochs from {@link #next} up to and including this one. Where a node has not answered
   * for them, it stays unknown for good. Returns its work, in the units of {@link
   * Progression#work}.
   */
  public long read(Knowledge answers, long through) {
    if (through < next() || next == FOREVER) {
      return 0;
    }
    var slice = new FormulaPart.Slice(past.before(answers), next, plus(through, past.epochs() + 1));
    settled.keep(latest);
    latest = whole.read(slice);
    next = slice.end;
    mostRuns = slice.mostRuns;
    return slice.work();
  }

  /** What is known so far of the epochs that it judges. */
  public Truths truths() {
    return settled.with(latest).later(past.epochs());
  }

  /** What is left to prove, if it judges only one epoch. A truth is final. */
  public CoreFormula residual() {
    return whole.first < whole.end ? whole.residual(next) : settled.with(latest).at(first);
  }

  /** Nobody will ask about an epoch before this one. */
  public void forgetBefore(long epoch) {
    settled.forgetBefore(plus(epoch, past.epochs()));
  }

  /** What it takes of the heap, with the largest set that reading unpacks. */
  public long bytes() {
    return whole.bytes() + settled.bytes() + PackedEpochs.BYTES_A_RUN * mostRuns;
  }

  private long movedBack(long epoch) {
    return Math.max(0, plus(epoch, -past.epochs()));
  }
}

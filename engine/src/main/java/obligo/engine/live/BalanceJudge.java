package obligo.engine.live;

import java.util.Objects;
import obligo.engine.shapes.Balance;
import obligo.logic.Forecast;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Gives the evaluator's forecast of one instance whose {@link Balance} holds, without asking it.
 */
final class BalanceJudge implements Balance.Sums {
  private static final Forecast MET = new Forecast(Verdict.MET, Forecast.PROVED);

  private final Slab slab;
  private final int instance;
  private final long epoch;

  BalanceJudge(Slab slab, int instance) {
    this.slab = slab;
    this.instance = instance;
    epoch = slab.epochOf(instance);
  }

  /** Null if only the evaluator can tell. */
  @Nullable Forecast forecast(Balance balance) {
    long due = epoch + balance.last();
    int firstLink = slab.firstLink(instance);
    boolean awaitsAnswers = false;
    boolean awaitsTheDebit = false;
    for (int link = firstLink; link < slab.endOfLinks(instance); link++) {
      SlabBatch batch = slab.batchOf(link);
      if (batch == null || batch.hasGaps()) {
        return null;
      }
      boolean awaits = batch.answeredThrough(slab.obligationOf(link)) < slab.lastRead(link);
      awaitsAnswers |= awaits;
      awaitsTheDebit |= awaits && link - firstLink == balance.debit();
    }
    // The time before epoch 0 is a gap too.
    if (epoch + balance.first() < 0
        || awaitsAnswers != awaitsTheDebit
        || !balance.holds(slab.trigger(instance), this)) {
      return null;
    }
    return awaitsAnswers ? new Forecast(Verdict.MET, due) : MET;
  }

  @Override
  public long sum(int slot, int word, long first, long last) {
    int link = slab.firstLink(instance) + slot;
    return Objects.requireNonNull(slab.batchOf(link))
        .sumOf(slab.obligationOf(link), word, epoch + first, epoch + last);
  }
}

package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Certainty.UNKNOWN;

import obligo.model.Epochs;
import obligo.model.Verdict;

/**
 * Progresses a formula over all that has been answered, and on over silence, in one go. So an
 * instance is evaluated when news comes for it, and not when time passes. The cost is the size of
 * the formula times the number of facts, whatever the length of its windows.
 */
public final class Evaluator {
  /** Takes the one verdict of the instances of consecutive epochs. */
  @FunctionalInterface
  public interface RunSink {
    void accept(long from, long to, Verdict verdict);
  }

  /** The forecast for the instance that is judged at this epoch. */
  public Forecast forecast(Formula formula, long epoch, Facts facts) {
    return forecast(formula, epoch, new Valuation(facts), Assumptions.NONE);
  }

  private static Forecast forecast(
      Formula formula, long epoch, Valuation valuation, Assumptions assumed) {
    long value = valuation.at(formula, epoch, assumed);
    long proof = value;
    if (value == UNKNOWN) {
      long neverMet = -valuation.at(formula, epoch, assumed.withGapsAs(FALSE));
      long neverBroken = valuation.at(formula, epoch, assumed.withGapsAs(TRUE));
      proof = Math.min(neverMet, neverBroken);
    }
    return new Forecast(Certainty.verdict(value), Certainty.due(proof));
  }

  /**
   * When to look again at an instance whose nodes are late by different amounts. Without a new
   * match, change or gap, no verdict can be proved before the watermark of some node reaches one of
   * these epochs that it has not reached yet. They ascend from the forecast's {@code due}. There
   * are none if the verdict is proved, or if silence cannot prove it.
   */
  public long[] wakeEpochs(Formula formula, long epoch, Facts facts) {
    Valuation valuation = new Valuation(facts);
    for (Assumptions assumed = Assumptions.NONE; ; ) {
      Forecast forecast = forecast(formula, epoch, valuation, assumed);
      if (forecast.isProved() || forecast.due() == Epochs.FOREVER) {
        return assumed.barriers();
      }
      assumed = assumed.withBarrier(forecast.due());
    }
  }

  /**
   * Judges the instances of a rule of {@code on epoch} from first to last, all at once. The sink
   * gets those whose verdicts are proved, in ascending order.
   */
  public void verdicts(Formula formula, long first, long last, Facts facts, RunSink sink) {
    if (first > last) {
      return;
    }
    Valuation valuation = new Valuation(facts);
    Signal values = valuation.over(formula, first, last, Assumptions.NONE);
    Signal hopeless = null;
    int j = 0;
    for (int i = 0; i < values.size(); i++) {
      long value = values.value(i, values.start(i));
      if (Math.abs(value) == TRUE) {
        sink.accept(values.start(i), values.end(i), Certainty.verdict(value));
      }
      for (long from = values.start(i); value == UNKNOWN && from <= values.end(i); ) {
        hopeless = hopeless == null ? hopeless(formula, from, last, valuation) : hopeless;
        while (hopeless.end(j) < from) {
          j++;
        }
        long to = Math.min(hopeless.end(j), values.end(i));
        if (hopeless.value(j, from) == TRUE) {
          sink.accept(from, to, Verdict.UNDECIDED);
        }
        from = to + 1;
      }
    }
  }

  /** Whether the formula can never be met and never be broken. */
  private static Signal hopeless(Formula formula, long first, long last, Valuation valuation) {
    Signal met = valuation.over(formula, first, last, Assumptions.NONE.withGapsAs(FALSE));
    return met.not().and(valuation.over(formula, first, last, Assumptions.NONE.withGapsAs(TRUE)));
  }
}

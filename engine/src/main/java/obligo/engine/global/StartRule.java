package obligo.engine.global;

import obligo.logic.Evaluator;
import obligo.logic.Forecast;
import obligo.logic.Residual;
import obligo.model.Verdict;
import obligo.planner.Plan;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/** A rule of {@code on start}: one instance, whose residual is rewritten while it stays open. */
final class StartRule extends GlobalRule {
  private static final int FACTS_WORTH_FOLDING = 64;

  private final EpochInstances instances;
  private Residual residual;
  private int factsAfterFolding;
  private boolean hasBegun;
  private boolean isDecided;

  StartRule(
      int version,
      int number,
      Plan plan,
      PendingInstances pending,
      long pastEpochs,
      EpochInstances instances) {
    super(version, number, plan, pending, pastEpochs);
    this.instances = instances;
    residual = new Residual(rule().formula(), instances.epoch());
  }

  /** Even what is true whatever happens is not judged before some node has ended its epoch. */
  void noteEnded(long epoch) {
    if (!hasBegun && epoch >= residual.epoch()) {
      hasBegun = true;
      wake();
    }
  }

  /** Goes on from a checkpoint. It must not have asked anything yet. */
  void resume(Residual saved) {
    residual = saved;
  }

  /** It is an error to fold while there is news, for which steps may still have to be asked. */
  void fold() {
    residual = Residual.of(residual.formula(), residual.epoch(), facts);
    residual.trim(facts);
    factsAfterFolding = facts.size();
  }

  /** Whether its facts need more than so many bytes, even once it is folded. */
  boolean outgrows(long bytes) {
    if (isDecided || hasNews() || bytesWhileJudged() <= bytes) {
      return false;
    }
    fold();
    return bytesWhileJudged() > bytes;
  }

  @Override
  long position() {
    return firstRead();
  }

  @Override
  Residual oldest() {
    return residual;
  }

  @Override
  long newestEpoch() {
    return residual.epoch();
  }

  @Override
  int decide(int most, @Nullable String whyEnded) {
    Forecast forecast = new Evaluator().forecast(residual.formula(), residual.epoch(), facts);
    isDecided = hasBegun && (forecast.isProved() || whyEnded != null);
    if (isDecided && forecast.isProved()) {
      record(instances, forecast.verdict(), null);
    } else if (isDecided) {
      record(instances, Verdict.UNDECIDED, whyEnded);
    } else if (facts.size() > 2 * factsAfterFolding + FACTS_WORTH_FOLDING) {
      fold();
    }
    return isDecided ? 1 : 0;
  }

  @Override
  long openBetween(long first, long last) {
    return first <= residual.epoch() && residual.epoch() <= last ? 1 : 0;
  }

  @Override
  boolean isOver() {
    return isDecided;
  }
}

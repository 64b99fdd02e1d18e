package obligo.node.inquiry;

import java.util.IdentityHashMap;
import java.util.function.BooleanSupplier;
import obligo.language.Decidability;
import obligo.language.Rule;
import obligo.storage.LogPartition;

/**
 * Which verdicts of a partition were logged from some epoch on. The log has no times but its
 * verdicts' epochs, and those at which this replica saw it grow. If it has no verdicts from just
 * before that epoch, it cannot tell, and each instance counts whose window reaches that far.
 */
final class LoggedSince {
  private static final long JUST_BEFORE_EPOCHS = 100;

  private final long from;
  private final long floor;
  private final long longestWindow;
  private final IdentityHashMap<Rule, Long> windows = new IdentityHashMap<>();

  LoggedSince(LogPartition log, long from, long recent, BooleanSupplier mayGoOn) {
    this.from = from;
    long byEpochs = LogScan.firstReaching(log, from, mayGoOn);
    floor = Math.min(recent, byEpochs);
    boolean isInDoubt = LogScan.firstReaching(log, from - JUST_BEFORE_EPOCHS, mayGoOn) >= byEpochs;
    longestWindow =
        isInDoubt
            ? log.rulebook().versions().stream()
                .mapToLong(version -> version.summary().longestHorizon())
                .reduce(0, Math::max)
            : 0;
  }

  /** Every verdict from this number on was. */
  long floor() {
    return floor;
  }

  /** The oldest epoch that {@link #mayInclude} accepts. */
  long oldestInDoubt() {
    return Math.max(0, from - longestWindow);
  }

  /** Whether a verdict before the floor may have been. */
  boolean mayInclude(Rule rule, long epoch) {
    return longestWindow >= from - epoch
        && windows.computeIfAbsent(rule, it -> Decidability.horizon(it.formula())) >= from - epoch;
  }
}

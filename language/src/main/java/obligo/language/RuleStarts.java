package obligo.language;

import java.util.Arrays;
import java.util.stream.IntStream;
import obligo.model.Epochs;

/** The first epoch in which each rule of a version has instances: see {@link LookBacks}. */
public final class RuleStarts {
  static final RuleStarts OF_THE_FIRST_VERSION = new RuleStarts(0, 0, LookBacks.NONE);

  private final long versionStart;
  private final long keptFrom;

  /** The rules that may start after the version, in ascending order, and where they do. */
  private final int[] rules;

  private final long[] starts;
  private final long lastStart;

  RuleStarts(long versionStart, long keptFrom, LookBacks lookBacks) {
    this.versionStart = versionStart;
    this.keptFrom = keptFrom;
    rules = lookBacks.ofRules().keySet().stream().mapToInt(Integer::intValue).toArray();
    starts =
        lookBacks.ofRules().values().stream()
            .mapToLong(lookBack -> firstEpoch(keptFrom, lookBack, versionStart))
            .toArray();
    lastStart = Arrays.stream(starts).max().orElse(versionStart);
  }

  /**
   * It may lie beyond the next version's start. If that keeps the rule, it keeps this epoch too.
   */
  public long of(int rule) {
    int at = Arrays.binarySearch(rules, rule);
    return at < 0 ? versionStart : starts[at];
  }

  public boolean haveAllBegunBy(long epoch) {
    return epoch >= lastStart;
  }

  /** The numbers of the rules that start after the version does. */
  public IntStream lateRules() {
    return Arrays.stream(rules).filter(rule -> of(rule) > versionStart);
  }

  /** No instance of this version reads an earlier epoch, and journals may have dropped those. */
  public long keptFrom() {
    return keptFrom;
  }

  static long firstEpoch(long keptFrom, long lookBack, long atLeast) {
    return keptFrom == 0 ? atLeast : Math.max(atLeast, Epochs.plus(keptFrom, lookBack));
  }
}

package obligo.language;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.model.PerNode;

/** The first epoch in which each rule of a version has instances: see {@link LookBacks}. */
public final class RuleStarts {
  static final RuleStarts OF_THE_FIRST_VERSION = new RuleStarts();

  private final long versionStart;
  private final long keptFrom;
  private final PerNode keptFromByNode;

  /** The rules that may start after the version, in ascending order, and where they do. */
  private final int[] rules;

  private final long[] starts;
  private final long lastStart;

  private RuleStarts() {
    versionStart = 0;
    keptFrom = 0;
    keptFromByNode = PerNode.everywhere(0);
    rules = new int[0];
    starts = new long[0];
    lastStart = 0;
  }

  RuleStarts(long notice, long versionStart, Rulebook.Version base, LookBacks lookBacks) {
    this.versionStart = versionStart;
    keptFrom = lookBacks.keptFrom(base, notice);
    keptFromByNode = lookBacks.keptFromByNode(base, notice);
    SortedMap<Integer, Long> late = new TreeMap<>();
    lookBacks
        .ofRules()
        .forEach((rule, lookBack) -> late.put(rule, firstEpoch(keptFrom, lookBack, versionStart)));
    lookBacks
        .shortfalls()
        .ofRules()
        .forEach(
            (rule, wait) ->
                late.merge(rule, Math.max(versionStart, wait.endAfter(notice)), Math::max));
    rules = late.keySet().stream().mapToInt(Integer::intValue).toArray();
    starts = late.values().stream().mapToLong(Long::longValue).toArray();
    lastStart = Arrays.stream(starts).max().orElse(versionStart);
  }

  /**
   * It may lie beyond the next version's start. If that keeps the rule, it keeps this epoch too.
   */
  public long of(int rule) {
    int at = Arrays.binarySearch(rules, rule);
    return at < 0 ? versionStart : starts[at];
  }

  boolean isLate(int rule) {
    return of(rule) > versionStart;
  }

  public boolean haveAllBegunBy(long epoch) {
    return epoch >= lastStart;
  }

  /** The numbers of the rules that start after the version does. */
  public IntStream lateRules() {
    return Arrays.stream(rules).filter(this::isLate);
  }

  /** No instance of this version reads an earlier epoch, and journals may have dropped those. */
  public long keptFrom() {
    return keptFrom;
  }

  /** The same for each journal. None is before {@link #keptFrom}. */
  PerNode keptFromByNode() {
    return keptFromByNode;
  }

  static long firstEpoch(long keptFrom, long lookBack, long atLeast) {
    return keptFrom == 0 ? atLeast : Math.max(atLeast, Epochs.plus(keptFrom, lookBack));
  }
}

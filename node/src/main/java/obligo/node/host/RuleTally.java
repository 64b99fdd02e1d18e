package obligo.node.host;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.Reclaimable;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.node.watch.Stopwatch;
import org.jspecify.annotations.Nullable;

/** Numbers of verdicts by rule. For one thread at a time. */
final class RuleTally {
  private static final int KINDS = Verdict.values().length;

  /** Is told of each verdict whose rule fixes when it became decidable. */
  interface Timer {
    void time(Rule rule, int node, long decidableEpoch);
  }

  /**
   * What the rules' numbers mean in one version.
   *
   * @param decidableAfter at {@code rule * KINDS + verdict}, for the version's own rules
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Tables(long[][] countsByRule, long[] decidableAfter, List<Rule> rules) {}

  private final EpochOffset offset;

  /** By a rule's name, a count for each verdict. All versions share them. */
  private final Map<String, long[]> counts = new LinkedHashMap<>();

  private final Map<Integer, Reclaimable<Tables>> tablesByVersion = new HashMap<>();

  RuleTally(EpochOffset offset) {
    this.offset = offset;
  }

  VerdictSink counter(Rulebook rulebook, Timer timer) {
    @Nullable Tables[] inUse = new Tables[rulebook.version()];
    return (rule, node, epoch, _, verdict, _) -> {
      Rulebook.Version version = rulebook.inForceAt(offset.internal(epoch));
      Tables tables = inUse[version.number() - 1];
      if (tables == null) {
        tables = tablesOf(version);
        inUse[version.number() - 1] = tables;
      }
      tables.countsByRule[rule][verdict.ordinal()]++;
      int at = rule * KINDS + verdict.ordinal();
      long after =
          at < tables.decidableAfter.length ? tables.decidableAfter[at] : Stopwatch.UNKNOWN;
      if (after != Stopwatch.UNKNOWN) {
        timer.time(tables.rules.get(rule), node, epoch + after);
      }
    };
  }

  private Tables tablesOf(Rulebook.Version version) {
    return tablesByVersion
        .computeIfAbsent(version.number(), _ -> new Reclaimable<>(() -> makeTables(version)))
        .get();
  }

  private Tables makeTables(Rulebook.Version version) {
    return new Tables(
        version.ruleNames().stream()
            .map(name -> counts.computeIfAbsent(name, _ -> new long[KINDS]))
            .toArray(long[][]::new),
        Stopwatch.decidableAfter(version.ruleSet().rules()),
        version.ruleSet().rules());
  }

  /** A count for each verdict. */
  long[] totals() {
    long[] totals = new long[KINDS];
    for (long[] counted : counts.values()) {
      Arrays.setAll(totals, verdict -> totals[verdict] + counted[verdict]);
    }
    return totals;
  }

  Map<String, long[]> byRule() {
    Map<String, long[]> byRule = new LinkedHashMap<>();
    counts.forEach(
        (name, counted) -> {
          if (Arrays.stream(counted).anyMatch(count -> count > 0)) {
            byRule.put(name, counted.clone());
          }
        });
    return byRule;
  }
}

package obligo.node.host;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.Reclaimable;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.node.report.Activity.Percentiles;
import obligo.node.watch.Stopwatch;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and times a partition's verdicts by reading behind it, so that logging them waits for
 * nothing.
 */
final class VerdictCounter {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictCounter.class);
  private static final int KINDS = Verdict.values().length;
  private static final int READ_BYTES = 1 << 20;
  private static final long SUSPENDED = -1;

  /**
   * What the rules' numbers mean in one version.
   *
   * @param decidableAfter at {@code rule * KINDS + verdict}
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Tables(long[][] countsByRule, long[] decidableAfter) {}

  private final LogPartition log;
  private final EpochOffset offset;
  private final Stopwatch stopwatch;
  private final AtomicLong next = new AtomicLong(SUSPENDED);

  /** By a rule's name, a count for each verdict. All versions share them. */
  private final Map<String, long[]> counts = new LinkedHashMap<>();

  private final Map<Integer, Reclaimable<Tables>> tablesByVersion = new HashMap<>();

  VerdictCounter(LogPartition log, EpochOffset offset, Stopwatch stopwatch) {
    this.offset = offset;
    this.log = log;
    this.stopwatch = stopwatch;
  }

  /** Notes the time at which the log came to its present end. It waits for nothing. */
  void stamp() {
    stopwatch.logged(log.end(), System.currentTimeMillis());
  }

  synchronized Optional<Percentiles> origins() {
    return stopwatch.origins(System.currentTimeMillis());
  }

  /** Goes on from the log's end: what came before, another leader has counted. */
  synchronized void resume() {
    next.compareAndSet(SUSPENDED, log.end());
  }

  /**
   * Counts the verdicts that this replica proposed. Its last may be logged after it has lost the
   * lead, so it stops reading only once it has come to another's.
   */
  synchronized void catchUp(BooleanSupplier leads) {
    long end = log.end();
    try {
      while (next.get() != SUSPENDED && next.get() < end) {
        List<StoredBlock> blocks = log.peek(next.get(), READ_BYTES);
        if (blocks.isEmpty()) {
          return;
        }
        VerdictSink counter = counter(log.rulebook());
        for (StoredBlock block : blocks) {
          int skip = (int) (next.getAndSet(block.end()) - block.first());
          if (log.wasProposedHere(block.first())) {
            stopwatch.beginBlock(block.end(), System.currentTimeMillis());
            new VerdictBlock(block.bytes()).select(skip, VerdictFilter.ALL).replay(counter);
          }
        }
      }
    } catch (IOException | BadInput unreadable) {
      LOG.warn(
          "The metrics leave out {} verdicts: {}",
          end - next.getAndSet(end),
          unreadable.toString());
    }
    if (next.get() != SUSPENDED) {
      stopwatch.readTo(next.get());
      if (!log.wasProposedHere(next.get()) && !leads.getAsBoolean()) {
        next.set(SUSPENDED);
      }
    }
  }

  private VerdictSink counter(Rulebook rulebook) {
    @Nullable Tables[] inUse = new Tables[rulebook.version()];
    return (rule, _, epoch, _, verdict, _) -> {
      Rulebook.Version version = rulebook.inForceAt(offset.internal(epoch));
      Tables tables = inUse[version.number() - 1];
      if (tables == null) {
        tables = tablesOf(version);
        inUse[version.number() - 1] = tables;
      }
      tables.countsByRule[rule][verdict.ordinal()]++;
      long after = tables.decidableAfter[rule * KINDS + verdict.ordinal()];
      if (after != Stopwatch.UNKNOWN) {
        stopwatch.verdict(epoch + after);
      }
    };
  }

  private Tables tablesOf(Rulebook.Version version) {
    return tablesByVersion
        .computeIfAbsent(
            version.number(), _ -> new Reclaimable<>(() -> tablesOf(version.ruleSet().rules())))
        .get();
  }

  private Tables tablesOf(List<Rule> rules) {
    return new Tables(
        rules.stream()
            .map(rule -> counts.computeIfAbsent(rule.name(), _ -> new long[KINDS]))
            .toArray(long[][]::new),
        Stopwatch.decidableAfter(rules));
  }

  /** A count for each verdict. */
  synchronized long[] totals() {
    long[] totals = new long[KINDS];
    for (long[] counted : counts.values()) {
      Arrays.setAll(totals, verdict -> totals[verdict] + counted[verdict]);
    }
    return totals;
  }

  synchronized Map<String, long[]> byRule() {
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

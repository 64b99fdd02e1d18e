package obligo.node.host;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.node.report.Activity.Percentiles;
import obligo.node.watch.Stopwatch;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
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

  private final LogPartition log;
  private final EpochOffset offset;
  private final Stopwatch stopwatch;
  private final AtomicLong next = new AtomicLong(SUSPENDED);

  /** By version, then at {@code rule * KINDS + verdict}. */
  private final Map<Integer, long[]> counts = new HashMap<>();

  /** Laid out like the counts. */
  private final Map<Integer, long[]> decidableAfter = new HashMap<>();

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
  void resume() {
    next.compareAndSet(SUSPENDED, log.end());
  }

  synchronized void suspend() {
    next.set(SUSPENDED);
  }

  synchronized void catchUp() {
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
          stopwatch.beginBlock(block.end(), System.currentTimeMillis());
          new VerdictBlock(block.bytes()).select(skip, VerdictFilter.ALL).replay(counter);
        }
      }
    } catch (IOException | BadInput unreadable) {
      LOG.warn(
          "The metrics leave out {} verdicts: {}",
          end - next.getAndSet(end),
          unreadable.toString());
    }
    stopwatch.readTo(next.get());
  }

  private VerdictSink counter(Rulebook rulebook) {
    long[][] byVersion = rulebook.versions().stream().map(this::countsOf).toArray(long[][]::new);
    long[][] after = rulebook.versions().stream().map(this::decidableAfter).toArray(long[][]::new);
    return (rule, _, epoch, _, verdict, _) -> {
      int version = rulebook.inForceAt(offset.internal(epoch)).number() - 1;
      int at = rule * KINDS + verdict.ordinal();
      byVersion[version][at]++;
      if (after[version][at] != Stopwatch.UNKNOWN) {
        stopwatch.verdict(epoch + after[version][at]);
      }
    };
  }

  private long[] decidableAfter(Rulebook.Version version) {
    return decidableAfter.computeIfAbsent(
        version.number(), _ -> Stopwatch.decidableAfter(version.ruleSet().rules()));
  }

  private long[] countsOf(Rulebook.Version version) {
    return counts.computeIfAbsent(
        version.number(), _ -> new long[version.ruleSet().rules().size() * KINDS]);
  }

  /** A count for each verdict. */
  synchronized long[] totals() {
    long[] totals = new long[KINDS];
    for (long[] counted : counts.values()) {
      for (int at = 0; at < counted.length; at++) {
        totals[at % KINDS] += counted[at];
      }
    }
    return totals;
  }

  synchronized Map<String, long[]> byRule() {
    Map<String, long[]> byRule = new LinkedHashMap<>();
    for (Rulebook.Version version : log.rulebook().versions()) {
      List<Rule> rules = version.ruleSet().rules();
      long[] counted = countsOf(version);
      for (int at = 0; at < counted.length; at++) {
        if (counted[at] > 0) {
          byRule.computeIfAbsent(rules.get(at / KINDS).name(), _ -> new long[KINDS])[at % KINDS] +=
              counted[at];
        }
      }
    }
    return byRule;
  }
}

package obligo.node.host;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.VerdictSink;
import obligo.node.report.Activity;
import obligo.node.report.Activity.Percentiles;
import obligo.node.watch.RuleCounts;
import obligo.node.watch.Stopwatch;
import obligo.node.watch.Tiers;
import obligo.sources.settings.Sources;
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
  static final int READ_BYTES = 1 << 20;
  private static final long SUSPENDED = -1;

  private final LogPartition log;
  private final Stopwatch stopwatch;
  private final AtomicLong next = new AtomicLong(SUSPENDED);

  private final RuleTally proposed;
  private final SkippedVerdicts skipped;

  /** Where it last stopped reading. */
  private long suspendedAt;

  VerdictCounter(LogPartition log, EpochOffset offset, Stopwatch stopwatch) {
    proposed = new RuleTally(offset);
    skipped = new SkippedVerdicts(log, offset);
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

  synchronized List<Activity.Tier> originsOfLowerTiers() {
    return stopwatch.originsOfLowerTiers(System.currentTimeMillis());
  }

  /** Goes on from the log's end: what came before, another leader has counted. */
  synchronized void resume() {
    if (next.get() == SUSPENDED) {
      long end = log.end();
      skipped.add(suspendedAt, end);
      next.set(end);
    }
  }

  /**
   * Counts the verdicts that this replica proposed. Its last may be logged after it has lost the
   * lead, so it stops reading only once it has come to another's.
   */
  synchronized void catchUp(BooleanSupplier leads, Sources sources) {
    long end = log.end();
    try {
      while (next.get() != SUSPENDED && next.get() < end) {
        List<StoredBlock> blocks = log.peek(next.get(), READ_BYTES);
        if (blocks.isEmpty()) {
          return;
        }
        var tiers = new Tiers(sources);
        VerdictSink counter =
            proposed.counter(
                log.rulebook(),
                (rule, node, epoch) -> stopwatch.verdict(epoch, tiers.of(rule, node)));
        for (StoredBlock block : blocks) {
          int skip = (int) (next.getAndSet(block.end()) - block.first());
          if (log.wasProposedHere(block.first())) {
            stopwatch.beginBlock(block.end(), System.currentTimeMillis());
            new VerdictBlock(block.bytes()).select(skip, VerdictFilter.ALL).replay(counter);
          } else {
            skipped.add(block.first() + skip, block.end());
          }
        }
      }
    } catch (IOException | BadInput unreadable) {
      skipped.add(next.get(), end);
      LOG.warn(
          "The metrics leave out {} verdicts: {}",
          end - next.getAndSet(end),
          unreadable.toString());
    }
    if (next.get() != SUSPENDED) {
      stopwatch.readTo(next.get());
      if (!log.wasProposedHere(next.get()) && !leads.getAsBoolean()) {
        suspendedAt = next.getAndSet(SUSPENDED);
      }
    }
  }

  /** Of those that it proposed: a count for each verdict. */
  synchronized long[] totals() {
    return proposed.totals();
  }

  /** The same by rule. */
  synchronized Map<String, long[]> byRule() {
    return proposed.byRule();
  }

  /** See {@link SkippedVerdicts#countAside}. */
  void countTheRestAside(BooleanSupplier isWanted, BooleanSupplier hasRoom) {
    skipped.countAside(isWanted, hasRoom);
  }

  /**
   * Of the whole partition, whoever led it. It reads for a while what others have proposed, and
   * says so if some is left.
   */
  RuleCounts ofTheWholeLog(String name, BooleanSupplier mayGoOn) {
    Optional<String> lack = skipped.count(mayGoOn);
    if (next.get() == SUSPENDED) {
      lack = Optional.of("its leader is only starting");
    }
    int version = log.rulebook().version();
    return RuleCounts.sum(
        List.of(
            RuleCounts.of(version, byRule(), List.of()),
            RuleCounts.of(
                version,
                skipped.byRule(),
                lack.map(why -> "some of " + name + ", since " + why).stream().toList())));
  }
}

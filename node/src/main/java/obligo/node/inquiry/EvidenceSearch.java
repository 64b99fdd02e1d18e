package obligo.node.inquiry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import obligo.engine.explain.Search;
import obligo.formats.EventJson;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.formats.VerdictJson;
import obligo.formats.Vocabulary;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a partition for the broken and undecided verdicts whose triggering event has some
 * value. The log keeps that event long after its journal has dropped it. Met verdicts have no
 * evidence, and are passed over unread.
 */
public final class EvidenceSearch {
  private static final int READ_BYTES = 256 << 10;

  /** Blocks can be read only forward, so a search that goes back does so in steps of this many. */
  private static final long STEP_VERDICTS = 1 << 20;

  /**
   * What was found.
   *
   * @param stoppedNear an epoch that the last block read holds, or -1 if nothing is left to read
   */
  public record Result(List<Findings.Event> events, long stoppedNear) {}

  private record Place(long epoch, int node, int index) {}

  private record Unmet(Set<Integer> nodes) implements VerdictFilter {
    @Override
    public boolean test(int rule, int node, long epoch, Verdict verdict) {
      return passing(node, epoch, verdict) == Passing.ALL;
    }

    @Override
    public Passing passing(int node, long epoch, Verdict verdict) {
      return verdict != Verdict.MET && nodes.contains(node) ? Passing.ALL : Passing.NONE;
    }
  }

  private final LogPartition log;
  private final Vocabulary vocabulary;
  private final EpochOffset offset;
  private final Inquiry.Evidence asked;
  private final Search search;
  private final EventJson json;
  private final Unmet unmet;
  private final NavigableMap<Place, Findings.Event> found =
      new TreeMap<>(
          Comparator.comparingLong(Place::epoch)
              .thenComparingInt(Place::node)
              .thenComparingInt(Place::index));
  private VerdictBlock lastRead = new VerdictBlock.Builder().build();

  /** {@code nodes} are the numbers of those that are asked about. */
  public EvidenceSearch(
      LogPartition log,
      Vocabulary vocabulary,
      EpochOffset offset,
      Set<Integer> nodes,
      Inquiry.Evidence asked) {
    this.log = log;
    this.vocabulary = vocabulary;
    this.offset = offset;
    this.asked = asked;
    search = new Search(vocabulary, asked.key());
    json = new EventJson(vocabulary);
    unmet = new Unmet(nodes);
  }

  /** Reads until it has the limit of events, the log has ended, or it may not go on. */
  public Result run(int limit, BooleanSupplier mayGoOn) {
    int node = unmet.nodes.iterator().next();
    long low =
        asked.forward()
            ? new LogSearch(log, node, asked.from(), 0, mayGoOn).startFor(asked.from())
            : log.first();
    long high = log.end();
    do {
      long step = Math.min(STEP_VERDICTS, high - low);
      if (asked.forward()) {
        scan(low, low + step, limit);
        low += step;
      } else {
        scan(high - step, high, limit);
        high -= step;
      }
      low = Math.max(low, log.first());
    } while (low < high && found.size() < limit && mayGoOn.getAsBoolean());
    return new Result(
        List.copyOf(found.values()), low < high ? Math.max(0, lastRead.newestEpoch()) : -1);
  }

  private void scan(long from, long end, int limit) {
    for (long next = from; next < end; ) {
      List<StoredBlock> blocks = read(next);
      for (StoredBlock block : blocks) {
        // A block that two steps share belongs to the one that it ends in.
        if (block.end() <= end) {
          lastRead = new VerdictBlock(block.bytes());
          lastRead
              .select(0, unmet)
              .replay(
                  (rule, node, epoch, index, verdict, evidence) -> {
                    keep(rule, new Place(epoch, node, index), verdict, evidence);
                    if (found.size() > limit) {
                      found.pollFirstEntry();
                    }
                  });
        }
      }
      next = blocks.isEmpty() ? end : blocks.getLast().end();
    }
  }

  private void keep(int rule, Place at, Verdict verdict, @Nullable Evidence evidence) {
    if (evidence == null || at.epoch < asked.from() || at.epoch > asked.to()) {
      return;
    }
    Event trigger = evidence.trigger();
    if (trigger != null && search.matchesEvidence(trigger)) {
      String name =
          log.rulebook().inForceAt(offset.internal(at.epoch)).ruleSet().rules().get(rule).name();
      found
          .computeIfAbsent(
              at,
              _ ->
                  new Findings.Event(
                      vocabulary.nodeName(at.node),
                      at.epoch,
                      at.index,
                      json.members(trigger),
                      new ArrayList<>()))
          .instances()
          .add(new Findings.Instance(name, VerdictJson.word(verdict), evidence.reason()));
    }
  }

  private List<StoredBlock> read(long from) {
    try {
      return log.read(from, READ_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.engine.heap.HeapShare;
import obligo.model.SavedEpochs;
import obligo.monitor.Budget;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Retention;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/**
 * The recent past of every index that is being asked about. One is read from the journal when it is
 * first needed, and dropped when it has not been for a while, so an index costs a node nothing
 * unless somebody asks that node.
 */
final class Histories {
  private static final long IDLE_EPOCHS = 1_200;

  private final SavedEpochs journal;
  private final Digests digests;
  private final Retention retention;
  private final int mostEntries;
  private final Budget heap;
  private final HistoryLoader loader;
  private final List<History> active = new ArrayList<>();
  private @Nullable History[] byIndex = new History[0];

  /**
   * Makes none yet.
   *
   * @param mostEntries for each index; what does not fit is read from the journal when asked for
   * @param resume takes each watch that it has {@linkplain #hold held}
   */
  Histories(
      SavedEpochs journal,
      Digests digests,
      Retention retention,
      int mostEntries,
      Budget heap,
      Consumer<Watch> resume) {
    this.heap = heap;
    this.journal = journal;
    this.digests = digests;
    this.retention = retention;
    this.mostEntries = mostEntries;
    loader = new HistoryLoader(journal, digests, mostEntries, resume);
  }

  List<History> active() {
    return active;
  }

  /** The first epoch that is worth keeping in memory, once the settler is at {@code next}. */
  long horizon(Index index, long next) {
    return Math.max(0, next - index.lookBack() - retention.epochs());
  }

  /** The history of an index, which is begun if need be. These epochs are wanted from it. */
  History of(Index index, long from, long through, long next) {
    if (index.id() >= byIndex.length) {
      byIndex = Arrays.copyOf(byIndex, 2 * index.id() + 1);
    }
    History history = byIndex[index.id()];
    if (history == null) {
      long readFrom = next - index.lookBack();
      long first =
          Math.max(
              readFrom - retention.usualEpochs(),
              Math.min(from, readFrom - Retention.USUAL_LAG_EPOCHS));
      history = new History(index, digests, next);
      if (Math.max(first, journal.first()) < next) {
        loader.begin(history, Math.max(first, journal.first()));
      }
      byIndex[index.id()] = history;
      active.add(history);
    }
    history.wantedThrough = Math.max(history.wantedThrough, Math.max(through, next));
    return history;
  }

  /** Reads what a search for an obligation's past will: see {@link obligo.model.Prefetch}. */
  long prefetch(IncomingObligation asked) {
    long read = 0;
    Template template = asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      int id = template.selector(slot).index().id();
      History history = id < byIndex.length ? byIndex[id] : null;
      read += history == null ? 0 : history.prefetch(asked.keyHigh());
    }
    return read;
  }

  /** Whether its first epoch may yet become an earlier one. */
  boolean isLoading(History history) {
    return loader.isLoading(history);
  }

  /** Holds a watch for as long as this history is loading, which it must be. */
  void hold(Watch watch, History history) {
    loader.hold(watch, history);
  }

  /** Reads some of the past of new histories. Returns its work, or 0. */
  long load(long budget) {
    return loader.read(budget, this::makeRoomIfGrown);
  }

  /**
   * Keeps them all within their room, at the cost of the largest. One epoch can go into very many
   * indexes, so this must follow each that has taken it.
   */
  void makeRoomIfGrown(History history, long bytesBefore) {
    if (history.bytes() > bytesBefore) {
      makeRoom();
    }
  }

  private void makeRoom() {
    long excess = bytes() - heap.historyBytes();
    while (excess > 0) {
      History largest = all().max(Comparator.comparingLong(History::bytes)).orElseThrow();
      long before = largest.bytes();
      largest.halve();
      excess = largest.bytes() < before ? excess - (before - largest.bytes()) : 0;
    }
    heap.charge(HeapShare.HISTORIES, bytes());
  }

  private long bytes() {
    return all().mapToLong(History::bytes).sum();
  }

  private Stream<History> all() {
    return Stream.concat(active.stream(), loader.pasts());
  }

  /**
   * Forgets what has become too old now that the settler is at {@code next}. After a leap of its
   * ledger, that may include epochs that feeds have yet to send. Those stay while they are small,
   * or a rendezvous would have to give back every obligation that waits there.
   */
  void trim(long next, Collection<EventFeed> feeds) {
    var firstFed = new Int2LongOpenHashMap();
    feeds.forEach(feed -> firstFed.mergeLong(feed.index().id(), feed.firstNeeded(), Math::min));
    for (History each : active) {
      long needed = next - each.index().lookBack() - retention.lag() - Retention.USUAL_LAG_EPOCHS;
      long wanted =
          Math.min(horizon(each.index(), next), firstFed.getOrDefault(each.index().id(), next));
      long spare = Math.max(wanted, Math.min(needed, each.firstWithin(mostEntries / 4)));
      each.forgetBefore(Math.max(spare, each.firstWithin(mostEntries)));
      if (isIdle(each, next)) {
        byIndex[each.index().id()] = null;
      }
    }
    active.removeIf(each -> isIdle(each, next));
    makeRoom(); // Another monitor may have come to this process.
  }

  private boolean isIdle(History history, long next) {
    return history.wantedThrough < next - IDLE_EPOCHS && !isLoading(history);
  }
}

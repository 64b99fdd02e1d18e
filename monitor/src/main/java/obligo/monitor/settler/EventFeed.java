package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetch;
import obligo.monitor.plan.Index;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the keys of one index from its history. It remembers only which entry of the history each
 * key came from, so a feed that is held up keeps nothing itself.
 */
final class EventFeed implements Feed {
  private final Terms terms;
  private final Supplier<History> histories;
  private final Predicate<History> isLoading;

  /** The entries that have been fed, after the first {@link #forgotten}. */
  private final IntArrayList fed = new IntArrayList();

  private long forgotten;
  private @Nullable History fedFrom;
  private long next;

  /** The first epoch of its last message. The router may still fetch from those. */
  private long lastFrom;

  EventFeed(Terms terms, LongFunction<History> historyFrom, Predicate<History> isLoading) {
    this.terms = terms;
    this.histories = () -> historyFrom.apply(next);
    this.isLoading = isLoading;
    this.next = terms.from();
    lastFrom = next;
  }

  Index index() {
    return terms.index();
  }

  /** The first epoch that it would like the history to keep. */
  long firstNeeded() {
    return lastFrom;
  }

  @Override
  public boolean isReady() {
    History history = histories.get();
    return history.first() <= next || !isLoading.test(history);
  }

  @Override
  public Keys take() {
    History history = histories.get();
    forgetWhatIsGone(history);
    int first = history.firstEntryFrom(next);
    var digests = new LongArrayList();
    var places = new LongArrayList();
    for (int entry = first; entry != history.end(); entry++) {
      if (Terms.partitionOf(history.low(entry), terms.partitions()) == terms.partition()) {
        digests.add(history.high(entry) ^ Long.MIN_VALUE); // So that they sort as unsigned numbers.
        places.add(entry - first);
      }
    }
    LongArrays.quickSort(digests.elements(), places.elements(), 0, digests.size());
    long restartsAt = history.first() > next ? history.first() : Keys.CONTINUES;
    var keys = new Keys(restartsAt, digests, new LongArrayList(digests.size()));
    for (int i = 0; i < digests.size(); i++) {
      int entry = first + (int) places.getLong(i);
      fed.add(entry);
      digests.set(i, digests.getLong(i) ^ Long.MIN_VALUE);
      keys.epochs().add(history.epoch(entry));
    }
    if (history.next() > next) {
      lastFrom = next;
      next = history.next();
    }
    return keys;
  }

  @Override
  public void complete(Fetch fetch) {
    History history = fedFrom;
    long place = fetch.number - forgotten;
    if (history == null
        || place < 0
        || place >= fed.size()
        || !history.isHeld(fed.getInt((int) place))) {
      fetch.isGone = true;
      return;
    }
    int entry = fed.getInt((int) place);
    fetch.high = history.high(entry);
    fetch.low = history.low(entry);
    if (fetch.fields != 0) {
      int at = history.rowAt(entry);
      fetch.row = Arrays.copyOfRange(history.rows(), at, at + terms.index().rowWidth());
    }
  }

  /** The entries of one message are out of order, so a few that are held may go with the others. */
  private void forgetWhatIsGone(History history) {
    int half = fed.size() / 2;
    int gone =
        !history.equals(fedFrom)
            ? fed.size()
            : half > 0 && !history.isHeld(fed.getInt(half)) ? half : 0;
    fed.removeElements(0, gone);
    forgotten += gone;
    fedFrom = history;
  }
}

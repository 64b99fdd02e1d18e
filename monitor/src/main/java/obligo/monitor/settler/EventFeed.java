package obligo.monitor.settler;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.monitor.obligation.Feed;

/** Feeds the keys of one index from its history, so a feed that is held up keeps nothing itself. */
final class EventFeed implements Feed {
  private final Terms terms;
  private final Supplier<History> histories;
  private final LongSupplier settlersNext;
  private long next;

  EventFeed(Terms terms, LongFunction<History> historyFrom, LongSupplier settlersNext) {
    this.terms = terms;
    this.histories = () -> historyFrom.apply(next);
    this.settlersNext = settlersNext;
    this.next = terms.from();
  }

  @Override
  public boolean isReady() {
    return histories.get().next() == settlersNext.getAsLong();
  }

  @Override
  public Keys take() {
    History history = histories.get();
    long restartsAt = history.first() > next ? history.first() : Keys.CONTINUES;
    var keys = new Keys(restartsAt, new LongArrayList(), new LongArrayList());
    for (int entry = history.firstEntryFrom(next); entry != history.end(); entry++) {
      if (Terms.partitionOf(history.low(entry), terms.partitions()) == terms.partition()) {
        keys.digests().add(history.high(entry));
        keys.epochs().add(history.epoch(entry));
      }
    }
    next = Math.max(next, history.next());
    return keys;
  }
}

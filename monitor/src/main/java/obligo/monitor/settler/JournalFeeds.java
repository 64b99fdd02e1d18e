package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.SavedEpochs;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetch;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;

/**
 * Feeds routers the keys of past epochs, from the journal. The feed that is furthest back goes
 * first, so it catches up with the others, and then one reading of an epoch serves them all.
 *
 * <p>A state's feed begins with the keys that are in memory, and goes on with that of each later
 * event which turns one on or off. Those are all that can have had a value of their own.
 */
final class JournalFeeds {
  // A slice is small enough for a hub to take one from each of its nodes in a moment. At a busy
  // node it is larger, so that the past still goes by several times as fast as the present.
  private static final int USUAL_SLICE_KEYS = 4_096;
  private static final int MOST_SLICE_KEYS = 65_536;
  private static final int LEAST_SLICE_EPOCHS = 8;

  /** The keys of states, with their values from {@code firstHeld} until {@code next}. */
  record Known(States.Keys keys, long firstHeld, long next) {}

  /** What the feeds of one session have yet to send. They wait together, and so stay in step. */
  private static final class Slice {
    int keys;
    int epochs;

    boolean isFull() {
      return keys >= (epochs < LEAST_SLICE_EPOCHS ? MOST_SLICE_KEYS : USUAL_SLICE_KEYS);
    }
  }

  private static final class JournalFeed implements Feed {
    final Terms terms;
    final Runnable onSlice;
    final Slice slice;

    /** Their first bit is flipped, so that they sort as unsigned numbers. */
    LongArrayList highs = new LongArrayList();

    LongArrayList epochs = new LongArrayList();
    long next;
    long restartsAt = Keys.CONTINUES;

    JournalFeed(Terms terms, Runnable onSlice, Slice slice) {
      this.onSlice = onSlice;
      this.slice = slice;
      this.terms = terms;
      next = terms.from();
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public Keys take() {
      slice.keys -= highs.size();
      if (terms.index().ofState()) {
        highs = LongArrayList.toList(highs.longStream().sorted().distinct());
        epochs.clear();
      } else {
        LongArrays.quickSort(highs.elements(), epochs.elements(), 0, highs.size());
      }
      highs.replaceAll(high -> high ^ Long.MIN_VALUE);
      var keys = new Keys(restartsAt, highs, epochs, next - 1);
      restartsAt = Keys.CONTINUES;
      slice.epochs = 0;
      highs = new LongArrayList();
      epochs = new LongArrayList();
      return keys;
    }

    @Override
    public void complete(Fetch fetch) {
      throw new BadInput("A feed of the past has no events to fetch");
    }

    boolean wants(int low) {
      return Feed.Terms.partitionOf(low, terms.partitions()) == terms.partition();
    }

    void add(long high, long epoch) {
      highs.add(high ^ Long.MIN_VALUE);
      epochs.add(epoch);
      slice.keys++;
    }

    /** Takes a state's keys that are known, and goes on after that. */
    void beginWith(Known known) {
      known.keys.forEach(
          terms.index().state(),
          key -> {
            if (wants(key.low) && key.isSetIn(terms.from(), FOREVER)) {
              add(key.high, next);
            }
          });
      restartsAt = known.firstHeld;
      next = known.next;
      onSlice.run();
    }

    boolean wantsMore() {
      return next < terms.until() && !slice.isFull();
    }
  }

  private final SavedEpochs journal;
  private final Digests digests;
  private final LongFunction<Known> statesFrom;
  private final List<JournalFeed> feeds = new ArrayList<>();

  JournalFeeds(SavedEpochs journal, Digests digests, LongFunction<Known> statesFrom) {
    this.statesFrom = statesFrom;
    this.journal = journal;
    this.digests = digests;
  }

  /** See {@link obligo.monitor.obligation.ObligationHandler#openInSlices}. */
  Feed open(Feed.Terms terms, Runnable onSlice) {
    Slice slice =
        feeds.stream()
            .filter(each -> each.onSlice.equals(onSlice))
            .findAny()
            .map(each -> each.slice)
            .orElseGet(Slice::new);
    feeds.add(new JournalFeed(terms, onSlice, slice));
    if (terms.index().ofState()) {
      feeds.getLast().beginWith(statesFrom.apply(terms.from()));
    }
    return feeds.getLast();
  }

  void close(Feed feed) {
    if (feeds.remove(feed)) {
      feed.take();
    }
  }

  /** Leaves out the epochs before this one. Returns whether any feed wanted them. */
  boolean skipTo(long epoch) {
    boolean any = false;
    for (JournalFeed feed : feeds) {
      boolean isBehind = feed.next < Math.min(epoch, feed.terms.until());
      if (isBehind && feed.terms.index().ofState()) {
        feed.beginWith(statesFrom.apply(feed.terms.from()));
      } else if (isBehind) {
        feed.next = epoch;
        feed.onSlice.run();
        any = true;
      }
    }
    return any;
  }

  /** Reads on, in the epochs before {@code end}. Returns its work, or 0. */
  long read(long end, boolean isClosed, long budget) {
    long work = 0;
    while (work < budget && !feeds.isEmpty()) {
      long epoch = end;
      for (JournalFeed feed : feeds) {
        epoch = feed.wantsMore() ? Math.min(epoch, feed.next) : epoch;
        if (isClosed && feed.wantsMore() && feed.next >= end) {
          feed.next = FOREVER;
          feed.onSlice.run();
        }
      }
      if (epoch == end) {
        break;
      }
      Batch kept = ReleasedEpochs.readIfKept(journal, epoch);
      if (kept == null) {
        // The settler's next step has the feeds skip it, and tells their routers so.
        return work + 1;
      }
      work += feed(new EventsByType(kept, digests), epoch, end);
    }
    return work;
  }

  private long feed(EventsByType events, long epoch, long end) {
    Map<Index, List<JournalFeed>> byIndex = new LinkedHashMap<>();
    Set<Slice> slices = new LinkedHashSet<>();
    for (JournalFeed feed : feeds) {
      if (feed.next == epoch && feed.wantsMore()) {
        slices.add(feed.slice);
        byIndex.computeIfAbsent(feed.terms.index(), _ -> new ArrayList<>()).add(feed);
      }
    }
    slices.forEach(slice -> slice.epochs++);
    long work = 1L + events.batch().events().size();
    for (var entry : byIndex.entrySet()) {
      work += addKeys(events, entry.getKey(), entry.getValue()) / 4;
      for (JournalFeed feed : entry.getValue()) {
        feed.next = Math.min(end, events.batch().through() + 1);
        if (!feed.wantsMore() || feed.next == end) {
          feed.onSlice.run();
        }
      }
    }
    return work;
  }

  /** Returns how many events the index has. */
  private int addKeys(EventsByType events, Index index, List<JournalFeed> readers) {
    if (!index.ofState()) {
      return addKeys(events, index.type(), index.key(), index.keyWidth(), readers);
    }
    State state = index.state();
    return addKeys(events, state.from(), state.fromKey(), index.keyWidth(), readers)
        + addKeys(events, state.to(), state.toKey(), index.keyWidth(), readers);
  }

  private int addKeys(
      EventsByType events,
      EventType type,
      List<Field> fields,
      int width,
      List<JournalFeed> readers) {
    int count = events.places(type).size();
    long[] key = new long[width];
    for (int i = 0; i < count; i++) {
      events.putRows(type, fields, i, i + 1, key, 0, width);
      int low = digests.low(key, width);
      for (JournalFeed feed : readers) {
        if (feed.wants(low)) {
          feed.add(digests.high(key, width), events.batch().epoch());
        }
      }
    }
    return count;
  }
}

package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Template;

/**
 * Searches the journal for obligations whose past is no longer in memory, as when their owner is
 * catching up. It sweeps upwards through the epochs, a chunk at a time, and each chunk serves all
 * the obligations that need it. So the more there are, the less each costs. An owner's next
 * obligations will need much the same epochs, so the latest chunks are kept for a while.
 */
final class Backfill {
  /** A run of epochs in some indexes. It can grow at its end until it is full. */
  private final class Chunk {
    final long first;
    final Map<Index, History> histories = new LinkedHashMap<>();
    long next;
    int entries;
    long usedAt;

    Chunk(long first, Set<Index> indexes) {
      this.first = first;
      this.next = first;
      indexes.forEach(index -> histories.put(index, new History(index, digests, first)));
    }

    boolean isFull() {
      return entries >= CHUNK_ENTRIES || (entries > 0 && bytes() > mostBytes / 2);
    }

    long bytes() {
      return histories.values().stream().mapToLong(History::bytes).sum();
    }

    /** Whether it has this epoch, or could soon. */
    boolean reaches(long epoch) {
      return first <= epoch && (epoch < next || (epoch == next && !isFull()));
    }

    /** About what an epoch would add to the heap. */
    long bytesFor(EventsByType events) {
      return histories.keySet().stream()
          .mapToLong(index -> History.bytesFor(index, events.places(index.type()).size()))
          .sum();
    }

    void append(EventsByType events) {
      for (History history : histories.values()) {
        history.append(events);
        entries += events.places(history.index().type()).size();
      }
      next = events.batch().through() + 1;
    }
  }

  private static final int CHUNK_ENTRIES = 200_000;
  private static final int MOST_CHUNKS = 32;
  private static final long KEPT_EPOCHS = 50;

  /** It is cheaper to read across a hole of so many epochs than to begin another chunk. */
  private static final long BRIDGED_EPOCHS = 16;

  private final SavedEpochs journal;
  private final Digests digests;
  private final int mostKeptEntries;
  private final long mostBytes;
  private final ToLongFunction<Watch> resume;
  private final Consumer<Watch> awaitRoom;
  private final IntArrayList found = new IntArrayList();

  /** The one that was used last comes last. While some watches are served, that is theirs. */
  private final List<Chunk> chunks = new ArrayList<>();

  private final SweepOrder waiting = new SweepOrder();
  private final Queue<Watch> served = new ArrayDeque<>();

  /** How many indexes a chunk may have. It falls when one epoch proves too large for them. */
  private int mostIndexes = Integer.MAX_VALUE;

  private long last = -1;

  /**
   * {@code mostBytes} bounds the chunks.
   *
   * @param resume takes each watch whose cursor has moved, and returns its work. It adds the watch
   *     again if that needs more
   * @param awaitRoom takes instead each one that has {@linkplain Watch#giveWay given way}
   */
  Backfill(
      SavedEpochs journal,
      Digests digests,
      int mostKeptEntries,
      long mostBytes,
      ToLongFunction<Watch> resume,
      Consumer<Watch> awaitRoom) {
    this.awaitRoom = awaitRoom;
    this.resume = resume;
    this.mostBytes = mostBytes;
    this.journal = journal;
    this.digests = digests;
    this.mostKeptEntries = mostKeptEntries;
  }

  void add(Watch watch) {
    waiting.add(watch);
  }

  /** Reads and searches some of the epochs up to {@code limit}. Returns its work, or 0. */
  long read(long budget, long limit) {
    long work = 0;
    while (work < budget && (isReading() || !waiting.isEmpty())) {
      if (!isReading()) {
        work += begin(limit);
      } else {
        work +=
            isWhole(chunks.getLast()) ? serveOne(chunks.getLast()) : readEpoch(chunks.getLast());
      }
    }
    return work;
  }

  private boolean isReading() {
    return !served.isEmpty();
  }

  /** Chooses the next chunk, and the watches that it will serve. Returns its work. */
  private long begin(long limit) {
    Watch first = waiting.takeFirst();
    if (first.asked.isOver()) {
      return 1;
    }
    Set<Index> indexes = new LinkedHashSet<>();
    List<Watch> passedOver = new ArrayList<>();
    last = first.cursor;
    for (Watch watch = first; watch != null; watch = waiting.takeUpTo(last + BRIDGED_EPOCHS)) {
      if (served.isEmpty() || (!watch.asked.isOver() && hasRoomFor(watch, indexes))) {
        last = Math.max(last, Math.min(limit, watch.asked.last()));
        served.add(watch);
        addIndexes(watch, indexes);
      } else if (!watch.asked.isOver()) {
        passedOver.add(watch);
      }
    }
    passedOver.forEach(waiting::add);
    chunks.add(takeChunk(first.cursor, indexes));
    chunks.getLast().usedAt = limit;
    return 1L + (served.size() + passedOver.size()) / 8;
  }

  /** If the journal has dropped its epochs meanwhile, the settler will say so as a gap. */
  private boolean isWhole(Chunk chunk) {
    return chunk.next < journal.first() || chunk.next > last || chunk.isFull();
  }

  private long readEpoch(Chunk chunk) {
    Batch epoch = ReleasedEpochs.readIfKept(journal, chunk.next);
    if (epoch == null) {
      return 1;
    }
    var events = new EventsByType(epoch, digests);
    if (chunk.bytesFor(events) <= mostBytes || !narrow(chunk)) {
      chunk.append(events);
    }
    return 1L + epoch.events().size();
  }

  private long serveOne(Chunk chunk) {
    Watch watch = served.remove();
    long work = watch.cursor < chunk.next ? search(chunk, watch) : 0;
    if (watch.giveWay()) {
      SweepOrder.leaveOut(watch);
      awaitRoom.accept(watch);
    } else {
      work += resume.applyAsLong(watch);
    }
    while (served.isEmpty()
        && (chunks.size() > MOST_CHUNKS
            || chunks.stream().mapToLong(Chunk::bytes).sum() > mostBytes
            || chunks.stream().mapToLong(each -> each.entries).sum() > mostKeptEntries)) {
      chunks.removeFirst();
    }
    return work;
  }

  /** Forgets the chunks that nobody has needed lately, now that the settler is at this epoch. */
  void trim(long next) {
    while (!isReading() && !chunks.isEmpty() && chunks.getFirst().usedAt < next - KEPT_EPOCHS) {
      chunks.removeFirst();
      mostIndexes = chunks.isEmpty() ? Integer.MAX_VALUE : mostIndexes;
    }
  }

  /** Gives up a chunk, so that the next has fewer indexes. False if it cannot have fewer. */
  private boolean narrow(Chunk chunk) {
    Set<Index> needed = new LinkedHashSet<>();
    addIndexes(served.element(), needed);
    if (chunk.histories.size() <= needed.size()) {
      return false;
    }
    mostIndexes = chunk.histories.size() / 2;
    chunks.clear();
    served.forEach(waiting::add);
    served.clear();
    return true;
  }

  private boolean hasRoomFor(Watch watch, Set<Index> indexes) {
    if (indexes.size() + watch.asked.template().selectors() <= mostIndexes) {
      return true;
    }
    Set<Index> own = new LinkedHashSet<>();
    addIndexes(watch, own);
    return indexes.containsAll(own);
  }

  private static void addIndexes(Watch watch, Set<Index> indexes) {
    Template template = watch.asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      Index index = template.selector(slot).index();
      if (!index.ofState()) {
        indexes.add(index);
      }
    }
  }

  /**
   * One that is kept, if it will do. Otherwise a new one, with the indexes of any that it replaces.
   */
  private Chunk takeChunk(long first, Set<Index> indexes) {
    for (int i = chunks.size() - 1; i >= 0; i--) {
      if (chunks.get(i).reaches(first)) {
        Chunk kept = chunks.remove(i);
        if (kept.histories.keySet().containsAll(indexes)) {
          return kept;
        }
        if (indexes.size() + kept.histories.size() <= mostIndexes) {
          indexes.addAll(kept.histories.keySet());
        }
      }
    }
    return new Chunk(first, indexes);
  }

  private int search(Chunk chunk, Watch watch) {
    int work = 0;
    Template template = watch.asked.template();
    for (int slot = 0; slot < template.selectors() && !watch.asked.isOver(); slot++) {
      History history = chunk.histories.get(template.selector(slot).index());
      work +=
          history == null ? 0 : watch.search(history, slot, watch.cursor, chunk.next - 1, found);
    }
    watch.cursor = chunk.next;
    return work;
  }
}

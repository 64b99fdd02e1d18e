package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final long mostMatchBytes;
  private final IntArrayList found = new IntArrayList();

  /** The one that was used last comes last. While some watches are served, that is theirs. */
  private final List<Chunk> chunks = new ArrayList<>();

  private final List<Watch> served = new ArrayList<>();
  private long sweptTo;

  /** How many indexes a chunk may have. It falls when one epoch proves too large for them. */
  private int mostIndexes = Integer.MAX_VALUE;

  private long last = -1;

  /** {@code mostBytes} bounds the chunks, and {@code mostMatchBytes} one obligation's matches. */
  Backfill(
      SavedEpochs journal,
      Digests digests,
      int mostKeptEntries,
      long mostBytes,
      long mostMatchBytes) {
    this.mostMatchBytes = mostMatchBytes;
    this.mostBytes = mostBytes;
    this.journal = journal;
    this.digests = digests;
    this.mostKeptEntries = mostKeptEntries;
  }

  boolean isReading() {
    return !served.isEmpty();
  }

  /**
   * Chooses the next chunk for some of these watches, which need the epochs up to {@code limit}.
   */
  void begin(List<Watch> waiting, long limit) {
    waiting.sort(Comparator.comparingLong(watch -> watch.cursor));
    long position = waiting.getLast().cursor >= sweptTo ? sweptTo : 0;
    Set<Index> indexes = new LinkedHashSet<>();
    for (Watch watch : waiting) {
      if (watch.cursor >= position
          && (served.isEmpty()
              || (watch.cursor <= last + BRIDGED_EPOCHS && hasRoomFor(watch, indexes)))) {
        last =
            Math.max(served.isEmpty() ? watch.cursor : last, Math.min(limit, watch.asked.last()));
        served.add(watch);
        addIndexes(watch, indexes);
      }
    }
    chunks.add(takeChunk(served.getFirst().cursor, indexes));
    chunks.getLast().usedAt = limit;
  }

  /** Reads on in the chunk, and searches it once it is whole. Returns its work. */
  long read(long budget) {
    Chunk chunk = chunks.getLast();
    long work = 1;
    // If the journal has dropped these epochs meanwhile, the settler will say so as a gap.
    while (chunk.next >= journal.first() && chunk.next <= last && !chunk.isFull()) {
      if (work > budget) {
        return work;
      }
      Batch epoch = journal.read(chunk.next);
      var events = new EventsByType(epoch, digests);
      work += 1 + epoch.events().size();
      if (chunk.bytesFor(events) > mostBytes && narrow(chunk)) {
        return work;
      }
      chunk.append(events);
    }
    for (Watch watch : served) {
      work += watch.cursor < chunk.next ? search(chunk, watch) : 0;
    }
    served.clear();
    sweptTo = chunk.next;
    while (chunks.size() > MOST_CHUNKS
        || chunks.stream().mapToLong(Chunk::bytes).sum() > mostBytes
        || chunks.stream().mapToLong(each -> each.entries).sum() > mostKeptEntries) {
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
    addIndexes(served.getFirst(), needed);
    if (chunk.histories.size() <= needed.size()) {
      return false;
    }
    mostIndexes = chunk.histories.size() / 2;
    chunks.clear();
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
    watch.limitHeld(mostMatchBytes);
    return work;
  }
}

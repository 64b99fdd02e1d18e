package obligo.sources.batches;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import obligo.formats.ByteReader;
import obligo.sources.batches.EpochLimits.Usage;

/**
 * The saved events of the epochs that are not sealed yet. The earliest are in the heap. Those that
 * do not fit, as when a writer is silent, are read from the journal again when their turn comes. To
 * refuse them would not do: a source that refuses seals nothing, and only a seal makes room.
 */
public final class OpenEpochs {
  /** What an epoch takes even when its events are not in the heap. */
  public static final int BYTES_OF_AN_EPOCH = 160;

  private static final int BYTES_OF_A_PART = 24;

  private static final class Epoch {
    Usage usage = Usage.NONE;
    long bytes;

    /** The stamp of its first entry that has ids. */
    long idsFromMs = Long.MAX_VALUE;

    boolean hasEventsWithNoIds;

    List<byte[]> parts = new ArrayList<>();
  }

  private final SavedPosts journal;
  private final LongSupplier roomBytes;
  private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();

  /** The epochs before this one have all their parts in the heap, and the others none. */
  private long inHeapBefore = Long.MAX_VALUE;

  private long heapBytes;
  private long events;

  OpenEpochs(SavedPosts journal, LongSupplier roomBytes) {
    this.journal = journal;
    this.roomBytes = roomBytes;
  }

  /** How many hold anything. */
  int size() {
    return epochs.size();
  }

  long events() {
    return events;
  }

  Usage usage(long epoch) {
    Epoch open = epochs.get(epoch);
    return open == null ? Usage.NONE : open.usage;
  }

  /** The first epoch after that one which holds anything, or the largest number. */
  long nextAfter(long epoch) {
    return Objects.requireNonNullElse(epochs.higherKey(epoch), Long.MAX_VALUE);
  }

  /** The epoch after the last that holds anything, or 0. */
  long end() {
    return epochs.isEmpty() ? 0 : epochs.lastKey() + 1;
  }

  /** Whether an epoch is open, and has an entry with ids from before that stamp. */
  boolean hasIdsBefore(long epoch, long stampMs) {
    Epoch open = epochs.get(epoch);
    return open != null && open.idsFromMs < stampMs;
  }

  /** Whether an open epoch has events of an entry that has neither an id nor a key. */
  boolean hasEventsWithNoIds(long epoch) {
    Epoch open = epochs.get(epoch);
    return open != null && open.hasEventsWithNoIds;
  }

  /** Takes in a part of the entry that has these ids. */
  void add(EpochPart part, EntryIds ids) {
    Epoch open = epochs.computeIfAbsent(part.epoch(), _ -> new Epoch());
    open.idsFromMs = ids.ids().isEmpty() ? open.idsFromMs : Math.min(open.idsFromMs, ids.stampMs());
    open.hasEventsWithNoIds |= ids.ids().isEmpty() && part.usage().events() > 0;
    long bytes = (long) BYTES_OF_A_PART + part.content().length;
    open.usage = open.usage.plus(part.usage());
    open.bytes += bytes;
    events += part.usage().events();
    if (part.epoch() < inHeapBefore) {
      open.parts.add(part.content());
      heapBytes += bytes;
    }
    while (heapBytes > roomBytes.getAsLong()) {
      Map.Entry<Long, Epoch> last = epochs.lowerEntry(inHeapBefore);
      last.getValue().parts = new ArrayList<>();
      heapBytes -= last.getValue().bytes;
      inHeapBefore = last.getKey();
    }
  }

  /** The contents of an epoch's parts, in the order in which they came. */
  List<byte[]> parts(long epoch) {
    Epoch open = epochs.get(epoch);
    if (open != null && epoch >= inHeapBefore) {
      readBack(epoch);
    }
    return open == null ? List.of() : open.parts;
  }

  /** Fills half the room, so that what arrives next does not push it out again. */
  private void readBack(long wanted) {
    long from = inHeapBefore;
    inHeapBefore = Long.MAX_VALUE;
    for (var open : epochs.tailMap(from, true).entrySet()) {
      if (open.getKey() > wanted && heapBytes + open.getValue().bytes > roomBytes.getAsLong() / 2) {
        inHeapBefore = open.getKey();
        break;
      }
      heapBytes += open.getValue().bytes;
    }
    journal.read(
        from,
        inHeapBefore - 1,
        entry -> {
          for (EpochPart part : EpochPart.readAll(new ByteReader(entry))) {
            Epoch open = epochs.get(part.epoch());
            if (open != null && part.epoch() >= from && part.epoch() < inHeapBefore) {
              open.parts.add(part.content());
            }
          }
        });
  }

  /** It is an error to drop an epoch whose {@link #parts} were never asked for. */
  void dropBefore(long epoch) {
    while (!epochs.isEmpty() && epochs.firstKey() < epoch) {
      Epoch sealed = epochs.pollFirstEntry().getValue();
      heapBytes -= sealed.bytes;
      events -= sealed.usage.events();
    }
  }
}

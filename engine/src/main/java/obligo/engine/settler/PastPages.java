package obligo.engine.settler;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import obligo.model.Batch;
import org.jspecify.annotations.Nullable;

/**
 * What scans have lately read from before the {@link KeyIndex}, as segments in no particular order.
 * A backlog is asked about in pieces whose windows overlap, and by many owners, and each piece
 * would otherwise read the journal again.
 *
 * <p>A page is as good as the index only while the index is. Whatever outdates or hides a part of
 * that must {@link #clear} these.
 */
final class PastPages {
  /** A new page has room for so many epochs like its first, and takes at most twice as many. */
  private static final int EPOCHS_A_PAGE = 32;

  /** The rows of a page take at most this part of the room, so that little goes at a time. */
  private static final int PARTS = 8;

  /** A page goes once the journal has grown by so many epochs since it was last used. */
  private static final int UNUSED_EPOCHS = 50;

  private final LongSupplier mostBytes;

  /** By their first epochs. No two hold the same epoch. */
  private final NavigableMap<Long, Segment> pages = new TreeMap<>();

  /** The same, the least lately used first, each with the present of that time. */
  private final SequencedMap<Segment, Long> uses = new LinkedHashMap<>();

  private long bytes;
  private long present;

  PastPages(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  long bytes() {
    return bytes;
  }

  /** Drops what is unused, or has no room. */
  void trim(long presentEpoch) {
    present = presentEpoch;
    while (!uses.isEmpty()
        && (uses.firstEntry().getValue() < present - UNUSED_EPOCHS
            || bytes > mostBytes.getAsLong())) {
      Segment page = uses.pollFirstEntry().getKey();
      pages.remove(page.from());
      bytes -= page.bytes();
    }
  }

  void clear() {
    pages.clear();
    uses.clear();
    bytes = 0;
  }

  /** The page that holds an epoch, if any. To ask for it counts as a use. */
  @Nullable Segment segmentOf(long epoch) {
    Segment page = lastFrom(epoch);
    if (page == null || epoch > page.to()) {
      return null;
    }
    uses.putLast(page, present);
    return page;
  }

  /** The first epoch after this one at which a page begins, or else the limit. */
  long nextAfter(long epoch, long limit) {
    Long next = pages.higherKey(epoch);
    return next == null ? limit : Math.min(next, limit);
  }

  /** Files epochs that no page holds, and returns their page. It may have been dropped already. */
  Segment add(Batch epochs, Filer filer) {
    Segment page = filer.file(epochs, rows -> takeOut(epochs.epoch(), rows));
    pages.put(page.from(), page);
    uses.putLast(page, present);
    bytes += page.bytes();
    trim(present);
    return page;
  }

  /** A page for this epoch, whose bytes are not counted meanwhile. */
  private Segment takeOut(long epoch, int rows) {
    Segment last = lastFrom(epoch);
    if (last != null
        && last.to() == epoch - 1
        && last.hasRoomFor(rows)
        && last.reads() < 2 * EPOCHS_A_PAGE
        && last.bytes() < 2 * mostBytes.getAsLong() / PARTS) {
      bytes -= last.bytes();
      return last;
    }
    long most = Math.min(KeyIndex.MOST_ROWS, mostBytes.getAsLong() / PARTS / Segment.ROW_BYTES);
    return new Segment(epoch, (int) Math.max(rows, Math.min(most, (long) EPOCHS_A_PAGE * rows)));
  }

  private @Nullable Segment lastFrom(long epoch) {
    Map.Entry<Long, Segment> floor = pages.floorEntry(epoch);
    return floor == null ? null : floor.getValue();
  }
}

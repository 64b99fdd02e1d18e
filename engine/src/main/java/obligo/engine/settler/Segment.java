package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.protocol.Feed;
import obligo.protocol.Gap;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The events of consecutive epochs, in their order, with a row for each index that files one. The
 * rows of one key, index and epoch are a <b>group</b>, which its first row stands for. Groups are
 * chained by their digests' first bits, newest first, so a search ends where it leaves its window.
 *
 * <pre>
 * row | digest, high 64 | low 32 | index 20, epoch 12 | earlier group | count | position | sibling |
 * </pre>
 *
 * <p>A row has its event too if some query reads more than the key. A segment that will grow no
 * more can move to the disk, and its rows keep their numbers there.
 */
final class Segment {
  static final int ROW_BYTES = 48;

  private static final int UPPER = 0;
  private static final int LOWER = 1;
  private static final int LOW = 2;
  private static final int INDEX_AND_EPOCH = 3;

  /** In a group's second row, this is its last. */
  private static final int EARLIER = 4;

  private static final int COUNT = 5;
  private static final int POSITION = 6;
  private static final int SIBLING = 7;
  static final int WIDTH = 8;

  private static final int EPOCH_BITS = 12;
  private static final int MOST_STRIPE_BITS = 7;

  /** A segment has one stripe for each so many rows. */
  private static final int ROWS_A_STRIPE = 64;

  private static final int EMPTY_BYTES = 320;
  private static final int EPOCH_BYTES = 20;
  private static final int GAP_BYTES = 40;

  private int[] cells;
  private @Nullable Event[] events;

  /** Each has its newest group, plus one. */
  private int[] buckets;

  private final int shift;

  /**
   * Each index's groups are chained too, in <b>stripes</b> by so many first bits of their digests,
   * so that a feed walks only its own part of the keys.
   */
  private final int stripeBits;

  private final BitSet indexes = new BitSet(0);

  /** By index and stripe, the newest group plus one. */
  private int[] newestOfIndex = {};

  private int[] earlierOfIndex;

  /** The epochs that have rows, and the first row of each. */
  private LongArrayList epochs = new LongArrayList();

  private IntArrayList starts = new IntArrayList();
  private final List<Gap> gaps = new ArrayList<>(0);
  private final long from;
  private long to;
  private int reads;
  private int size;
  private int linked;
  private long bytes;
  private final int capacity;
  private int epochCount;

  /** Its arrays, once it {@link #isOnDisk}. One with no rows has none. */
  private @Nullable SavedRows saved;

  private @Nullable Supplier<@Nullable SavedRows> saving;
  private boolean isOnDisk;
  private @Nullable SegmentFilter filter;
  private int filterBit;
  private int users;
  private boolean isDropped;

  /** An empty one with room for so many rows, whose first epoch will be this. */
  Segment(long from, int capacity) {
    this.from = from;
    this.capacity = capacity;
    to = from - 1;
    cells = new int[capacity * WIDTH];
    events = new Event[capacity];
    earlierOfIndex = new int[capacity];
    shift = Long.numberOfLeadingZeros(Math.max(1, capacity));
    stripeBits =
        Math.min(
            MOST_STRIPE_BITS,
            Integer.numberOfTrailingZeros(Integer.highestOneBit(capacity / ROWS_A_STRIPE | 1)));
    buckets = new int[1 << (Long.SIZE - shift)];
    bytes = EMPTY_BYTES + (long) ROW_BYTES * capacity;
  }

  long from() {
    return from;
  }

  long to() {
    return to;
  }

  /** How many reads of the journal its epochs took. An empty stretch takes one. */
  int reads() {
    return reads;
  }

  List<Gap> gaps() {
    return gaps;
  }

  int size() {
    return size;
  }

  /** The heap that it takes, by estimate. */
  long bytes() {
    return bytes;
  }

  boolean hasRoomFor(int rows) {
    return saving == null && size + rows <= capacity && epochCount < 1 << EPOCH_BITS;
  }

  /** Whether another epoch like its others would not fit. */
  boolean isFull() {
    return isOnDisk || !hasRoomFor(size / Math.max(1, epochCount));
  }

  boolean isOnDisk() {
    return isOnDisk;
  }

  /** Has its rows written to the disk while it is still searched in the heap. It grows no more. */
  void prepareToMove(Scratch scratch) {
    if (size > 0 && saving == null) {
      var arrays =
          new SavedRows.Arrays(
              size,
              cells,
              events,
              earlierOfIndex,
              buckets,
              newestOfIndex,
              epochs.toLongArray(),
              starts.toIntArray());
      saving = SavedRows.beginSaving(arrays, scratch);
    }
  }

  /** Gives back the room that {@link #prepareToMove} has taken. */
  void cancelMove() {
    SavedRows rows = finishSaving();
    if (rows != null) {
      rows.release();
    }
  }

  private @Nullable SavedRows finishSaving() {
    SavedRows rows = saving == null ? null : saving.get();
    saving = null;
    return rows;
  }

  /** Moves to the disk if there is room, and adds its keys to a filter if it is given one. */
  boolean moveTo(Scratch scratch, Supplier<@Nullable SegmentFilter> filters) {
    if (size > 0) {
      prepareToMove(scratch);
      SavedRows rows = finishSaving();
      if (rows == null) {
        return false;
      }
      filter = filters.get();
      filterBit = filter == null ? 0 : filter.add(this);
      saved = rows;
    }
    isOnDisk = true;
    cells = IntArrays.EMPTY_ARRAY;
    earlierOfIndex = IntArrays.EMPTY_ARRAY;
    buckets = IntArrays.EMPTY_ARRAY;
    newestOfIndex = IntArrays.EMPTY_ARRAY;
    events = new Event[0];
    epochs = new LongArrayList(0);
    starts = new IntArrayList(0);
    bytes = EMPTY_BYTES + (long) GAP_BYTES * gaps.size();
    return true;
  }

  /** The filter that knows its keys, if any. */
  @Nullable SegmentFilter filter() {
    return filter;
  }

  /** The number of its bit in that. */
  int filterBit() {
    return filterBit;
  }

  /** It can be searched until {@link #endUse}, even if the index drops it. */
  void beginUse() {
    users++;
  }

  void endUse() {
    users--;
    releaseIfOver();
  }

  /** Notes that the index no longer has it. */
  void drop() {
    isDropped = true;
    cancelMove();
    releaseIfOver();
  }

  private void releaseIfOver() {
    if (isDropped && users == 0 && saved != null) {
      saved.release();
      if (filter != null) {
        filter.release();
      }
    }
  }

  /** Adds a row to the next epoch. It can be found once that has {@linkplain #end ended}. */
  void add(long high, int low, int index, int position, @Nullable Event event) {
    int at = size * WIDTH;
    cells[at + UPPER] = (int) (high >>> Integer.SIZE);
    cells[at + LOWER] = (int) high;
    cells[at + LOW] = low;
    cells[at + INDEX_AND_EPOCH] = index << EPOCH_BITS | epochCount;
    cells[at + POSITION] = position;
    if (event != null) {
      events[size] = event;
    }
    size++;
  }

  /** Ends an epoch whose kept events take so much heap, and the empty ones up to another. */
  void end(long epoch, long through, @Nullable Gap gap, long eventBytes) {
    to = through;
    reads++;
    if (gap != null) {
      gaps.add(gap);
      bytes += GAP_BYTES;
    }
    if (linked == size) {
      return;
    }
    int start = linked;
    epochs.add(epoch);
    starts.add(start);
    epochCount++;
    bytes += EPOCH_BYTES + eventBytes;
    while (linked < size) {
      int end = Math.min(size, linked + Prefetch.BUNCH);
      long sum = 0;
      for (int row = linked; row < end; row++) {
        sum += buckets[bucketOf(high(row))];
      }
      Prefetch.keep(sum);
      for (; linked < end; linked++) {
        link(linked, start);
      }
    }
  }

  private void link(int row, int startOfEpoch) {
    long high = high(row);
    int newest = buckets[bucketOf(high)] - 1;
    for (int group = newest; group >= startOfEpoch; group = earlier(group)) {
      if (high(group) == high && low(group) == low(row) && index(group) == index(row)) {
        int last = count(group) == 1 ? group : earlier(sibling(group));
        cells[last * WIDTH + SIBLING] = row;
        cells[sibling(group) * WIDTH + EARLIER] = row;
        cells[group * WIDTH + COUNT]++;
        return;
      }
    }
    cells[row * WIDTH + EARLIER] = newest;
    cells[row * WIDTH + COUNT] = 1;
    buckets[bucketOf(high)] = row + 1;
    int index = index(row);
    if (!indexes.get(index)) {
      addIndex(index);
    }
    int chain = index << stripeBits | (int) (high >>> 1 >>> (Long.SIZE - 1 - stripeBits));
    earlierOfIndex[row] = newestOfIndex[chain] - 1;
    newestOfIndex[chain] = row + 1;
  }

  private void addIndex(int index) {
    indexes.set(index);
    int known = newestOfIndex.length >> stripeBits;
    if (index >= known) {
      int room = Math.max(index + 1, 2 * known);
      newestOfIndex = Arrays.copyOf(newestOfIndex, room << stripeBits);
      // The first stripe is within the estimate for rows.
      bytes += (long) Integer.BYTES * (room - known) * ((1 << stripeBits) - 1);
    }
  }

  /** The first row of this epoch or a later one, or the size if there is none. */
  int firstRowFrom(long epoch) {
    // Unless some have no rows, an epoch's place is known without a search.
    long guess = Math.max(0, epoch - from);
    if (guess == 0) {
      return 0;
    } else if (guess < epochCount && epochAt((int) guess) == epoch) {
      return startAt((int) guess);
    }
    int least = 0;
    for (int most = epochCount; least < most; ) {
      int middle = (least + most) >>> 1;
      if (epochAt(middle) < epoch) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    return least == epochCount ? size : startAt(least);
  }

  private long epochAt(int place) {
    return saved == null ? epochs.getLong(place) : saved.epoch(place);
  }

  private int startAt(int place) {
    return saved == null ? starts.getInt(place) : saved.start(place);
  }

  private int cell(int row, int column) {
    return saved == null ? cells[row * WIDTH + column] : saved.cell(row, column);
  }

  private int newestIn(int bucket) {
    return (saved == null ? buckets[bucket] : saved.bucket(bucket)) - 1;
  }

  /** The newest group that could have this digest, or -1. */
  int newest(long high) {
    return newestIn(bucketOf(high));
  }

  /** On the disk a read checks its whole line, which keeps the next from overlapping with it. */
  void prefetchChains(long[] highs, int count) {
    long sum = 0;
    for (int i = 0; saved != null && i < count; i++) {
      sum += saved.prefetchBucket(bucketOf(highs[i]));
    }
    Prefetch.keep(sum);
  }

  /** The same for rows, of which negative ones are passed over. */
  void prefetchRows(int[] rows, int count) {
    long sum = 0;
    for (int i = 0; saved != null && i < count; i++) {
      sum += saved.prefetchRow(Math.max(0, rows[i]));
    }
    Prefetch.keep(sum);
  }

  boolean hasIndex(int index) {
    return indexes.get(index);
  }

  /** The groups of an index from one row until another that are a feed's, in their order. */
  IntArrayList groupsOf(int index, Feed feed, int first, int end) {
    var groups = new IntArrayList();
    IntArrayList heads = newestOfStripes(index, feed, first);
    int[] cursors = heads.elements();
    // The stripes are walked side by side, so that their reads wait for memory together.
    for (int count = heads.size(), left; count > 0; count = left) {
      prefetchRows(cursors, count);
      left = 0;
      for (int i = 0; i < count; i++) {
        int group = cursors[i];
        if (group < end && feed.has(high(group))) {
          groups.add(group);
        }
        cursors[left] = saved == null ? earlierOfIndex[group] : saved.earlierOfIndex(group);
        left += cursors[left] >= first ? 1 : 0;
      }
    }
    Arrays.sort(groups.elements(), 0, groups.size());
    return groups;
  }

  /** The newest group of each of a feed's stripes that has any from this row on. */
  private IntArrayList newestOfStripes(int index, Feed feed, int first) {
    var heads = new IntArrayList();
    for (long stripe = 0; hasIndex(index) && stripe < 1 << stripeBits; stripe++) {
      long least = stripe << 1 << (Long.SIZE - 1 - stripeBits);
      if (feed.hasAnyOf(least, least | -1L >>> stripeBits)) {
        int chain = index << stripeBits | (int) stripe;
        int group = (saved == null ? newestOfIndex[chain] : saved.newestOfIndex(chain)) - 1;
        if (group >= first) {
          heads.add(group);
        }
      }
    }
    return heads;
  }

  /** The next group of a chain, or -1. */
  int earlier(int group) {
    return cell(group, EARLIER);
  }

  /**
   * Adds {@code tag} plus each group from {@code first} until {@code end} whose digest differs from
   * this one only in the bits of {@code rest}. A key's groups come oldest first.
   */
  void find(long high, long rest, int first, int end, long tag, LongArrayList found) {
    int known = found.size();
    for (int bucket = bucketOf(high & ~rest); bucket <= bucketOf(high | rest); bucket++) {
      for (int group = newestIn(bucket); group >= first; group = earlier(group)) {
        if (((high(group) ^ high) & ~rest) == 0 && group < end) {
          found.add(tag + group);
        }
      }
    }
    if (found.size() > known + 1) {
      LongArrays.reverse(found.elements(), known, found.size());
    }
  }

  private int bucketOf(long high) {
    return (int) (high >>> shift);
  }

  long high(int row) {
    return (long) cell(row, UPPER) << Integer.SIZE | Integer.toUnsignedLong(cell(row, LOWER));
  }

  int low(int row) {
    return cell(row, LOW);
  }

  int index(int row) {
    return cell(row, INDEX_AND_EPOCH) >>> EPOCH_BITS;
  }

  long epoch(int row) {
    return epochAt(cell(row, INDEX_AND_EPOCH) & ((1 << EPOCH_BITS) - 1));
  }

  /** How many rows a group has. It is 0 for a row that is not its group's first. */
  int count(int row) {
    return cell(row, COUNT);
  }

  int position(int row) {
    return cell(row, POSITION);
  }

  /** The next row of this one's group. It is 0 after the last. */
  int sibling(int row) {
    return cell(row, SIBLING);
  }

  /** It is an error to ask for the event of an index whose queries read only keys. */
  Event event(int row) {
    return requireNonNull(saved == null ? events[row] : saved.event(row));
  }
}

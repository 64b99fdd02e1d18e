package obligo.testbed.oracle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * All events of one type, as numbered rows in the order of epoch, node and index. A row is a long
 * for its position and one for each field. A text or a uuid is kept as a hash of 64 bits: among
 * 10^8 keys, two collide in one trace in 3,000, and a right verdict may then be called wrong.
 *
 * <pre>position = epoch (20 bits) | node (20) | index (23)</pre>
 */
final class EventTable {
  static final int MOST_EPOCHS = 1 << 20;

  /** In place of a column, for an index that uses none. */
  static final int NO_COLUMN = 0;

  private static final int NODE_SHIFT = 23;
  private static final int EPOCH_SHIFT = 43;
  private static final int PAGE_SHIFT = 12;
  private static final int ROWS_A_PAGE = 1 << PAGE_SHIFT;
  private static final int SAMPLED_ROWS = 8_192;

  private record IndexKey(int column, boolean byNode) {}

  private final EventType type;
  private final int width;
  private final List<long[]> pages = new ArrayList<>();
  private final IntArrayList firstRowOfEpoch = new IntArrayList();
  private final Map<IndexKey, Index> indexes = new ConcurrentHashMap<>();
  private final Map<Integer, Double> selectivities = new ConcurrentHashMap<>();
  private int rows;

  EventTable(EventType type) {
    this.type = type;
    this.width = 1 + type.fields().size();
  }

  static long position(long epoch, int node, int index) {
    return epoch << EPOCH_SHIFT | (long) node << NODE_SHIFT | index;
  }

  static long cellOf(Literal value) {
    return switch (value) {
      case Literal.Word(long word) -> word;
      case Literal.Text(String text) -> Hashes.of(text);
      case Literal.Uuid(long high, long low) -> Hashes.mix(high) + low;
    };
  }

  /** Writes an event's row to a buffer. Any thread may. */
  void writeRow(long position, Event event, LongArrayList buffer) {
    buffer.add(position);
    for (Field field : type.fields()) {
      buffer.add(cellOf(Binding.valueOf(event, field)));
    }
  }

  /** Adds the next epoch, from each node's buffer in turn. */
  void addEpoch(List<LongArrayList> buffers) {
    firstRowOfEpoch.add(rows);
    for (LongArrayList buffer : buffers) {
      for (int from = 0; from < buffer.size(); from += width) {
        if (rows % ROWS_A_PAGE == 0) {
          pages.add(new long[ROWS_A_PAGE * width]);
        }
        buffer.getElements(from, pages.getLast(), rows % ROWS_A_PAGE * width, width);
        rows = Math.incrementExact(rows);
      }
    }
  }

  int columnOf(Field field) {
    return 1 + type.fields().indexOf(field);
  }

  long cell(int row, int column) {
    return pages.get(row >> PAGE_SHIFT)[(row & (ROWS_A_PAGE - 1)) * width + column];
  }

  long positionOf(int row) {
    return cell(row, 0);
  }

  int epochOf(int row) {
    return (int) (cell(row, 0) >>> EPOCH_SHIFT);
  }

  int nodeOf(int row) {
    return (int) (cell(row, 0) >>> NODE_SHIFT) & ((1 << (EPOCH_SHIFT - NODE_SHIFT)) - 1);
  }

  int indexOf(int row) {
    return (int) cell(row, 0) & ((1 << NODE_SHIFT) - 1);
  }

  /** The first row that is not of an earlier epoch. */
  int firstRowOf(long epoch) {
    return epoch < firstRowOfEpoch.size() ? firstRowOfEpoch.getInt((int) epoch) : rows;
  }

  /** The row of the event that stands there, or -1 if there is none of this type. */
  int rowAt(long epoch, int node, int index) {
    long wanted = position(epoch, node, index);
    int low = firstRowOf(epoch);
    int end = firstRowOf(epoch + 1);
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (cell(middle, 0) < wanted) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < end && cell(low, 0) == wanted ? low : -1;
  }

  /** The share of distinct values in a sample of a column. It is near 1 for a key. */
  double selectivityOf(int column) {
    return selectivities.computeIfAbsent(
        column,
        _ -> {
          int sampled = Math.min(rows, SAMPLED_ROWS);
          var values = new LongOpenHashSet();
          for (long i = 0; i < sampled; i++) {
            values.add(cell((int) (i * rows / sampled), column));
          }
          return (double) values.size() / Math.max(1, sampled);
        });
  }

  /** Built when it is first asked for. */
  Index index(int column, boolean byNode) {
    return indexes.computeIfAbsent(new IndexKey(column, byNode), Index::new);
  }

  /**
   * The rows, in buckets by a hash of one column, of their node, of both or of nothing. Each bucket
   * is in ascending order. It may hold rows with other values, so a reader tests every row.
   */
  final class Index {
    private final IndexKey key;
    private final int mask;
    private final int[] starts;
    private final int[] entries = new int[rows];

    private Index(IndexKey key) {
      this.key = key;
      mask = Integer.highestOneBit(Math.max(1, rows)) - 1;
      starts = new int[mask + 2];
      for (int row = 0; row < rows; row++) {
        starts[bucketOfRow(row) + 1]++;
      }
      for (int bucket = 0; bucket <= mask; bucket++) {
        starts[bucket + 1] += starts[bucket];
      }
      int[] free = starts.clone();
      for (int row = 0; row < rows; row++) {
        entries[free[bucketOfRow(row)]++] = row;
      }
    }

    int bucketOf(long value, int node) {
      long hash = key.column == NO_COLUMN ? 0 : Hashes.mix(value);
      return (int) (key.byNode ? Hashes.mix(hash + node) : hash) & mask;
    }

    /** The place in a bucket of its first row that is not of an earlier epoch. */
    int seek(int bucket, long epoch) {
      int found = Arrays.binarySearch(entries, starts[bucket], end(bucket), firstRowOf(epoch));
      return found < 0 ? ~found : found;
    }

    int end(int bucket) {
      return starts[bucket + 1];
    }

    int rowAt(int place) {
      return entries[place];
    }

    private int bucketOfRow(int row) {
      return bucketOf(cell(row, key.column), nodeOf(row));
    }
  }
}

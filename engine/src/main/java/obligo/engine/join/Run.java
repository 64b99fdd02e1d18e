package obligo.engine.join;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.planner.Index;
import obligo.planner.Query;
import obligo.protocol.Gap;
import org.jspecify.annotations.Nullable;

/**
 * The events of some epochs, with a row for each index that files one. Rows are sorted by the
 * digest of their key, then by epoch, node and position. A run never changes.
 *
 * <pre>
 * row   | digest, high 64 | index 32 | digest, low 32 | epoch 64 | node 32 | position 32 |
 * </pre>
 *
 * <p>A row has its event too if some query reads more than the key.
 */
public final class Run {
  private static final int WIDTH = 4;
  private static final int ROW_BYTES = WIDTH * Long.BYTES + 2 * Integer.BYTES;
  private static final int EMPTY_BYTES = 160;
  private static final int GAP_BYTES = 40;
  private static final int KEPT_BITS = 8;

  /**
   * The epochs that a run covers.
   *
   * @param reads how many reads of the journal they took. An empty stretch takes one
   */
  public record Span(long from, long to, int reads, List<Gap> gaps) {
    Span and(Span later) {
      List<Gap> all = new ArrayList<>(gaps);
      all.addAll(later.gaps);
      return new Span(Math.min(from, later.from), Math.max(to, later.to), reads + later.reads, all);
    }
  }

  private final Span span;
  private final int size;
  private final long eventBytes;
  private final long[] words;
  private final @Nullable Event[] events;

  /** For each value of a digest's first bits, the first row that has that value or a higher one. */
  private final int[] directory;

  private final int shift;

  private Run(Span span, int size, long eventBytes) {
    this.span = span;
    this.size = size;
    this.eventBytes = eventBytes;
    words = new long[size * WIDTH];
    events = new Event[size];
    shift = Long.numberOfLeadingZeros(Math.max(2, size)) + 1;
    directory = new int[(1 << (Long.SIZE - shift)) + 1];
  }

  /**
   * The first word under which an index files a key. The index's name sets its rows apart from
   * those of others, but leaves the first bits, so that the keys of one hub stay together.
   */
  public static long filedHigh(long keyHigh, Index index) {
    return keyHigh ^ (index.name().high() >>> KEPT_BITS);
  }

  public static long filedLow(long keyLow, Index index) {
    return (index.name().low() << Integer.SIZE) | Integer.toUnsignedLong((int) keyLow);
  }

  /** Whether a query reads more of an event than its key. */
  public static boolean needsEvents(Query.Events query) {
    return query.reportsEvents() || !query.filter().isEmpty();
  }

  /** The rows of both. */
  public static Run merge(Run earlier, Run later) {
    var merged =
        new Run(
            earlier.span.and(later.span),
            earlier.size + later.size,
            earlier.eventBytes + later.eventBytes);
    int left = 0;
    int right = 0;
    for (int row = 0; row < merged.size; row++) {
      boolean fromLeft =
          right == later.size
              || (left < earlier.size && compare(earlier.words, left, later.words, right) <= 0);
      Run source = fromLeft ? earlier : later;
      int at = fromLeft ? left++ : right++;
      merged.set(row, source.words, at, source.events[at]);
      merged.directory[merged.bucket(source.high(at)) + 1]++;
    }
    merged.sumDirectory();
    return merged;
  }

  public Span span() {
    return span;
  }

  public int size() {
    return size;
  }

  public long bytes() {
    return EMPTY_BYTES + (long) ROW_BYTES * size + eventBytes + (long) GAP_BYTES * span.gaps.size();
  }

  public long high(int row) {
    return words[row * WIDTH];
  }

  public long low(int row) {
    return words[row * WIDTH + 1];
  }

  public boolean isOf(int row, Index index) {
    return low(row) == filedLow(low(row), index);
  }

  /** The first word of the digest of a row's key, given the row's index. */
  public long keyHigh(int row, Index index) {
    return filedHigh(high(row), index);
  }

  /** No earlier row has a key of this partition. */
  public int startOfPartition(int partition, int partitions) {
    return firstWithPrefix((partition << KEPT_BITS) / partitions);
  }

  /** Neither this row nor a later one has a key of this partition. */
  public int endOfPartition(int partition, int partitions) {
    return firstWithPrefix(Math.ceilDiv((partition + 1) << KEPT_BITS, partitions));
  }

  private int firstWithPrefix(long prefix) {
    return prefix == 1 << KEPT_BITS
        ? size
        : seek(0, prefix << (Long.SIZE - KEPT_BITS), Long.MIN_VALUE, 0);
  }

  public long epoch(int row) {
    return words[row * WIDTH + 2];
  }

  public int position(int row) {
    return (int) words[row * WIDTH + 3];
  }

  public int node(int row) {
    return (int) (words[row * WIDTH + 3] >>> Integer.SIZE);
  }

  /** Of some rows with one key and epoch, the end of those that have the first one's node. */
  int endOfNode(int start, int end) {
    int row = node(start) == node(end - 1) ? end : start;
    while (row < end && node(row) == node(start)) {
      row++;
    }
    return row;
  }

  /** It is an error to ask for the event of an index whose queries read only keys. */
  public Event event(int row) {
    return requireNonNull(events[row]);
  }

  /** Whether there is such a row, and it has this key. */
  public boolean has(int row, long high, long low) {
    return row < size && high(row) == high && low(row) == low;
  }

  /** Reads into the cache what {@link #find} will need for some keys. */
  public void prefetch(long[] highs, int count) {
    long sum = 0;
    for (int i = 0; i < count && size > 0; i++) {
      sum += high(Math.min(size - 1, directory[bucket(highs[i])]));
    }
    Prefetch.keep(sum);
  }

  /** The first row whose first word is not below this one, unsigned. */
  public int firstFrom(long high) {
    return seek(directory[bucket(high)], high, Long.MIN_VALUE, 0);
  }

  /** The first row after this one that has another key. */
  public int endOfKey(int row) {
    return seek(row + 1, high(row), low(row), Long.MAX_VALUE);
  }

  /** The first row with this key in this epoch or a later one, or -1. */
  public int find(long high, long low, long epoch) {
    int bucket = bucket(high);
    if (directory[bucket] == directory[bucket + 1]) {
      return -1;
    }
    int row = seek(directory[bucket], high, low, epoch);
    return has(row, high, low) ? row : -1;
  }

  /**
   * The first row from {@code start} on that does not sort before this key and epoch. Its strides
   * double, so a near row costs a step or two, and a hot key's rows are not visited one by one.
   */
  public int seek(int start, long high, long low, long epoch) {
    int least = start;
    int most = start;
    for (int stride = 1; most < size && isBefore(most, high, low, epoch); stride *= 2) {
      least = most + 1;
      most = Math.min(size, most + stride);
    }
    while (least < most) {
      int middle = (least + most) >>> 1;
      if (isBefore(middle, high, low, epoch)) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    return least;
  }

  private boolean isBefore(int row, long high, long low, long epoch) {
    if (high(row) != high) {
      return Long.compareUnsigned(high(row), high) < 0;
    }
    return low(row) != low ? low(row) < low : epoch(row) < epoch;
  }

  private static int compare(long[] ones, int one, long[] others, int other) {
    int order = Long.compareUnsigned(ones[one * WIDTH], others[other * WIDTH]);
    for (int word = 1; order == 0 && word < WIDTH; word++) {
      order = Long.compare(ones[one * WIDTH + word], others[other * WIDTH + word]);
    }
    return order;
  }

  private int bucket(long high) {
    return (int) (high >>> shift);
  }

  private void set(int row, long[] source, int at, @Nullable Event event) {
    for (int word = 0; word < WIDTH; word++) {
      words[row * WIDTH + word] = source[at * WIDTH + word];
    }
    if (event != null) {
      events[row] = event;
    }
  }

  private void sumDirectory() {
    for (int bucket = 1; bucket < directory.length; bucket++) {
      directory[bucket] += directory[bucket - 1];
    }
  }

  /** Collects rows in any order. It can be used again and again. */
  public static final class Builder {
    private long[] words = new long[16 * WIDTH];
    private @Nullable Event[] events = new Event[16];
    private int size;
    private long eventBytes;

    public void add(
        long high, long low, long epoch, int node, int position, @Nullable Event event) {
      if (size == events.length) {
        words = Arrays.copyOf(words, 2 * size * WIDTH);
        events = Arrays.copyOf(events, 2 * size);
      }
      words[size * WIDTH] = high;
      words[size * WIDTH + 1] = low;
      words[size * WIDTH + 2] = epoch;
      words[size * WIDTH + 3] = ((long) node << Integer.SIZE) | position;
      // An event that several indexes file has consecutive rows, and takes its room once.
      boolean isRepeat =
          size > 0
              && events[size - 1] != null
              && words[size * WIDTH - 1] == words[size * WIDTH + 3];
      events[size++] = event;
      eventBytes += event == null || isRepeat ? 0 : bytesOf(event);
    }

    public int size() {
      return size;
    }

    /** A run that spans the epochs of its rows, and knows of no gaps. */
    public Run build() {
      var epochs =
          IntStream.range(0, size).mapToLong(row -> words[row * WIDTH + 2]).summaryStatistics();
      return build(new Span(epochs.getMin(), epochs.getMax(), 0, List.of()));
    }

    /** Digests are uniform, so counting by their first bits leaves little to sort. */
    public Run build(Span span) {
      var run = new Run(span, size, eventBytes);
      for (int i = 0; i < size; i++) {
        run.directory[run.bucket(words[i * WIDTH]) + 1]++;
      }
      run.sumDirectory();
      int[] free = run.directory.clone();
      int[] order = new int[size];
      for (int i = 0; i < size; i++) {
        order[free[run.bucket(words[i * WIDTH])]++] = i;
      }
      IntComparator byWords = this::compare;
      for (int bucket = 0; bucket + 1 < free.length; bucket++) {
        if (free[bucket] - run.directory[bucket] > 1) {
          IntArrays.quickSort(order, run.directory[bucket], free[bucket], byWords);
        }
      }
      for (int row = 0; row < size; row++) {
        run.set(row, words, order[row], events[order[row]]);
      }
      Arrays.fill(events, 0, size, null);
      size = 0;
      eventBytes = 0;
      return run;
    }

    private int compare(int one, int other) {
      return Run.compare(words, one, words, other);
    }

    private static long bytesOf(Event event) {
      long bytes = 56 + (long) Long.BYTES * event.words().length;
      for (String text : event.texts()) {
        bytes += text == null ? 4 : 48 + 2L * text.length();
      }
      return bytes;
    }
  }
}

package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.protocol.Gap;
import org.jspecify.annotations.Nullable;

/**
 * The events of consecutive epochs, with a row for each index that files one. Rows are sorted by
 * the digest of their key, then by epoch and position. A run never changes.
 *
 * <pre>
 * row   | digest, high 64 | digest, low 64 | epoch 64 |     and a position, and perhaps the event
 * </pre>
 */
final class Run {
  private static final int WIDTH = 3;
  private static final int ROW_BYTES = WIDTH * Long.BYTES + 3 * Integer.BYTES;
  private static final int EMPTY_BYTES = 160;
  private static final int GAP_BYTES = 40;

  /**
   * The epochs that a run covers.
   *
   * @param reads how many reads of the journal they took. An empty stretch takes one
   */
  record Span(long from, long to, int reads, List<Gap> gaps) {
    Span followedBy(Span later) {
      if (later.from != to + 1) {
        throw new IllegalArgumentException(later + " does not follow " + this);
      }
      List<Gap> all = new ArrayList<>(gaps);
      all.addAll(later.gaps);
      return new Span(from, later.to, reads + later.reads, all);
    }
  }

  private final Span span;
  private final int size;
  private final long eventBytes;
  private final long[] words;
  private final int[] positions;
  private final @Nullable Event[] events;

  /** For each value of a digest's first bits, the first row that has that value or a higher one. */
  private final int[] directory;

  private final int shift;

  private Run(Span span, int size, long eventBytes) {
    this.span = span;
    this.size = size;
    this.eventBytes = eventBytes;
    words = new long[size * WIDTH];
    positions = new int[size];
    events = new Event[size];
    shift = Long.numberOfLeadingZeros(Math.max(2, size)) + 1;
    directory = new int[(1 << (Long.SIZE - shift)) + 1];
  }

  /** The rows of both, where {@code later} begins just after {@code earlier}. */
  static Run merge(Run earlier, Run later) {
    var merged =
        new Run(
            earlier.span.followedBy(later.span),
            earlier.size + later.size,
            earlier.eventBytes + later.eventBytes);
    int left = 0;
    int right = 0;
    for (int row = 0; row < merged.size; row++) {
      boolean fromLeft =
          right == later.size
              || (left < earlier.size
                  && earlier.isBefore(left, later.high(right), later.low(right), Long.MAX_VALUE));
      Run source = fromLeft ? earlier : later;
      int at = fromLeft ? left++ : right++;
      merged.set(row, source.high(at), source.low(at), source.epoch(at));
      merged.positions[row] = source.positions[at];
      merged.events[row] = source.events[at];
      merged.directory[merged.bucket(source.high(at)) + 1]++;
    }
    merged.sumDirectory();
    return merged;
  }

  Span span() {
    return span;
  }

  int size() {
    return size;
  }

  long bytes() {
    return EMPTY_BYTES + (long) ROW_BYTES * size + eventBytes + (long) GAP_BYTES * span.gaps.size();
  }

  long high(int row) {
    return words[row * WIDTH];
  }

  long low(int row) {
    return words[row * WIDTH + 1];
  }

  long epoch(int row) {
    return words[row * WIDTH + 2];
  }

  int position(int row) {
    return positions[row];
  }

  /** It is an error to ask for the event of an index whose queries read only keys. */
  Event event(int row) {
    return requireNonNull(events[row]);
  }

  /** Whether there is such a row, and it has this key. */
  boolean has(int row, long high, long low) {
    return row < size && high(row) == high && low(row) == low;
  }

  /** The first row with this key in this epoch or a later one, or -1. */
  int find(long high, long low, long epoch) {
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
  int seek(int start, long high, long low, long epoch) {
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

  private int bucket(long high) {
    return (int) (high >>> shift);
  }

  private void set(int row, long high, long low, long epoch) {
    words[row * WIDTH] = high;
    words[row * WIDTH + 1] = low;
    words[row * WIDTH + 2] = epoch;
  }

  private void sumDirectory() {
    for (int bucket = 1; bucket < directory.length; bucket++) {
      directory[bucket] += directory[bucket - 1];
    }
  }

  /** Collects the rows of one epoch, in order of position. It can be used again and again. */
  static final class Builder {
    private long[] highs = new long[16];
    private long[] lows = new long[16];
    private int[] positions = new int[16];
    private @Nullable Event[] events = new Event[16];
    private int size;
    private long eventBytes;

    void add(long high, long low, int position, @Nullable Event event) {
      if (size == highs.length) {
        highs = Arrays.copyOf(highs, 2 * size);
        lows = Arrays.copyOf(lows, 2 * size);
        positions = Arrays.copyOf(positions, 2 * size);
        events = Arrays.copyOf(events, 2 * size);
      }
      highs[size] = high;
      lows[size] = low;
      positions[size] = position;
      events[size++] = event;
      eventBytes += event == null ? 0 : bytesOf(event);
    }

    /** The rows are of the span's first epoch. Digests are uniform, so counting nearly sorts. */
    Run build(Span span) {
      var run = new Run(span, size, eventBytes);
      for (int i = 0; i < size; i++) {
        run.directory[run.bucket(highs[i]) + 1]++;
      }
      run.sumDirectory();
      int[] free = run.directory.clone();
      int[] order = new int[size];
      for (int i = 0; i < size; i++) {
        order[free[run.bucket(highs[i])]++] = i;
      }
      IntComparator byDigest = this::compare;
      for (int bucket = 0; bucket + 1 < free.length; bucket++) {
        if (free[bucket] - run.directory[bucket] > 1) {
          IntArrays.quickSort(order, run.directory[bucket], free[bucket], byDigest);
        }
      }
      for (int row = 0; row < size; row++) {
        run.set(row, highs[order[row]], lows[order[row]], span.from);
        run.positions[row] = positions[order[row]];
        run.events[row] = events[order[row]];
      }
      Arrays.fill(events, 0, size, null);
      size = 0;
      eventBytes = 0;
      return run;
    }

    private int compare(int one, int other) {
      if (highs[one] != highs[other]) {
        return Long.compareUnsigned(highs[one], highs[other]);
      }
      return lows[one] != lows[other] ? Long.compare(lows[one], lows[other]) : one - other;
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

package obligo.monitor.obligation;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;

/**
 * The matches of one obligation, in one array. A match of events says how many there were in an
 * epoch. A match of a state gives its value from that epoch on.
 *
 * <pre>
 * match  = epoch  source:32 amount:32  row...
 * source = node slot                       the slot takes as many bits as the template needs
 * </pre>
 */
public final class Matches {
  // The values of a state's key. See Gaps#unknownStates for what the default is.
  public static final int OFF = 0;
  public static final int ON = 1;
  public static final int DEFAULT = 2;

  private static final long[] EMPTY = {};
  private static final int HEAD = 2;
  private static final long AMOUNT = 0xFFFF_FFFFL;

  /** Matches from many nodes come nearly in order, so one to merge with is among the last few. */
  private static final int MERGE_DISTANCE = 8;

  private static final int MOST_KINDS = 1 << 16;
  private static final int BYTES_OF_THE_OBJECTS = 40;

  private final Template template;
  private final int stride;
  private final int slotBits;
  private long[] words = EMPTY;
  private int size;

  public Matches(Template template) {
    this.template = template;
    this.stride = HEAD + template.rowWidth();
    this.slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(template.selectors());
  }

  public int size() {
    return size;
  }

  /** What it takes of the heap. */
  public long bytes() {
    return BYTES_OF_THE_OBJECTS + (long) Long.BYTES * words.length;
  }

  long prefetch() {
    return words.length;
  }

  public long epoch(int i) {
    return words[i * stride];
  }

  /** It is 0 unless the selector asks {@linkplain Selector#byNode by node}. */
  public int node(int i) {
    return source(i) >>> slotBits;
  }

  /** The place of its selector in the template. */
  public int slot(int i) {
    return source(i) & ((1 << slotBits) - 1);
  }

  /** A number that two matches share if they have the same node and slot. */
  public int source(int i) {
    return (int) (words[i * stride + 1] >>> Integer.SIZE);
  }

  public int amount(int i) {
    return (int) words[i * stride + 1];
  }

  /** The array that holds all rows. Adding a match may replace it. */
  public long[] rows() {
    return words;
  }

  public int rowAt(int i) {
    return i * stride + HEAD;
  }

  /** Adds a match whose row, if its selector wants one, begins at {@code at}. */
  public void add(long epoch, int node, int slot, int amount, long[] rows, int at) {
    Selector selector = template.selector(slot);
    long who = (long) ((selector.byNode() ? node : 0) << slotBits | slot) << Integer.SIZE;
    if (selector.fields() == 0 && !selector.index().ofState() && merge(epoch, who, amount)) {
      return;
    }
    int start = size++ * stride;
    if (start + stride > words.length) {
      words = Arrays.copyOf(words, Math.max(stride, 2 * words.length));
    }
    words[start] = epoch;
    words[start + 1] = who | amount;
    if (selector.fields() != 0) {
      System.arraycopy(rows, at, words, start + HEAD, selector.index().rowWidth());
    }
  }

  /** Adds those of an obligation with the same template. */
  public void addAll(Matches other) {
    for (int i = 0; i < other.size; i++) {
      add(
          other.epoch(i),
          other.node(i),
          other.slot(i),
          other.amount(i),
          other.words,
          other.rowAt(i));
    }
  }

  /** Keeps the matches whose positions pass a test. The test sees each before anything moves. */
  public void retain(IntPredicate keep) {
    var kept = new BitSet(size);
    IntStream.range(0, size).filter(keep).forEach(kept::set);
    size = 0;
    kept.stream().forEach(i -> System.arraycopy(words, i * stride, words, size++ * stride, stride));
    if (size * stride < words.length / 4) {
      words = Arrays.copyOf(words, 2 * size * stride);
    }
  }

  /**
   * Drops the events that pass no test, and makes one match of those of an epoch that pass the
   * same.
   *
   * @param passedTests of the match at a position
   */
  public void condense(IntFunction<BitSet> passedTests) {
    record Kind(long epoch, long who, BitSet passed) {}
    Map<Kind, Integer> firstOfKind = new HashMap<>();
    retain(
        i -> {
          if (template.selector(slot(i)).index().ofState()) {
            return true;
          }
          var kind = new Kind(epoch(i), words[i * stride + 1] & ~AMOUNT, passedTests.apply(i));
          if (kind.passed.isEmpty()) {
            return false;
          }
          Integer first = firstOfKind.get(kind);
          if (first == null || (long) amount(first) + amount(i) > Integer.MAX_VALUE) {
            // Those of one epoch come close together, and the map is larger than what it lists.
            if (firstOfKind.size() >= MOST_KINDS) {
              firstOfKind.clear();
            }
            firstOfKind.put(kind, i);
            return true;
          }
          words[first * stride + 1] += amount(i);
          return false;
        });
  }

  private boolean merge(long epoch, long who, int amount) {
    for (int i = size - 1; i >= Math.max(0, size - MERGE_DISTANCE); i--) {
      int start = i * stride;
      if (words[start] == epoch
          && (words[start + 1] & ~AMOUNT) == who
          && (words[start + 1] & AMOUNT) + amount <= Integer.MAX_VALUE) {
        words[start + 1] += amount;
        return true;
      }
    }
    return false;
  }
}

package obligo.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongPredicate;
import obligo.logic.Facts;
import obligo.model.BadInput;
import obligo.planner.Need;
import obligo.planner.Values;
import org.jspecify.annotations.Nullable;

/**
 * The facts in an answer, as rows of primitive arrays. Each names an obligation by its row in the
 * batch, and a node and an epoch. Its value depends on the question:
 *
 * <ul>
 *   <li>for events, how many match there;
 *   <li>for {@link obligo.planner.Need#EVENTS}, the index of one match, which also has a report;
 *   <li>for a state, {@link #OFF}, {@link #ON} or {@link #UNKNOWN}, from that epoch on. It is off
 *       until a row says otherwise. The rows of one obligation and node come in order of epochs,
 *       and one may repeat the value before it.
 * </ul>
 *
 * <pre>
 * row | obligation, or a fed key's low 32; node 32 | epoch 64 | value 64 | witness, or high 64 |
 * </pre>
 */
public final class Matches {
  public static final int OFF = 0;
  public static final int ON = 1;
  public static final int UNKNOWN = 2;

  /**
   * The value of a row by which a settler gives up an obligation that costs too much. Coverage no
   * longer speaks for that obligation, so its readers must ask again in a {@linkplain
   * Obligations#isPatient patient} batch.
   */
  public static final long DECLINED = 1L << 40;

  /** The {@link #witness} of a row whose obligation had its whole key. */
  public static final long NO_WITNESS = 0;

  /** What a reader knows of a witness: that there was one. */
  static final long UNTOLD_WITNESS = 1;

  private static final int WIDTH = 4;
  private static final long[] NO_WORDS = {};

  private long[] words = NO_WORDS;
  private @Nullable Values @Nullable [] reports;
  private int size;
  private boolean hasKeys;
  private boolean isUnordered;

  /** The witness of an event or a state with this key. */
  public static long witnessOf(long keyHigh, long keyLow) {
    long witness = keyHigh + HashCommon.murmurHash3(~Integer.toUnsignedLong((int) keyLow) << 1);
    return witness == NO_WITNESS ? UNTOLD_WITNESS : witness;
  }

  public void add(int obligation, int node, long epoch, long value) {
    add(obligation, node, epoch, value, Values.NONE);
  }

  public void add(int obligation, int node, long epoch, long value, Values report) {
    int at = size * WIDTH;
    if (at == words.length) {
      reserve(Math.max(4, 2 * size));
    }
    words[at] = (long) obligation << Integer.SIZE | Integer.toUnsignedLong(node);
    words[at + 1] = epoch;
    words[at + 2] = value;
    if (!report.isEmpty()) {
      replaceReport(size, report);
    }
    size++;
  }

  /** Adds a row of a {@link Feed}. Either all rows of an answer have keys, or none has. */
  public void addFed(long keyHigh, int keyLow, int node, long epoch, long value, Values report) {
    hasKeys = true;
    add(keyLow, node, epoch, value, report);
    words[size * WIDTH - 1] = keyHigh;
  }

  /** Adds the rows of another answer to the same batch. */
  public void addAll(Matches others) {
    for (int row = 0; row < others.size; row++) {
      add(
          others.obligation(row),
          others.node(row),
          others.epoch(row),
          others.value(row),
          others.report(row));
      setWitness(size - 1, others.witness(row));
    }
  }

  /** Makes room for so many rows in all. */
  public void reserve(int rows) {
    if (rows * WIDTH > words.length) {
      words = Arrays.copyOf(words, rows * WIDTH);
    }
  }

  /** Adds another node's events to a row's count. The row then names no node. */
  public void addToCount(int row, long count) {
    setNode(row, Facts.ANY_NODE);
    words[row * WIDTH + 2] += count;
  }

  /**
   * Names each node by where its row's place lists it, or not at all if it is the only one, or if a
   * match stands for all of its epoch.
   */
  public void shortenNodes(Obligations asked) {
    for (int row = 0; row < size && asked.isMixed(); row++) {
      int[] place = asked.nodesOf(obligation(row));
      Need need = asked.need(obligation(row));
      if (place.length == 1 || need == Need.EPOCHS || need == Need.COUNTS) {
        setNode(row, Facts.ANY_NODE);
      } else if (node(row) != Facts.ANY_NODE) {
        setNode(row, placeOf(node(row), place));
      }
    }
  }

  private static int placeOf(int node, int[] place) {
    // A group's nodes are mostly neighbours.
    int guess = node - place[0];
    return guess >= 0 && guess < place.length && place[guess] == node
        ? guess
        : Objects.checkIndex(Arrays.binarySearch(place, node), place.length);
  }

  /** Undoes {@link #shortenNodes}. Throws {@link BadInput} if a place has no such member. */
  public void restoreNodes(Obligations asked) {
    for (int row = 0; row < size && asked.isMixed(); row++) {
      int[] place = asked.nodesOf(obligation(row));
      if (place.length == 1) {
        setNode(row, place[0]);
      } else if (node(row) >= place.length) {
        throw new BadInput("An answer has a match outside its place");
      } else if (node(row) != Facts.ANY_NODE) {
        setNode(row, place[node(row)]);
      }
    }
  }

  public void setObligation(int row, int obligation) {
    words[row * WIDTH] = (long) obligation << Integer.SIZE | Integer.toUnsignedLong(node(row));
  }

  private void setNode(int row, int node) {
    words[row * WIDTH] = (words[row * WIDTH] & -1L << Integer.SIZE) | Integer.toUnsignedLong(node);
  }

  public void setWitness(int row, long witness) {
    words[row * WIDTH + 3] = witness;
  }

  /**
   * Stands for the whole key that a settler found for a {@linkplain Obligations#prefixBits prefix}.
   * The session believes such a row only once it has seen that this is the key that was asked.
   */
  public long witness(int row) {
    return hasKeys ? NO_WITNESS : words[row * WIDTH + 3];
  }

  /** The same rows in the order of their obligations, which takes fewer bits to send. */
  public Matches byObligation() {
    int inOrder = 1;
    while (inOrder < size && obligation(inOrder - 1) <= obligation(inOrder)) {
      inOrder++;
    }
    if (inOrder >= size) {
      return this;
    }
    long[] order = new long[size];
    Arrays.setAll(order, row -> (long) obligation(row) << Integer.SIZE | row);
    Arrays.sort(order);
    var sorted = new Matches();
    sorted.reserve(size);
    for (long each : order) {
      int row = (int) each;
      sorted.add(obligation(row), node(row), epoch(row), value(row), report(row));
      sorted.setWitness(sorted.size - 1, witness(row));
    }
    return sorted;
  }

  /** Lets a session send these rows of a {@link Feed} in whichever order is cheapest. */
  public void setUnordered() {
    isUnordered = true;
  }

  boolean isUnordered() {
    return isUnordered && hasKeys && reports == null;
  }

  /** The same rows of a {@link Feed}, in another order. */
  Matches inOrder(RowOrder order) {

    var sorted = new Matches();
    sorted.words = new long[size * WIDTH];
    sorted.size = size;
    sorted.hasKeys = hasKeys;
    for (int position = 0; position < size; position++) {
      System.arraycopy(words, order.rowAt(position) * WIDTH, sorted.words, position * WIDTH, WIDTH);
    }
    return sorted;
  }

  /** Those rows of a {@link Feed} whose keys pass a test, and its resets. */
  public Matches onlyKeys(LongPredicate testOfKeyHigh) {
    var some = new Matches();
    some.isUnordered = isUnordered;
    for (int row = 0; row < size; row++) {
      boolean mayBeAReset = keyHigh(row) == 0 && value(row) >= Feed.RESET;
      if (mayBeAReset || testOfKeyHigh.test(keyHigh(row))) {
        some.addFed(keyHigh(row), keyLow(row), node(row), epoch(row), value(row), report(row));
      }
    }
    return some;
  }

  /** Empties it, to be filled again. */
  public void clear() {
    Arrays.fill(words, 0, size * WIDTH, 0);
    size = 0;
    hasKeys = false;
    isUnordered = false;
    reports = null;
  }

  public boolean hasKeys() {
    return hasKeys;
  }

  public long keyHigh(int row) {
    return words[row * WIDTH + 3];
  }

  public int keyLow(int row) {
    return (int) (words[row * WIDTH] >>> Integer.SIZE);
  }

  public int size() {
    return size;
  }

  public int obligation(int row) {
    return hasKeys ? 0 : (int) (words[row * WIDTH] >>> Integer.SIZE);
  }

  /** {@link obligo.logic.Facts#ANY_NODE} for a count that a hub has added up. */
  public int node(int row) {
    return (int) words[row * WIDTH];
  }

  public long epoch(int row) {
    return words[row * WIDTH + 1];
  }

  public long value(int row) {
    return words[row * WIDTH + 2];
  }

  public boolean isDeclined(int row) {
    return value(row) == DECLINED;
  }

  public Values report(int row) {
    Values report = reports == null || row >= reports.length ? null : reports[row];
    return report == null ? Values.NONE : report;
  }

  public void replaceEpoch(int row, long epoch) {
    words[row * WIDTH + 1] = epoch;
  }

  public void replaceValue(int row, long value) {
    words[row * WIDTH + 2] = value;
  }

  public void replaceReport(int row, Values report) {
    if (reports == null || row >= reports.length) {
      int rows = words.length / WIDTH;
      reports = reports == null ? new Values[rows] : Arrays.copyOf(reports, rows);
    }
    reports[row] = report;
  }
}

package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.logic.Facts;
import obligo.planner.Values;

/**
 * The facts in an answer, as rows of primitive arrays. Each names an obligation by its row in the
 * batch, and a node and an epoch. Its value depends on the question:
 *
 * <ul>
 *   <li>for events, how many match there;
 *   <li>for {@link obligo.planner.Need#EVENTS}, the index of one match, which also has a report;
 *   <li>for a state, {@link #OFF}, {@link #ON} or {@link #UNKNOWN}, from that epoch on. It is off
 *       until a row says otherwise. The rows of one obligation and node come in order of epochs,
 *       and one may repeat the value before it;
 *   <li>for a part of a rule, the ordinal of its verdict.
 * </ul>
 */
public final class Matches {
  public static final int OFF = 0;
  public static final int ON = 1;
  public static final int UNKNOWN = 2;

  private static final int WIDTH = 3;

  private final LongArrayList words = new LongArrayList();
  private final LongArrayList keys = new LongArrayList();
  private final List<Values> reports = new ArrayList<>();

  public void add(int obligation, int node, long epoch, long value) {
    add(obligation, node, epoch, value, Values.NONE);
  }

  public void add(int obligation, int node, long epoch, long value, Values report) {
    words.add((long) obligation << Integer.SIZE | Integer.toUnsignedLong(node));
    words.add(epoch);
    words.add(value);
    reports.add(report);
  }

  /** Adds a row of a {@link Feed}. Either all rows of an answer have keys, or none has. */
  public void addFed(long keyHigh, int keyLow, int node, long epoch, long value, Values report) {
    keys.add(keyHigh);
    keys.add(keyLow);
    add(0, node, epoch, value, report);
  }

  /** Adds another node's events to a row's count. The row then names no node. */
  public void addToCount(int row, long count) {
    words.set(row * WIDTH, words.getLong(row * WIDTH) | Integer.toUnsignedLong(Facts.ANY_NODE));
    words.set(row * WIDTH + 2, value(row) + count);
  }

  public boolean hasKeys() {
    return !keys.isEmpty();
  }

  public long keyHigh(int row) {
    return keys.getLong(2 * row);
  }

  public int keyLow(int row) {
    return (int) keys.getLong(2 * row + 1);
  }

  public int size() {
    return reports.size();
  }

  public int obligation(int row) {
    return (int) (words.getLong(row * WIDTH) >>> Integer.SIZE);
  }

  /** {@link obligo.logic.Facts#ANY_NODE} for a count that a hub has added up. */
  public int node(int row) {
    return (int) words.getLong(row * WIDTH);
  }

  public long epoch(int row) {
    return words.getLong(row * WIDTH + 1);
  }

  public long value(int row) {
    return words.getLong(row * WIDTH + 2);
  }

  public Values report(int row) {
    return reports.get(row);
  }

  public void replaceReport(int row, Values report) {
    reports.set(row, report);
  }
}

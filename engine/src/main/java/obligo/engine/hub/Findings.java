package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * The matches that wait for a batch's next answer, in the order in which they were found.
 *
 * <p>Matches of several nodes are joined only for a need of {@code COUNTS} or less. An asker that
 * tells nodes apart, or has a cursor for each, must ask for {@code NODES} or more.
 *
 * <pre>
 * match | row 32 | node 32 | epoch 64 | value 64 |
 * </pre>
 */
final class Findings {
  private static final int WIDTH = 3;
  private static final int SMALLEST = 16;
  private static final int REPORT_BYTES = 64;

  /** A round brings two epochs, so a match that another can join is among the last few. */
  private static final int NEIGHBOURS = 3;

  private long[] words = new long[SMALLEST * WIDTH];
  private @Nullable Values @Nullable [] reports;
  private int size;

  /** By estimate. */
  long bytes() {
    return (long) Long.BYTES * words.length + (reports == null ? 0 : (long) REPORT_BYTES * size);
  }

  void add(int row, int node, long epoch, long value) {
    if (size * WIDTH == words.length) {
      words = Arrays.copyOf(words, 4 * words.length);
    }
    words[size * WIDTH] = (long) row << Integer.SIZE | Integer.toUnsignedLong(node);
    words[size * WIDTH + 1] = epoch;
    words[size++ * WIDTH + 2] = value;
  }

  void reportOnLast(Values report) {
    if (reports == null || reports.length < size) {
      reports = Arrays.copyOf(reports == null ? new Values[0] : reports, words.length / WIDTH);
    }
    reports[size - 1] = report;
  }

  /** In the order of their rows and nodes, which takes fewer bits to send. */
  Matches toMatches(Obligations rows) {
    long[] order = new long[size];
    for (int at = 0; at < size; at++) {
      order[at] = (words[at * WIDTH] & -1L << Integer.SIZE) | at;
    }
    LongArrays.unstableSort(order);
    for (int first = 0, end; first < size; first = end) {
      int row = (int) (order[first] >>> Integer.SIZE);
      end = first + 1;
      while (end < size && order[end] >>> Integer.SIZE == row) {
        end++;
      }
      if (end > first + 1 && rows.need(row) == Need.NODES) {
        sortByNode(order, first, end);
      }
    }
    var matches = new Matches();
    matches.reserve(size);
    for (long each : order) {
      int at = (int) each;
      int row = (int) (each >>> Integer.SIZE);
      long epoch = words[at * WIDTH + 1];
      long value = words[at * WIDTH + 2];
      if (!joinsAnother(matches, rows, row, epoch, value)) {
        Values report = reports == null || at >= reports.length ? null : reports[at];
        matches.add(
            row, (int) words[at * WIDTH], epoch, value, report == null ? Values.NONE : report);
      }
    }
    return matches;
  }

  /** One node's matches keep their order. */
  private void sortByNode(long[] order, int first, int end) {
    long row = order[first] & -1L << Integer.SIZE;
    for (int i = first; i < end; i++) {
      int at = (int) order[i];
      order[i] = words[at * WIDTH] << Integer.SIZE | at;
    }
    LongArrays.unstableSort(order, first, end);
    for (int i = first; i < end; i++) {
      order[i] = row | (int) order[i];
    }
  }

  /** Where nodes do not matter, one match stands for all of its row and epoch. */
  private static boolean joinsAnother(
      Matches matches, Obligations rows, int row, long epoch, long value) {
    int least = Math.max(0, matches.size() - NEIGHBOURS);
    for (int at = matches.size() - 1; at >= least && matches.obligation(at) == row; at--) {
      if (matches.epoch(at) == epoch && value != Matches.DECLINED) {
        Need need = rows.need(row);
        if (need == Need.COUNTS) {
          matches.addToCount(at, value);
        }
        return need.compareTo(Need.COUNTS) <= 0;
      }
    }
    return false;
  }
}

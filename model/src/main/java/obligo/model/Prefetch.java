package obligo.model;

import java.util.List;

/**
 * Brings objects into the processor's cache ahead of the work on them. Java has no instruction for
 * that, but a short loop that reads a field of each does as well: the processor then waits for a
 * dozen of them at once, where the long loop that follows would wait for each in turn.
 */
public final class Prefetch {
  /** So many objects and their neighbours stay in the nearest caches until they are used. */
  public static final int BUNCH = 128;

  private static final int LINE_BYTES = 64;

  /** So many lines, read in order, take about as long as one that is waited for alone. */
  private static final int LINES_A_MISS = 16;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
  private static int unlikely;

  private Prefetch() {}

  /** Takes the sum of what such a loop has read. Its value means nothing. */
  public static void keep(long sum) {
    if (sum == 0x5bd1_e995_5bd1_e995L) {
      unlikely++;
    }
  }

  /** A whole table, if that costs less than so many looks into it would wait. */
  public static void table(long[] table, int looks) {
    int step = LINE_BYTES / Long.BYTES;
    if (table.length / step / LINES_A_MISS < looks) {
      keep(lines(table));
    }
  }

  /** The same. */
  public static void table(int[] table, int looks) {
    int step = LINE_BYTES / Integer.BYTES;
    long sum = 0;
    for (int i = table.length / step / LINES_A_MISS < looks ? 0 : table.length;
        i < table.length;
        i += step) {
      sum += table[i];
    }
    keep(sum);
  }

  /** Reads a word of each line of a table, and returns their sum to {@link #keep}. */
  public static long lines(long[] table) {
    long sum = 0;
    for (int at = table.length - 1; at >= 0; at -= LINE_BYTES / Long.BYTES) {
      sum += table[at];
    }
    return sum;
  }

  /** The events of one bunch, from this place on. */
  public static void events(List<Event> events, int from) {
    long sum = 0;
    for (int i = from; i < Math.min(from + BUNCH, events.size()); i++) {
      long[] words = events.get(i).words();
      sum += words.length == 0 ? 0 : words[words.length - 1];
    }
    keep(sum);
  }
}

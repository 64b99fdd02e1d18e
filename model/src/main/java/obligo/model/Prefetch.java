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

  @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
  private static int unlikely;

  private Prefetch() {}

  /** Takes the sum of what such a loop has read. Its value means nothing. */
  public static void keep(long sum) {
    if (sum == 0x5bd1_e995_5bd1_e995L) {
      unlikely++;
    }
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

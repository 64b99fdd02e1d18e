package obligo.formats;

import obligo.model.Event;

/**
 * Upper estimates of the heap that decoded input takes, in bytes. One byte of a request can become
 * sixty, so the readers of requests report these as they go to a {@code LongConsumer}, which may
 * throw to stop them.
 */
public final class DecodedSize {
  /** A batch without its events. */
  static final long BATCH = 160;

  /** An event with empty arrays, and its place in a list that may be growing. */
  static final long EVENT = 64;

  /** A value in a {@link Json} document and its place in a list or a map, without its strings. */
  static final long JSON_VALUE = 160;

  private static final long EMPTY_STRING = 48;

  private DecodedSize() {}

  /** What an event takes beyond {@link #EVENT}. */
  public static long ofFields(Event event) {
    long bytes = (long) Long.BYTES * event.words().length;
    for (String text : event.texts()) {
      bytes += of(text);
    }
    return bytes;
  }

  public static long of(String text) {
    return EMPTY_STRING + (long) Character.BYTES * text.length();
  }
}

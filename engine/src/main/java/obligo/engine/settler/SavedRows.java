package obligo.engine.settler;

import java.util.function.LongConsumer;
import java.util.function.Supplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of a {@link Segment} on the disk, where they are searched as they were in the heap.
 * Ints are packed two to a word, and each part begins with a new one.
 *
 * <pre>
 * file  = event... row... buckets newest-of-each-index epochs starts
 * row   = its cells, the earlier group of its index, the place of its event
 * event = type | count of words, count of texts | word... | (length in bytes, or -1 | bytes)...
 * </pre>
 */
final class SavedRows {
  private static final int ROW_WORDS = Segment.WIDTH / 2 + 1;
  private static final int EARLIER_OF_INDEX = Segment.WIDTH;
  private static final int EVENT = Segment.WIDTH + 1;
  private static final int NO_EVENT = -1;

  /** What a segment has in the heap, of which so many rows are used. */
  @SuppressWarnings("ArrayRecordComponent") // They are only passed on, and must not be copied.
  record Arrays(
      int rows,
      int[] cells,
      @Nullable Event[] events,
      int[] earlierOfIndex,
      int[] buckets,
      int[] newestOfIndex,
      long[] epochs,
      int[] starts) {}

  private final Scratch.Words words;
  private final int epochCount;
  private final long rowsAt;
  private final long bucketsAt;
  private final long indexesAt;
  private final long epochsAt;
  private final long startsAt;

  private SavedRows(Scratch.Words words, long eventWords, Arrays arrays) {
    this.words = words;
    epochCount = arrays.epochs.length;
    rowsAt = eventWords;
    bucketsAt = rowsAt + (long) ROW_WORDS * arrays.rows;
    indexesAt = bucketsAt + Math.ceilDiv(arrays.buckets.length, 2);
    epochsAt = indexesAt + Math.ceilDiv(arrays.newestOfIndex.length, 2);
    startsAt = epochsAt + epochCount;
  }

  /**
   * Begins to save arrays that will change no more. Ask the result once: it waits for the end, and
   * gives null if the scratch had no room.
   */
  static Supplier<@Nullable SavedRows> beginSaving(Arrays arrays, Scratch scratch) {
    long[] eventWords = {0};
    Scratch.Saving saving = scratch.beginSaving(out -> eventWords[0] = write(arrays, out));
    return () -> {
      Scratch.Words words = saving.finish();
      return words == null ? null : new SavedRows(words, eventWords[0], arrays);
    };
  }

  /** Returns how many words the events took. */
  @SuppressWarnings("ReferenceEquality") // The rows of one event are neighbours.
  private static long write(Arrays arrays, LongConsumer out) {
    int[] places = new int[arrays.rows];
    long eventWords = 0;
    Event last = null;
    int place = NO_EVENT;
    for (int row = 0; row < arrays.rows; row++) {
      Event event = arrays.events[row];
      if (event != null && event != last) {
        last = event;
        place = Math.toIntExact(eventWords);
        eventWords += write(event, out);
      }
      places[row] = event == null ? NO_EVENT : place;
    }
    for (int row = 0; row < arrays.rows; row++) {
      write(arrays.cells, row * Segment.WIDTH, (row + 1) * Segment.WIDTH, out);
      out.accept(pair(arrays.earlierOfIndex[row], places[row]));
    }
    write(arrays.buckets, 0, arrays.buckets.length, out);
    write(arrays.newestOfIndex, 0, arrays.newestOfIndex.length, out);
    for (long epoch : arrays.epochs) {
      out.accept(epoch);
    }
    write(arrays.starts, 0, arrays.starts.length, out);
    return eventWords;
  }

  private static void write(int[] ints, int from, int end, LongConsumer out) {
    for (int at = from; at < end; at += 2) {
      out.accept(pair(ints[at], at + 1 < end ? ints[at + 1] : 0));
    }
  }

  private static long write(Event event, LongConsumer out) {
    out.accept(event.type());
    out.accept(pair(event.words().length, event.texts().length));
    for (long word : event.words()) {
      out.accept(word);
    }
    long count = 2L + event.words().length + event.texts().length;
    for (String text : event.texts()) {
      byte[] bytes = text == null ? new byte[0] : bytesOf(text);
      out.accept(text == null ? -1 : bytes.length);
      for (int from = 0; from < bytes.length; from += Long.BYTES, count++) {
        long word = 0;
        for (int at = Math.min(bytes.length, from + Long.BYTES) - 1; at >= from; at--) {
          word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
        }
        out.accept(word);
      }
    }
    return count;
  }

  /** Not UTF-8, which would turn half a surrogate pair into another text. */
  private static byte[] bytesOf(String text) {
    var out = new ByteWriter();
    out.writeText(text);
    return out.toByteArray();
  }

  private static long pair(int first, int second) {
    return (long) second << Integer.SIZE | Integer.toUnsignedLong(first);
  }

  private int intAt(long start, int index) {
    return (int) (words.get(start + (index >> 1)) >>> ((index & 1) * Integer.SIZE));
  }

  int cell(int row, int column) {
    return intAt(rowsAt + (long) ROW_WORDS * row, column);
  }

  long prefetchBucket(int number) {
    return words.prefetch(bucketsAt + (number >> 1));
  }

  long prefetchRow(int row) {
    long first = rowsAt + (long) ROW_WORDS * row;
    return words.prefetch(first) + words.prefetch(first + ROW_WORDS - 1);
  }

  int earlierOfIndex(int row) {
    return cell(row, EARLIER_OF_INDEX);
  }

  int bucket(int number) {
    return intAt(bucketsAt, number);
  }

  int newestOfIndex(int chain) {
    return intAt(indexesAt, chain);
  }

  long epoch(int place) {
    return words.get(epochsAt + place);
  }

  int start(int place) {
    return intAt(startsAt, place);
  }

  @Nullable Event event(int row) {
    long at = cell(row, EVENT);
    if (at == NO_EVENT) {
      return null;
    }
    int type = (int) words.get(at++);
    long[] fields = new long[intAt(at, 0)];
    int textCount = intAt(at++, 1);
    for (int slot = 0; slot < fields.length; slot++) {
      fields[slot] = words.get(at++);
    }
    String[] texts = textCount == 0 ? Event.NO_TEXTS : new String[textCount];
    for (int slot = 0; slot < textCount; slot++) {
      int length = (int) words.get(at++);
      if (length >= 0) {
        texts[slot] = textAt(at, length);
        at += Math.ceilDiv(length, Long.BYTES);
      }
    }
    return new Event(type, fields, texts);
  }

  private String textAt(long start, int length) {
    byte[] bytes = new byte[length];
    long word = 0;
    for (int at = 0; at < length; at++, word >>>= Byte.SIZE) {
      word = at % Long.BYTES == 0 ? words.get(start + at / Long.BYTES) : word;
      bytes[at] = (byte) word;
    }
    return new ByteReader(bytes).readText();
  }

  void release() {
    words.release();
  }
}

package obligo.engine.settler;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The Bloom filters of up to 64 segments on the disk, side by side: each segment has one bit of
 * every word. So two reads tell which of them all could have a key, and a window of hours does not
 * cost a search of each.
 *
 * <p>It may name a segment in vain, but never leaves one out. Gaps and states are not read through
 * it.
 */
final class SegmentFilter {
  /** Only so many first bits of a key count, since a stored obligation may have no more. */
  static final int KEY_BITS = 40;

  /** With two bits for each key, one search in seventy is then in vain. */
  private static final int WORDS_A_ROW = 16;

  private final Scratch.Words words;
  private final long size;
  private int segments;
  private int users;

  private SegmentFilter(Scratch.Words words, long size) {
    this.words = words;
    this.size = size;
  }

  /** For segments of about so many rows. Null if the scratch has no room. */
  static @Nullable SegmentFilter create(int rows, Scratch scratch) {
    long size = (long) WORDS_A_ROW * Math.min(rows, KeyIndex.MOST_ROWS);
    Scratch.Words words =
        scratch.save(
            out -> {
              for (long left = size; left > 0; left--) {
                out.accept(0);
              }
            });
    return words == null ? null : new SegmentFilter(words, size);
  }

  /** Whether it has a bit left for a segment of so many rows, and would still be of use. */
  boolean takes(int rows) {
    return users > 0
        && segments < Long.SIZE
        && (long) WORDS_A_ROW * Math.min(rows, KeyIndex.MOST_ROWS) <= 2 * size;
  }

  /** How many segments it has had. */
  int segments() {
    return segments;
  }

  /** Adds a segment that will grow no more, and returns the number of its bit. */
  int add(Segment segment) {
    long bit = 1L << segments;
    for (int row = 0; row < segment.size(); row++) {
      if (segment.count(row) > 0) {
        long key = segment.high(row) >>> -KEY_BITS;
        mark(firstPlaceOf(key), bit);
        mark(secondPlaceOf(key), bit);
      }
    }
    users++;
    return segments++;
  }

  private void mark(long place, long bit) {
    words.set(place, words.get(place) | bit);
  }

  /** The bits of the segments so far that could have a key which begins as this word does. */
  long segmentsWith(long high) {
    long key = high >>> -KEY_BITS;
    return words.get(firstPlaceOf(key)) & words.get(secondPlaceOf(key));
  }

  private long firstPlaceOf(long key) {
    return Math.unsignedMultiplyHigh(key << -KEY_BITS, size);
  }

  private long secondPlaceOf(long key) {
    return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), size);
  }

  /** Notes that one of its segments has gone. It goes with the last. */
  void release() {
    if (--users == 0) {
      words.release();
    }
  }
}

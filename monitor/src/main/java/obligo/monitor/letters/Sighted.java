package obligo.monitor.letters;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Which of a stream's recent obligations have had a sighting. Most have only one, so the next is
 * named more briefly by its <i>rank</i>, which counts the later ones that have had none, than by
 * its age, which counts them all. Both ends of the stream keep the same.
 */
final class Sighted {
  private static final int LETTERS_KEPT = 32;
  private static final int MOST_KEPT = 1 << 18;

  /** A bit for each serial number from {@code first} on. Earlier ones count as not sighted. */
  private long[] words = {};

  private long first;
  private long serials;
  private long keptFrom;
  private int letters;

  /** Begins a letter, whose ages count back from this many obligations. */
  void begin(long newSerials) {
    serials = newSerials;
    long from = Math.max(first, serials - 2 * MOST_KEPT);
    if (++letters == LETTERS_KEPT) {
      letters = 0;
      from = Math.max(from, Math.max(keptFrom, serials - MOST_KEPT));
      keptFrom = serials;
    }
    int dropped = (int) Math.min(words.length, (from - first) / Long.SIZE);
    first = from - from % Long.SIZE;
    if (dropped > 0 || words.length < length()) {
      words = Arrays.copyOfRange(words, dropped, dropped + length() + length() / 4);
    }
  }

  /** Null unless all these ascending ages differ, and none has been sighted. */
  long @Nullable [] ranksOf(long[] ages) {
    long[] ranks = new long[ages.length];
    int word = length();
    long sightedLater = 0;
    for (int i = 0; i < ages.length; i++) {
      long place = serials - 1 - ages[i] - first;
      while (word > 0 && (word - 1L) * Long.SIZE > place) {
        sightedLater += Long.bitCount(words[--word]);
      }
      long fromHere = place < 0 ? 0 : words[word - 1] >>> place;
      if ((fromHere & 1) == 1 || (i > 0 && ages[i] == ages[i - 1])) {
        return null;
      }
      ranks[i] = ages[i] - sightedLater - Long.bitCount(fromHere);
    }
    return ranks;
  }

  long[] agesOf(long[] ranks) {
    long[] ages = new long[ranks.length];
    int word = length();
    // The last word has room for obligations that are yet to be asked.
    long unsightedLater = serials - first - (long) word * Long.SIZE;
    for (int i = 0; i < ranks.length; i++) {
      while (word > 0 && unsightedLater + Long.bitCount(~words[word - 1]) <= ranks[i]) {
        unsightedLater += Long.bitCount(~words[--word]);
      }
      long skipped = ranks[i] - unsightedLater;
      long place = word == 0 ? -1 - skipped : placeInWord(word - 1, (int) skipped);
      ages[i] = serials - 1 - first - place;
    }
    return ages;
  }

  void add(long[] ages) {
    for (long age : ages) {
      long place = serials - 1 - age - first;
      if (place >= 0) {
        words[(int) (place / Long.SIZE)] |= 1L << place;
      }
    }
  }

  private long placeInWord(int word, int unsightedAbove) {
    long unsighted = ~words[word];
    long chosen = Long.expand(1L << (Long.bitCount(unsighted) - 1 - unsightedAbove), unsighted);
    return (long) word * Long.SIZE + Long.numberOfTrailingZeros(chosen);
  }

  private int length() {
    return (int) Math.ceilDiv(serials - first, Long.SIZE);
  }
}

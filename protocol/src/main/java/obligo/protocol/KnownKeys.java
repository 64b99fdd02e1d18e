package obligo.protocol;

import java.util.function.LongSupplier;
import obligo.model.Prefetch;

/**
 * The keys that a hub has lately had spelt to it, by anybody, under their <b>fingerprints</b>. What
 * it finds is only a guess. It is a cache whose sets fill one line each, the newest key first. The
 * network threads of a lane share one, so hold its lock while using it.
 */
final class KnownKeys {
  /** A message waits this long for a key that another monitor has been asked to spell. */
  static final int WAIT_MS = 70;

  static final int NOT_FOUND = -1;

  private static final int WAYS = 4;
  private static final int SET_WORDS = 2 * WAYS;

  /** With 32 bits of fingerprint, one new key in 16,384 is then taken for an old one. */
  private static final int MOST_SETS = 1 << 16;

  /** A key's second word is this and its low; or, while it is awaited, the complement of a time. */
  private static final long PRESENT = 1L << Integer.SIZE;

  private final boolean guesses;
  private final int mask;
  private final int mostSets;
  private final LongSupplier mostBytes;

  private long[] words = new long[SET_WORDS];
  private int added;

  /** It compares only so many bits of a fingerprint, from 2 to 32, if it guesses at all. */
  KnownKeys(int bits, boolean guesses, LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
    this.guesses = guesses;
    mask = -1 >>> (Integer.SIZE - bits);
    mostSets = (int) Math.min(MOST_SETS, (1L << bits) / WAYS);
  }

  static int fingerprintOf(long keyHigh) {
    return (int) keyHigh;
  }

  /** Reads the sets of some keys with no branch, so that their misses in the cache overlap. */
  void prefetch(long[] keys) {
    long sum = 0;
    for (int at = 0; at < keys.length; at += 2) {
      int set = setOf(fingerprintOf(keys[at]));
      sum += words[set] + words[set + SET_WORDS - 1];
    }
    Prefetch.keep(sum);
  }

  /** The place of the one key that fits, or {@link #NOT_FOUND} if none or several do. */
  int find(int fingerprint) {
    int found = NOT_FOUND;
    for (int at = setOf(fingerprint), end = at + SET_WORDS; at < end; at += 2) {
      if (((fingerprintOf(words[at]) ^ fingerprint) & mask) == 0 && words[at + 1] > 0) {
        if (found != NOT_FOUND) {
          return NOT_FOUND;
        }
        found = at;
      }
    }
    return found;
  }

  long high(int place) {
    return words[place];
  }

  int low(int place) {
    return (int) words[place + 1];
  }

  /** Whether somebody has lately been asked for this key. If not, the caller is to ask. */
  boolean isAwaitedElseAwait(int fingerprint, long nowMs) {
    if (!guesses || isAwaited(fingerprint, nowMs)) {
      return guesses;
    }
    put(Integer.toUnsignedLong(fingerprint), ~Integer.toUnsignedLong((int) nowMs));
    return false;
  }

  boolean isAwaited(int fingerprint, long nowMs) {
    for (int at = setOf(fingerprint), end = at + SET_WORDS; at < end; at += 2) {
      if (awaits(at, fingerprint)) {
        return Integer.compareUnsigned((int) nowMs - (int) ~words[at + 1], WAIT_MS) < 0;
      }
    }
    return false;
  }

  private boolean awaits(int at, int fingerprint) {
    return words[at + 1] < 0 && fingerprintOf(words[at]) == fingerprint;
  }

  void add(long high, int low) {
    if (!guesses) {
      return;
    }
    put(high, PRESENT | Integer.toUnsignedLong(low));
  }

  private void put(long high, long second) {
    if (++added > words.length / SET_WORDS
        && words.length / SET_WORDS < mostSets
        && hasRoomToGrow()) {
      long[] old = words;
      words = new long[2 * old.length];
      for (int at = old.length - 2; at >= 0; at -= 2) {
        if (old[at + 1] != 0) {
          place(old[at], old[at + 1]);
        }
      }
    }
    place(high, second);
  }

  private boolean hasRoomToGrow() {
    boolean hasRoom = 2L * words.length * Long.BYTES <= mostBytes.getAsLong();
    added = hasRoom ? added : 0;
    return hasRoom;
  }

  private void place(long high, long second) {
    int set = setOf(fingerprintOf(high));
    int at = set;
    while (at < set + SET_WORDS - 2
        && (words[at] != high || words[at + 1] != second)
        && !awaits(at, fingerprintOf(high))) {
      at += 2;
    }
    for (; at > set; at -= 2) {
      words[at] = words[at - 2];
      words[at + 1] = words[at - 1];
    }
    words[set] = high;
    words[set + 1] = second;
  }

  private int setOf(int fingerprint) {
    return (fingerprint * SET_WORDS) & (words.length - 1);
  }
}

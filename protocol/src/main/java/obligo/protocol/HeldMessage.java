package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/** A message that cannot be read until its keys are known whole, and have passed their check. */
final class HeldMessage {
  private final byte[] bytes;
  private final ByteReader rest;
  private final long check;

  /** Each is a high and a low. A high begins as its fingerprint. */
  private final long[] keys;

  private final BitSet asked = new BitSet(0);

  /** The keys that are neither guessed nor asked of the sender. */
  private final IntArrayList unknown = new IntArrayList();

  private long patientUntilMs = Long.MIN_VALUE;
  private int unanswered;
  private boolean isVerified;
  private boolean hasGuesses;

  private HeldMessage(
      byte[] bytes, ByteReader rest, int count, long check, FingerprintsCodec fingerprints) {
    this.bytes = bytes;
    this.rest = rest;
    this.check = check;
    keys = new long[2 * count];
    if (count > 0) {
      fingerprints.read(rest, keys);
    }
  }

  /** {@code rest} stands at what {@link #writeKeys} wrote, after the count. */
  static HeldMessage guessed(
      byte[] bytes, ByteReader rest, int count, FingerprintsCodec fingerprints) {
    var message =
        new HeldMessage(
            bytes, rest, count, count == 0 ? Check.NONE : rest.readLong(), fingerprints);
    message.hasGuesses = count > 0;
    message.isVerified = count == 0;
    return message;
  }

  /** One whose keys come whole. {@code rest} stands at their count. */
  static HeldMessage spelt(
      byte[] bytes, ByteReader rest, FingerprintsCodec fingerprints, KnownKeys known) {
    int count = rest.readCount();
    var message = new HeldMessage(bytes, rest, count, Check.NONE, fingerprints);
    message.readSpelling(rest, all(count), known);
    message.isVerified = true;
    return message;
  }

  static BitSet all(int count) {
    var all = new BitSet(count);
    all.set(0, count);
    return all;
  }

  static void writeKeys(ByteWriter out, long[] keys, FingerprintsCodec fingerprints) {
    out.writeLong(checkOf(keys));
    fingerprints.write(out, keys);
  }

  /** Writes the 64 bits of each wanted key that its fingerprint left out. */
  static void spell(ByteWriter out, long[] keys, BitSet wanted) {
    for (int key = wanted.nextSetBit(0); key >= 0; key = wanted.nextSetBit(key + 1)) {
      out.writeLong(
          (keys[2 * key] & -1L << Integer.SIZE) | Integer.toUnsignedLong((int) keys[2 * key + 1]));
    }
  }

  void takeSpelling(ByteReader in, BitSet wanted, KnownKeys known) {
    readSpelling(in, wanted, known);
    unanswered--;
  }

  private void readSpelling(ByteReader in, BitSet wanted, KnownKeys known) {
    known.prefetch(keys);
    for (int key = wanted.nextSetBit(0); key >= 0; key = wanted.nextSetBit(key + 1)) {
      long spelling = in.readLong();
      keys[2 * key] = (spelling & -1L << Integer.SIZE) | Integer.toUnsignedLong(fingerprint(key));
      keys[2 * key + 1] = (int) spelling;
      known.add(keys[2 * key], (int) spelling);
    }
  }

  /** Whether its sender keeps its keys, in case they are wanted. */
  boolean hasGuesses() {
    return hasGuesses;
  }

  boolean isVerified() {
    return isVerified;
  }

  /** When {@link #resolve} will stop waiting for others to spell its keys. */
  long dueMs() {
    return unknown.isEmpty() ? Long.MAX_VALUE : patientUntilMs;
  }

  /** Guesses what it can, and returns the keys that the sender must now be asked to spell. */
  BitSet resolve(KnownKeys known, long nowMs) {
    var wanted = new BitSet(0);
    if (patientUntilMs == Long.MIN_VALUE) {
      patientUntilMs = nowMs + KnownKeys.WAIT_MS;
      known.prefetch(keys);
      for (int key = 0; key < keys.length / 2; key++) {
        if (!guess(key, known)) {
          if (known.isAwaitedElseAwait(fingerprint(key), nowMs)) {
            unknown.add(key);
          } else {
            wanted.set(key);
          }
        }
      }
    }
    // Only one key is looked at while it waits, since this is called at every step.
    while (!unknown.isEmpty() && guess(unknown.topInt(), known)) {
      unknown.popInt();
    }
    if (!unknown.isEmpty()
        && (nowMs >= patientUntilMs || !known.isAwaited(fingerprint(unknown.topInt()), nowMs))) {
      unknown.removeIf(key -> guess(key, known) || want(key, wanted));
    }
    if (!isVerified && unknown.isEmpty() && unanswered == 0 && wanted.isEmpty()) {
      verify(wanted);
    }
    asked.or(wanted);
    unanswered += wanted.isEmpty() ? 0 : 1;
    return wanted;
  }

  private void verify(BitSet wanted) {
    isVerified = checkOf(keys) == check;
    if (!isVerified) {
      wanted.set(0, keys.length / 2);
      wanted.andNot(asked);
      if (wanted.isEmpty()) {
        throw rest.bad("keys that were spelt out fail their check");
      }
    }
  }

  private static boolean want(int key, BitSet wanted) {
    wanted.set(key);
    return true;
  }

  private boolean guess(int key, KnownKeys known) {
    int place = known.find(fingerprint(key));
    if (place != KnownKeys.NOT_FOUND) {
      keys[2 * key] =
          (known.high(place) & -1L << Integer.SIZE) | Integer.toUnsignedLong(fingerprint(key));
      keys[2 * key + 1] = known.low(place);
    }
    return place != KnownKeys.NOT_FOUND;
  }

  private int fingerprint(int key) {
    return KnownKeys.fingerprintOf(keys[2 * key]);
  }

  private static long checkOf(long[] keys) {
    var check = new Check();
    for (int at = 0; at < keys.length; at += 2) {
      check.add(Matches.witnessOf(keys[at], keys[at + 1]));
    }
    return check.value();
  }

  /** It is an error to read a message that is not verified. */
  MessageReader reader() {
    return new MessageReader(bytes, rest, keys);
  }
}

package obligo.protocol;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * Codes the fingerprints of one direction of a session. A batch's keys are sorted by them, so they
 * come in ascending runs, and each saves nearly the logarithm of its run's length.
 *
 * <pre>
 * fingerprints = length in bytes, runs
 * run          = length - 1, steps
 * </pre>
 */
final class FingerprintsCodec {
  private static final int LENGTHS = 0;
  private static final int STEPS = 1;

  /** So that every fingerprint takes a byte or more, which bounds what a reader makes room for. */
  private static final int LONGEST_RUN = 1 << 16;

  private final Odds odds = new Odds(2);

  /** Each key is a high and a low. */
  void write(ByteWriter bytes, long[] keys) {
    var out = new MessageWriter();
    for (int first = 0, end; first < keys.length / 2; first = end) {
      end = first + 1;
      int most = Math.min(keys.length / 2, first + LONGEST_RUN);
      while (end < most && of(keys, end) >= of(keys, end - 1)) {
        end++;
      }
      out.number(odds, LENGTHS, end - first - 1L);
      int bits = bitsOfAStep(end - first);
      for (int key = first; key < end; key++) {
        long step = of(keys, key) - (key == first ? 0 : of(keys, key - 1));
        out.number(odds, STEPS, step >>> bits);
        out.bits(step, bits);
      }
    }
    bytes.writeBytes(out.finish());
  }

  /** Puts a fingerprint in the place of each high. */
  void read(ByteReader bytes, long[] keys) {
    var in = new MessageReader(bytes.readBytes());
    for (int at = 0; at < keys.length; ) {
      int length = 1 + (int) in.within(in.number(odds, LENGTHS), 0, (keys.length - at) / 2 - 1L);
      int bits = bitsOfAStep(length);
      for (long last = 0; length > 0; length--, at += 2) {
        last += in.number(odds, STEPS) << bits | in.bits(bits);
        keys[at] = Integer.toUnsignedLong((int) last);
      }
    }
  }

  private static long of(long[] keys, int key) {
    return Integer.toUnsignedLong(KnownKeys.fingerprintOf(keys[2 * key]));
  }

  private static int bitsOfAStep(int length) {
    return Integer.numberOfLeadingZeros(length);
  }
}

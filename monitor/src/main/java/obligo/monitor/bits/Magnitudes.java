package obligo.monitor.bits;

import obligo.formats.Zigzag;

/**
 * Codes a run of numbers of any size, in few bits if each is about as large as the others, or lies
 * near the one before. The writer and the reader each use one, begun alike.
 */
public final class Magnitudes {
  private static final int SCALE = 8;

  /** Running means of the lengths in bits, of the numbers and of the steps between them. */
  private int plainLength;

  private int stepLength;
  private long last;
  private int seen;

  public Magnitudes(int expectedBits) {
    plainLength = SCALE * expectedBits;
    stepLength = plainLength + SCALE;
  }

  public void write(long value, BitWriter out) {
    long zigzag = Zigzag.encode(bySteps() ? value - last : value);
    int length = lengthOf(zigzag);
    out.writeNear(Zigzag.encode(length - expectedLength()), 1);
    out.write(zigzag, Math.max(0, length - 1));
    learn(value);
  }

  public long read(BitReader in) {
    long length = expectedLength() + Zigzag.decode(in.readNear(1));
    in.require(length >= 0 && length <= Long.SIZE);
    long coded = Zigzag.decode(length == 0 ? 0 : 1L << (length - 1) | in.read((int) length - 1));
    long value = bySteps() ? last + coded : coded;
    learn(value);
    return value;
  }

  private boolean bySteps() {
    return stepLength + SCALE < plainLength;
  }

  private int expectedLength() {
    return ((bySteps() ? stepLength : plainLength) + SCALE / 2) / SCALE;
  }

  /** Quickly at first, since many runs are short. */
  private void learn(long value) {
    seen = Math.min(seen + 1, SCALE);
    plainLength += (SCALE * lengthOf(Zigzag.encode(value)) - plainLength) / seen;
    stepLength +=
        (SCALE * lengthOf(Zigzag.encode(value - last)) - stepLength) / Math.max(1, seen - 1);
    last = value;
  }

  private static int lengthOf(long zigzag) {
    return Long.SIZE - Long.numberOfLeadingZeros(zigzag);
  }
}

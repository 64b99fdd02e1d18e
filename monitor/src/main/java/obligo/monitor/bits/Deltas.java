package obligo.monitor.bits;

/**
 * Codes the differences in a sorted run of numbers. It follows their recent size, so a run may be
 * dense in one part and sparse in another. The writer and the reader each use one, begun alike.
 */
public final class Deltas {
  /** Four times a running mean. */
  private long scaledMean;

  public Deltas(long expected) {
    scaledMean = 4 * Math.min(expected, 1L << 56);
  }

  public void write(long gap, BitWriter out) {
    out.writeNear(gap, bits());
    learn(gap);
  }

  public long read(BitReader in) {
    long gap = in.readNear(bits());
    learn(gap);
    return gap;
  }

  private int bits() {
    return Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(scaledMean * 3 / 16) - 1);
  }

  private void learn(long gap) {
    scaledMean += Math.min(gap, 1L << 56) - scaledMean / 4;
  }
}

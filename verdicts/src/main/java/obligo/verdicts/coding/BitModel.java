package obligo.verdicts.coding;

import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * For each of some contexts, the probability that the next bit is a one, learnt from the bits so
 * far. It adapts fast at first and then more slowly. It uses only integers, so that all replicas
 * learn the same.
 */
public final class BitModel {
  /** A probability is a number of 65,536ths. */
  static final int CHANCE_BITS = 16;

  private static final int MAX_COUNT = 255;
  static final int SUREST = (32_768 - 24) << 8;
  private static final int[] STEPS =
      IntStream.rangeClosed(0, MAX_COUNT).map(count -> 131_072 / (2 * count + 3)).toArray();

  /** The probability less one half, in 24 bits, and then how many bits it was learnt from, in 8. */
  final int[] states;

  public BitModel(int contexts) {
    states = new int[contexts];
  }

  public BitModel copy() {
    return resized(states.length);
  }

  /** A copy with so many contexts, which must be no fewer. */
  public BitModel resized(int contexts) {
    var copy = new BitModel(contexts);
    System.arraycopy(states, 0, copy.states, 0, states.length);
    return copy;
  }

  public int contexts() {
    return states.length;
  }

  // These are kept short enough for even the quick compiler to inline them into the coder's loops.

  static int chance(int state) {
    return (state >> 16) + 32_768;
  }

  /**
   * What a bit adds to the probability in a state. {@code goal} is {@link #SUREST} or its negative.
   */
  static int learnt(int state, int goal) {
    return (int) (((long) (goal - (state >> 8)) * STEPS[state & MAX_COUNT]) >> 16) << 8;
  }

  /** What it adds to the count. */
  static int counted(int state) {
    return ((state & MAX_COUNT) - MAX_COUNT) >>> 31;
  }

  public void save(ByteWriter out) {
    for (int state : states) {
      out.writeZigzag(state);
    }
  }

  public void load(ByteReader in) {
    for (int context = 0; context < states.length; context++) {
      states[context] = (int) in.readZigzag();
    }
  }
}

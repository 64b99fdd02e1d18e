package obligo.formats;

/**
 * Numbers the integers 0, -1, 1, -2 and so on, so that one near zero is short whatever its sign.
 */
public final class Zigzag {
  private Zigzag() {}

  public static long encode(long value) {
    return value << 1 ^ value >> 63;
  }

  public static long decode(long zigzag) {
    return zigzag >>> 1 ^ -(zigzag & 1);
  }
}

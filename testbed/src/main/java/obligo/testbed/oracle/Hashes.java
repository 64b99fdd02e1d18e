package obligo.testbed.oracle;

/** FNV-1a of 64 bits, taken a character at a time, and the SplitMix64 step that scatters it. */
final class Hashes {
  private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
  private static final long FNV_PRIME = 0x100000001B3L;

  private Hashes() {}

  static long of(String text) {
    return append(FNV_OFFSET_BASIS, text);
  }

  static long append(long hash, String text) {
    long longer = hash;
    for (int i = 0; i < text.length(); i++) {
      longer = append(longer, text.charAt(i));
    }
    return longer;
  }

  static long append(long hash, char next) {
    return (hash ^ next) * FNV_PRIME;
  }

  static long mix(long seed) {
    long bits = seed + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}

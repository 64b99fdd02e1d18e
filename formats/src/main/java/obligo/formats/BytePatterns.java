package obligo.formats;

import java.util.Arrays;
import java.util.List;

/** Some strings of bytes, none empty, to look for in one pass that allocates nothing. */
public final class BytePatterns {
  private final byte[][] patterns;
  private final boolean[] begins = new boolean[256];

  public BytePatterns(List<byte[]> patterns) {
    this.patterns = patterns.toArray(byte[][]::new);
    patterns.forEach(pattern -> begins[pattern[0] & 0xFF] = true);
  }

  public boolean occurIn(byte[] bytes) {
    for (int at = 0; at < bytes.length; at++) {
      if (begins[bytes[at] & 0xFF] && occurAt(bytes, at)) {
        return true;
      }
    }
    return false;
  }

  private boolean occurAt(byte[] bytes, int at) {
    for (byte[] pattern : patterns) {
      int end = Math.min(bytes.length, at + pattern.length);
      if (Arrays.equals(bytes, at, end, pattern, 0, pattern.length)) {
        return true;
      }
    }
    return false;
  }
}

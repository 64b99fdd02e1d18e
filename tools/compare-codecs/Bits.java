package obligo.storage.trial;

import java.util.Arrays;

/** A binary arithmetic coder. Each call writes its value, or ignores it and returns what it read. */
final class Bits {
  private static final int[] RATES = {1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 5, 6};
  final boolean reads;
  private byte[] bytes;
  private int at;
  private long low;
  private long high = 0xFFFFFFFFL;
  private long code;

  Bits() {
    reads = false;
    bytes = new byte[256];
  }

  Bits(byte[] in) {
    reads = true;
    bytes = in;
    for (int i = 0; i < 4; i++) {
      code = code << 8 | next();
    }
  }

  private int next() {
    return at < bytes.length ? bytes[at++] & 255 : 0;
  }

  /** An entry holds 12 bits of odds, less a half, and 4 of experience. So it can begin as 0. */
  int bit(short[] odds, int place, int bit) {
    int state = odds[place];
    int one = (state >> 4) + 2048;
    long middle = low + ((high - low) * one >>> 12);
    if (reads) {
      bit = code <= middle ? 1 : 0;
    }
    int rate = RATES[state & 15];
    int round = (1 << rate) - 1;
    if (bit == 1) {
      high = middle;
      one += (4092 - one + round) >> rate;
    } else {
      low = middle + 1;
      one -= (one - 4 + round) >> rate;
    }
    odds[place] = (short) ((one - 2048) << 4 | Math.min(15, (state & 15) + 1));
    while ((low ^ high) >>> 24 == 0) {
      if (reads) {
        code = (code << 8 | next()) & 0xFFFFFFFFL;
      } else {
        put((int) (low >>> 24));
      }
      low = low << 8 & 0xFFFFFFFFL;
      high = (high << 8 | 255) & 0xFFFFFFFFL;
    }
    return bit;
  }

  boolean flag(short[] odds, int place, boolean value) {
    return bit(odds, place, value ? 1 : 0) == 1;
  }

  int tree(short[] odds, int base, int width, int value) {
    int node = 1;
    for (int i = width - 1; i >= 0; i--) {
      node = node << 1 | bit(odds, base + node, value >> i & 1);
    }
    return node - (1 << width);
  }

  private void put(int value) {
    if (at == bytes.length) {
      bytes = Arrays.copyOf(bytes, 4 * at);
    }
    bytes[at++] = (byte) value;
  }

  byte[] finish() {
    put((int) (low >>> 24) + 1);
    return Arrays.copyOf(bytes, at);
  }
}

package obligo.monitor.bits;

/**
 * Packs the values that one field has in many events. Bits in which all agree, such as a UUID's
 * version or a serial number's head, are sent once. Of the rest goes either the gap to the value
 * before, if they ascend, or the shorter of a fixed and a variable length.
 *
 * <pre>
 * column = width, head, holes, (place, bit)*, coding, [usual bits], value*
 * </pre>
 */
public final class WordColumn {
  private static final int PLACE_BITS = 6;

  /** The longest number that {@link BitWriter#writeNear} is sure to take. */
  private static final int LONGEST_NEAR = 60;

  private enum Coding {
    FIXED,
    VARIABLE,
    ASCENDING
  }

  private WordColumn() {}

  /** Takes at least one value, and changes the array. */
  public static void write(long[] values, BitWriter out) {
    long varying = 0;
    for (long value : values) {
      varying |= value ^ values[0];
    }
    writeCommon(values[0], varying, out);
    boolean ascending = true;
    for (int i = 0; i < values.length; i++) {
      values[i] = Long.compress(values[i], varying);
      ascending &= i == 0 || Long.compareUnsigned(values[i - 1], values[i]) <= 0;
    }
    int bits = Long.bitCount(varying);
    int tail = Math.max(0, bits - LONGEST_NEAR);
    long[] heads = new long[values.length];
    for (int i = 0; i < values.length; i++) {
      heads[i] = (values[i] >>> tail) - (ascending && i > 0 ? values[i - 1] >>> tail : 0);
    }
    int usual = usualBits(heads);
    Coding coding = ascending ? Coding.ASCENDING : Coding.VARIABLE;
    if (length(heads, usual) + PLACE_BITS >= (long) (bits - tail) * values.length) {
      out.writeSmall(Coding.FIXED.ordinal());
      for (long value : values) {
        out.write(value, bits);
      }
      return;
    }
    out.writeSmall(coding.ordinal());
    out.write(usual, PLACE_BITS);
    for (int i = 0; i < values.length; i++) {
      out.writeNear(heads[i], usual);
      out.write(values[i], tail);
    }
  }

  public static long[] read(int count, BitReader in) {
    int width = (int) in.read(PLACE_BITS + 1);
    in.require(width <= Long.SIZE);
    long common = width == Long.SIZE ? 0 : in.readLong() << width;
    long varying = below(width);
    for (int left = in.readAtMost(width); left > 0; left--) {
      int place = (int) in.read(PLACE_BITS);
      varying &= ~(1L << place);
      common |= in.read(1) << place;
    }
    int bits = Long.bitCount(varying);
    int tail = Math.max(0, bits - LONGEST_NEAR);
    Coding coding = Coding.values()[in.readAtMost(Coding.values().length - 1)];
    int usual = coding == Coding.FIXED ? 0 : (int) in.read(PLACE_BITS);
    in.require(usual <= LONGEST_NEAR);
    long[] values = new long[count];
    long head = 0;
    for (int i = 0; i < count; i++) {
      if (coding != Coding.FIXED) {
        head = in.readNear(usual) + (coding == Coding.ASCENDING ? head : 0);
      }
      long value = coding == Coding.FIXED ? in.read(bits) : head << tail | in.read(tail);
      values[i] = common | Long.expand(value, varying);
    }
    return values;
  }

  private static void writeCommon(long any, long varying, BitWriter out) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(varying);
    out.write(width, PLACE_BITS + 1);
    if (width < Long.SIZE) {
      out.writeLong(any >> width);
    }
    long holes = ~varying & below(width);
    out.writeSmall(Long.bitCount(holes));
    for (; holes != 0; holes &= holes - 1) {
      int place = Long.numberOfTrailingZeros(holes);
      out.write(place, PLACE_BITS);
      out.write(any >>> place, 1);
    }
  }

  private static long below(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  /** The mean length is within a bit of the best for the exponential Golomb code. */
  private static int usualBits(long[] numbers) {
    long sum = 0;
    for (long number : numbers) {
      sum += Long.SIZE - Long.numberOfLeadingZeros(number);
    }
    return (int) (sum / numbers.length);
  }

  private static long length(long[] numbers, int usual) {
    long length = 0;
    for (long number : numbers) {
      length += 2L * (Long.SIZE - Long.numberOfLeadingZeros(number + (1L << usual))) - usual - 1;
    }
    return length;
  }
}

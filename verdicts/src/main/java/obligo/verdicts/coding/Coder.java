package obligo.verdicts.coding;

import java.util.Arrays;
import obligo.model.BadInput;

/**
 * An arithmetic coder, for one record. It works in both directions: each method writes the value
 * that it is given, or ignores it and reads one, and either way returns the value. So one piece of
 * code describes a part of a record for both the writer and the reader.
 */
public final class Coder {
  /** How many contexts the model of a {@link #number} needs. */
  public static final int NUMBER_CONTEXTS = 128;

  /** The bytes that are being worked on. Those before them change only by a carry. */
  private static final int WINDOW_BYTES = 7;

  private static final int WINDOW_BITS = WINDOW_BYTES * Byte.SIZE;
  private static final long LEAST_RANGE = 1L << (WINDOW_BITS - Short.SIZE);

  private final boolean reading;
  private byte[] bytes;

  /** How many bytes lie before the window. A reader sees zeros beyond the last. */
  private int position;

  // The record, as a fraction, lies in a range. A reader knows how far above the range's start it
  // lies. A writer takes it for zero, so that the same sums give the start, negated.
  private long range = 1L << WINDOW_BITS;
  private long offset;

  private Coder(boolean reading, byte[] bytes) {
    this.reading = reading;
    this.bytes = bytes;
  }

  public static Coder writer() {
    return new Coder(false, new byte[64]);
  }

  public static Coder reader(byte[] record) {
    var coder = new Coder(true, record);
    for (int i = 0; i < WINDOW_BYTES; i++) {
      coder.offset = coder.offset << Byte.SIZE | coder.byteAt(i);
    }
    return coder;
  }

  public boolean reading() {
    return reading;
  }

  /** A count that grows by the bits that are coded. It is never more than one bit out. */
  public long bits() {
    return (long) position * Byte.SIZE + Long.numberOfLeadingZeros(range);
  }

  public int bit(BitModel model, int context, int bit) {
    int[] states = model.states;
    int state = states[context];
    long lower = (range >>> BitModel.CHANCE_BITS) * BitModel.chance(state);
    int coded = reading ? (int) ((offset - lower) >>> 63) : bit;
    // A one takes the lower part. Masks choose it, because a branch here could not be predicted.
    long zero = coded - 1L;
    narrow(lower & zero, lower + ((range - 2 * lower) & zero));
    states[context] =
        state + BitModel.learnt(state, (2 * coded - 1) * BitModel.SUREST) + BitModel.counted(state);
    return coded;
  }

  public boolean flag(BitModel model, int context, boolean flag) {
    return bit(model, context, flag ? 1 : 0) == 1;
  }

  /** The low bits of a value that nothing predicts. */
  public long raw(int bits, long value) {
    long coded = 0;
    for (int left = bits; left > 0; ) {
      int step = Math.min(left, Short.SIZE);
      left -= step;
      long unit = range >>> step;
      long most = (1L << step) - 1;
      long part = reading ? atMost(most, offset / unit) : (value >>> left) & most;
      narrow(unit * part, unit);
      coded = coded << step | part;
    }
    return coded;
  }

  /** Codes one of a model's symbols, in a single step. */
  public int symbol(SymbolModel model, int symbol) {
    long unit = range >>> SymbolModel.WHOLE_BITS;
    int coded = symbol;
    if (reading) {
      coded = model.symbolAt((int) atMost(model.start(model.symbols()) - 1, offset / unit));
    }
    narrow(unit * model.start(coded), unit * (model.start(coded + 1) - model.start(coded)));
    model.learn(coded);
    return coded;
  }

  /** The same, for a model whose symbols are in use only up to {@code max}. */
  public int symbol(SymbolModel model, int max, int symbol) {
    return (int) atMost(max, symbol(model, symbol));
  }

  /** How many contexts the bit model of a {@link #symbol} needs. */
  public static int symbolContexts(int symbols) {
    return 1 << width(symbols);
  }

  /** Codes one of so many symbols bit by bit, in the contexts from {@code base} on. */
  public int symbol(BitModel model, int base, int symbols, int symbol) {
    int width = width(symbols);
    int path = 1;
    for (int shift = width - 1; shift >= 0; shift--) {
      path = path << 1 | bit(model, base + path, symbol >>> shift & 1);
    }
    return (int) atMost(symbols - 1, path - (1 << width));
  }

  /**
   * Any 64 bits, as an unsigned number whose length and first bits are learnt.
   *
   * @param kind which run of {@link #NUMBER_CONTEXTS} contexts to use
   */
  public long number(BitModel model, int kind, long value) {
    int base = kind * NUMBER_CONTEXTS;
    int length = unary(model.states, base, Long.SIZE - Long.numberOfLeadingZeros(value));
    long coded = Math.min(length, 1);
    int left = length - 1;
    for (; left > 0 && coded < 4; left--) {
      int context = base + Long.SIZE + 4 * Math.min(length, 15) + (int) coded;
      coded = coded << 1 | bit(model, context, (int) (value >>> (left - 1)) & 1);
    }
    return left > 0 ? coded << left | raw(left, value) : coded;
  }

  /** A {@link #number} from 0 to {@code max}. */
  public long number(BitModel model, int kind, long max, long value) {
    return atMost(max, number(model, kind, value));
  }

  /** Ends a record that is being written, with the shortest fraction that lies in the range. */
  public byte[] finish() {
    int length = bytesThatSuffice() - 1;
    if (length < 0 || roundedUp(length) + offset >= range) {
      length++;
    }
    emit(roundedUp(length), length);
    return Arrays.copyOf(bytes, position);
  }

  public void expectEnd() {
    int spare = position + bytesThatSuffice() - bytes.length;
    if (spare < 0 || spare > 1) {
      throw new BadInput(spare < 0 ? "it has bytes left over" : "it ends too soon");
    }
  }

  /** Wherever the range lies, some fraction in it takes no more of the window than this. */
  private int bytesThatSuffice() {
    return Math.ceilDiv(WINDOW_BITS - (63 - Long.numberOfLeadingZeros(range)), Byte.SIZE);
  }

  private long roundedUp(int length) {
    long unit = 1L << (WINDOW_BITS - length * Byte.SIZE);
    return (unit - 1 - offset) & -unit;
  }

  /**
   * Codes a number up to 64 as so many ones and a zero, as {@link #bit} would. Most of all the bits
   * that are coded are these, so they have a loop of their own.
   */
  private int unary(int[] states, int base, int given) {
    for (int ones = 0; ones < Long.SIZE; ones++) {
      int state = states[base + ones];
      long lower = (range >>> BitModel.CHANCE_BITS) * BitModel.chance(state);
      if (reading ? offset >= lower : ones == given) {
        states[base + ones] =
            state + BitModel.learnt(state, -BitModel.SUREST) + BitModel.counted(state);
        narrow(lower, range - lower);
        return ones;
      }
      states[base + ones] =
          state + BitModel.learnt(state, BitModel.SUREST) + BitModel.counted(state);
      range = lower;
      if (lower < LEAST_RANGE) {
        shift();
      }
    }
    return Long.SIZE;
  }

  private void narrow(long start, long length) {
    offset -= start;
    range = length;
    if (length < LEAST_RANGE) {
      shift();
    }
  }

  private void shift() {
    do {
      if (!reading) {
        emit(-offset, Short.BYTES);
        offset = -((-offset & (LEAST_RANGE - 1)) << Short.SIZE);
      } else if (position > bytes.length) {
        throw new BadInput("it ends too soon");
      } else {
        int next = position + WINDOW_BYTES;
        offset = offset << Short.SIZE | byteAt(next) << Byte.SIZE | byteAt(next + 1);
        position += Short.BYTES;
      }
      range <<= Short.SIZE;
    } while (range < LEAST_RANGE);
  }

  /** Writes the first bytes of a window, and carries over what lies above it. */
  private void emit(long window, int length) {
    boolean carry = window >>> WINDOW_BITS != 0;
    for (int i = position - 1; carry; i--) {
      bytes[i]++;
      carry = bytes[i] == 0;
    }
    if (position + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    for (int i = 1; i <= length; i++) {
      bytes[position++] = (byte) (window >>> (WINDOW_BITS - i * Byte.SIZE));
    }
  }

  private long byteAt(int place) {
    return place < bytes.length ? bytes[place] & 0xFF : 0;
  }

  private static int width(int symbols) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(symbols, 1) - 1);
  }

  private static long atMost(long max, long value) {
    if (value < 0 || value > max) {
      throw new BadInput("it has " + value + " where at most " + max + " is possible");
    }
    return value;
  }
}

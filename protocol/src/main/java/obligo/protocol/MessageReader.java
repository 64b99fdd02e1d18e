package obligo.protocol;

import static obligo.protocol.MessageWriter.BEYOND;
import static obligo.protocol.MessageWriter.LENGTH_BASE;
import static obligo.protocol.MessageWriter.NIBBLE_BITS;
import static obligo.protocol.MessageWriter.SMALL;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;

/** Reads what a {@link MessageWriter} wrote, and throws {@link obligo.model.BadInput} otherwise. */
final class MessageReader {
  static final int GREATEST_SYMBOL = 5 * BEYOND - 1;

  /** So that two numbers can be added without overflow. */
  private static final int WIDEST_NUMBER = 61;

  final ByteReader bytes;

  /** See {@link MessageWriter#longTexts}. */
  final List<String> longTexts = new ArrayList<>();

  private final RangeDecoder coder;

  private final long[] keys;
  private int keysRead;

  MessageReader(byte[] message) {
    this(message, new ByteReader(message), new long[0]);
  }

  /** Reads the end of something longer, of which {@code rest} has read the start. */
  MessageReader(byte[] message, ByteReader rest, long[] keys) {
    this.keys = keys;
    int length = rest.readCount();
    bytes = new ByteReader(message, rest.position(), length);
    coder = new RangeDecoder(message, rest.position() + length);
  }

  boolean flag() {
    return coder.bits(1) != 0;
  }

  boolean flag(Odds odds) {
    return nibble(odds, 0) != 0;
  }

  long number() {
    int width = 0;
    while (!flag()) {
      if (++width > WIDEST_NUMBER) {
        throw bytes.bad("a number is too long");
      }
    }
    return (1L << width | coder.bits(width)) - 1;
  }

  /** It may be any 64 bits, so see that it is {@link #within} its range. */
  long number(Odds odds) {
    return number(odds, 0);
  }

  long number(Odds odds, int context) {
    int symbol = symbol(odds, context);
    if (symbol < SMALL) {
      return symbol;
    }
    int spare = (int) within(symbol, 0, LENGTH_BASE + Long.SIZE - 1L) - LENGTH_BASE;
    return 1L << spare | coder.bits(spare);
  }

  int rank(Odds odds, int context) {
    int symbol = symbol(odds, context);
    if (symbol < SMALL) {
      return symbol;
    }
    int spare = (int) within(symbol, 0, LENGTH_BASE + Integer.SIZE - 2L) - LENGTH_BASE;
    int rest = symbol < BEYOND ? Math.max(0, spare - NIBBLE_BITS) : spare;
    int learnt = symbol < BEYOND ? nibble(odds.finer(), context * Odds.SYMBOLS + spare) : 0;
    return 1 << spare | learnt << rest | (int) coder.bits(rest);
  }

  long signed() {
    long number = number();
    return number % 2 == 0 ? -number / 2 : number / 2 + 1;
  }

  long signed(Odds odds) {
    return signed(odds, 0);
  }

  long signed(Odds odds, int context) {
    long number = number(odds, context);
    return (number >>> 1) ^ -(number & 1);
  }

  int symbol(Odds odds) {
    return symbol(odds, 0);
  }

  int symbol(Odds odds, int context) {
    Odds level = odds;
    for (int passed = 0; passed < GREATEST_SYMBOL; passed += BEYOND, level = level.beyond()) {
      int rest = nibble(level, context);
      if (rest < BEYOND) {
        return passed + rest;
      }
    }
    throw bytes.bad("a symbol is too great");
  }

  int nibble(Odds odds, int context) {
    return odds.read(coder, context);
  }

  int octet(Odds odds, int context) {
    int upper = nibble(odds, context);
    return upper << NIBBLE_BITS | nibble(odds.finer(), context * Odds.SYMBOLS + upper);
  }

  int choice(int choices) {
    int value = coder.peek(choices);
    coder.take(value, 1);
    return value;
  }

  /** The next word of {@link MessageWriter#keys}. */
  long keyWord() {
    return keys[(int) within(keysRead++, 0, keys.length - 1L)];
  }

  long bits(int count) {
    return coder.bits(count);
  }

  long within(long value, long least, long most) {
    if (value < least || value > most) {
      throw bytes.bad("a number is out of range");
    }
    return value;
  }
}

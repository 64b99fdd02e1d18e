package obligo.protocol;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;

/** Reads what a {@link MessageWriter} wrote, and throws {@link obligo.model.BadInput} otherwise. */
final class MessageReader {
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
    return symbol(odds) != 0;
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
    int symbol = (int) within(symbol(odds), 0, 2 * Long.SIZE - 1);
    int spare = symbol / 2 - 1;
    return spare <= 0 ? symbol : (2L + symbol % 2) << spare | coder.bits(spare);
  }

  long signed() {
    long number = number();
    return number % 2 == 0 ? -number / 2 : number / 2 + 1;
  }

  long signed(Odds odds) {
    long number = number(odds);
    return (number >>> 1) ^ -(number & 1);
  }

  int symbol(Odds odds) {
    int symbol = guess(odds);
    if (symbol == Odds.ESCAPE) {
      symbol = (int) within(number(), 0, Integer.MAX_VALUE);
      odds.learn(symbol);
    }
    return symbol;
  }

  /** See {@link Odds#read}. */
  int guess(Odds odds) {
    return odds.read(coder);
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

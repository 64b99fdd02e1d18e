package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import obligo.formats.ByteWriter;

/**
 * Writes a message as two streams. Symbols, flags and numbers go through a range coder, and take
 * less if they are given {@link Odds}. Texts and whatever is rare go as bytes.
 *
 * <pre>
 * message       = length of the bytes, bytes, the range coder's
 * number        = for n + 1: a 0 for each of its bits below the highest, a 1, and those bits
 * symbol        = a nibble of 15 for each 15 in it, and a nibble for the rest
 * learnt number = a symbol for itself, or from 8 on for its length; the bits below its highest
 * rank          = the same, but the first four of those bits are learnt too
 * </pre>
 */
final class MessageWriter {
  /** The nibble that stands for all greater symbols. */
  static final int BEYOND = Odds.SYMBOLS - 1;

  static final int NIBBLE_BITS = 4;

  /** A learnt number below this is its own symbol. */
  static final int SMALL = 8;

  /** The symbol of any other is this plus how many bits follow its highest. */
  static final int LENGTH_BASE = 5;

  final ByteWriter bytes = new ByteWriter(0);

  /** The keys that a {@link KeyExchange} is to carry to a hub, each as its high and its low. */
  final LongArrayList keys = new LongArrayList(0);

  /** How many other keys it has as steps in a series. */
  int serialKeys;

  /** Takes the witnesses of its matches. */
  final Check witnesses = new Check();

  /** The long texts that it has, by their numbers. Many rows may have one, which is spelt once. */
  final Map<String, Integer> longTexts = new HashMap<>();

  private final RangeEncoder coder = new RangeEncoder();

  /** Returns the flag, for the writer to branch on as the reader will. */
  boolean flag(boolean value) {
    bits(value ? 1 : 0, 1);
    return value;
  }

  boolean flag(Odds odds, boolean value) {
    nibble(odds, 0, value ? 1 : 0);
    return value;
  }

  /** Zero takes one bit, one and two take three, and so on. It must not be negative. */
  void number(long value) {
    int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(value + 1);
    for (int i = 0; i <= width; i++) {
      bits(i == width ? 1 : 0, 1);
    }
    bits(value + 1, width);
  }

  /** Any 64 bits, taken as a number that is not negative. */
  void number(Odds odds, long value) {
    number(odds, 0, value);
  }

  void number(Odds odds, int context, long value) {
    if (value >= 0 && value < SMALL) {
      nibble(odds, context, (int) value);
    } else {
      coder.bits(value, length(odds, context, value));
    }
  }

  /** A place in a list whose first entries are the likelier ones, though unevenly so. */
  void rank(Odds odds, int context, int value) {
    if (value < SMALL) {
      nibble(odds, context, value);
      return;
    }
    int spare = length(odds, context, value);
    if (LENGTH_BASE + spare < BEYOND) {
      int rest = Math.max(0, spare - NIBBLE_BITS);
      nibble(odds.finer(), context * Odds.SYMBOLS + spare, (value ^ (1 << spare)) >> rest);
      spare = rest;
    }
    coder.bits(value, spare);
  }

  /** Writes how many bits follow a number's highest, and returns that. */
  private int length(Odds odds, int context, long value) {
    int spare = Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
    symbol(odds, context, LENGTH_BASE + spare);
    return spare;
  }

  void signed(long value) {
    number(value > 0 ? 2 * value - 1 : -2 * value);
  }

  void signed(Odds odds, long value) {
    signed(odds, 0, value);
  }

  void signed(Odds odds, int context, long value) {
    number(odds, context, (value << 1) ^ (value >> (Long.SIZE - 1)));
  }

  /** From 0 to {@link MessageReader#GREATEST_SYMBOL}. */
  void symbol(Odds odds, int symbol) {
    symbol(odds, 0, symbol);
  }

  void symbol(Odds odds, int context, int symbol) {
    Odds level = odds;
    for (int left = symbol; ; left -= BEYOND, level = level.beyond()) {
      nibble(level, context, Math.min(left, BEYOND));
      if (left < BEYOND) {
        return;
      }
    }
  }

  /** From 0 to 15. */
  void nibble(Odds odds, int context, int value) {
    odds.write(coder, context, value);
  }

  /** From 0 to 255. */
  void octet(Odds odds, int context, int value) {
    nibble(odds, context, value >> NIBBLE_BITS);
    nibble(odds.finer(), context * Odds.SYMBOLS + (value >> NIBBLE_BITS), value & BEYOND);
  }

  /** One of so many choices that are equally likely. */
  void choice(int value, int choices) {
    coder.write(value, 1, choices);
  }

  /** The low bits of a value. */
  void bits(long value, int count) {
    coder.bits(value, count);
  }

  /** About how many bytes it holds; 0 only if nothing has been written. */
  int size() {
    return bytes.size() + 2 * keys.size() + coder.size();
  }

  /** Nothing may be written after this. */
  byte[] finish() {
    var message = new ByteWriter(size() + Integer.BYTES);
    finish(message);
    return message.toByteArray();
  }

  /** The same, as the end of something longer. */
  void finish(ByteWriter message) {
    message.writeVarint(bytes.size());
    message.writeRaw(bytes);
    coder.finish(message);
  }
}

package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import obligo.formats.ByteWriter;

/**
 * Writes a message as two streams. Symbols, flags and numbers go through a range coder, and take
 * less if they are given {@link Odds}. Texts and whatever is rare go as bytes.
 *
 * <pre>
 * message       = length of the bytes, bytes, the range coder's
 * number        = for n + 1: a 0 for each of its bits below the highest, a 1, and those bits
 * learnt number = a symbol for its length and its first two bits, and then the others
 * </pre>
 */
final class MessageWriter {
  final ByteWriter bytes = new ByteWriter();

  /** The keys that a {@link KeyExchange} is to carry to a hub, each as its high and its low. */
  final LongArrayList keys = new LongArrayList(0);

  /** Takes the witnesses of its matches. */
  final Check witnesses = new Check();

  /** The long texts that it has, by their numbers. Many rows may have one, which is spelt once. */
  final Object2IntOpenHashMap<String> longTexts = new Object2IntOpenHashMap<>(0);

  private final RangeEncoder coder = new RangeEncoder();
  private boolean hasSymbols;

  /** Returns the flag, for the writer to branch on as the reader will. */
  boolean flag(boolean value) {
    bits(value ? 1 : 0, 1);
    return value;
  }

  boolean flag(Odds odds, boolean value) {
    symbol(odds, value ? 1 : 0);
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
    int spare = Math.max(0, Long.SIZE - 2 - Long.numberOfLeadingZeros(value));
    symbol(odds, 2 * spare + (int) (value >>> spare));
    if (spare > 0) {
      coder.bits(value, spare);
    }
  }

  void signed(long value) {
    number(value > 0 ? 2 * value - 1 : -2 * value);
  }

  void signed(Odds odds, long value) {
    number(odds, (value << 1) ^ (value >> (Long.SIZE - 1)));
  }

  /** One of few values, none of them negative. */
  void symbol(Odds odds, int symbol) {
    if (!guess(odds, symbol)) {
      number(symbol);
      odds.learn(symbol);
    }
  }

  /** See {@link Odds#write}. */
  boolean guess(Odds odds, int symbol) {
    hasSymbols = true;
    return odds.write(coder, symbol);
  }

  /** One of so many choices that are equally likely. */
  void choice(int value, int choices) {
    hasSymbols = true;
    coder.write(value, 1, choices);
  }

  /** The low bits of a value. */
  void bits(long value, int count) {
    hasSymbols = true;
    coder.bits(value, count);
  }

  /** About how many bytes it holds; 0 only if nothing has been written. */
  int size() {
    return bytes.size() + 2 * keys.size() + (hasSymbols ? coder.size() : 0);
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

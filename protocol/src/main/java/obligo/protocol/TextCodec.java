package obligo.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Codes the texts of one direction of a session. A short one is spelt once and then has a number.
 * The values of a field tend to begin alike, so it borrows its start from one of a few
 * <b>patterns</b>, which are earlier texts.
 *
 * <pre>
 * text      = 0, long | 1, short | 2 + its number
 * long      = 0, its bytes | how many long texts ago this message had it
 * short     = a pattern, how much of that it begins with, its length, the other characters
 * character = an octet below 255 | 255, 16 bits
 * </pre>
 */
final class TextCodec {
  private static final int LONGEST_SHORT = 40;
  private static final int MOST_TEXTS = 1 << 10;
  private static final int LONG = 0;
  private static final int SHORT = 1;
  private static final int KNOWN = 2;
  private static final int CODE = 0xFFFF;
  private static final int WIDE_CHARACTER = 0xFF;

  /** A text that has so many characters of a pattern is of its kind, and takes its place. */
  private static final int LEAST_STEM = 3;

  /** The most useful first. */
  private final String[] patterns = {"", "", "", ""};

  private String[] texts = {};
  private int size;

  /** By hash, the upper half of a text's hash and then its code. Only the writer has it. */
  private int[] byHash = new int[8];

  private final Odds codes = new Odds();
  private final Odds choices = new Odds();
  private final Odds stems = new Odds(2);
  private final Odds lengths = new Odds(2);

  /** By whether the text is of a pattern's kind, after whose stem there are mostly digits. */
  private final Odds characters = new Odds(2);

  long prefetch() {
    return codes.prefetch() + byHash.length + texts.length;
  }

  void write(MessageWriter out, String text) {
    if (text.length() > LONGEST_SHORT) {
      out.rank(codes, 0, LONG);
      writeLong(out, text);
      return;
    }
    int entry = byHash[slotOf(text)];
    out.rank(codes, 0, entry == 0 ? SHORT : entry & CODE);
    if (entry == 0) {
      writeShort(out, text);
      fileLast();
    }
  }

  /** Where a text is filed, or else where it would be. */
  private int slotOf(String text) {
    int hash = HashCommon.murmurHash3(text.hashCode());
    for (int slot = hash; ; slot++) {
      int entry = byHash[slot & (byHash.length - 1)];
      if (entry == 0
          || (((entry ^ hash) & ~CODE) == 0 && texts[(entry & CODE) - KNOWN].equals(text))) {
        return slot & (byHash.length - 1);
      }
    }
  }

  private void fileLast() {
    boolean isAfresh = size == 1 || byHash.length < 2 * texts.length;
    byHash = isAfresh ? new int[2 * texts.length] : byHash;
    for (int number = isAfresh ? 0 : size - 1; number < size; number++) {
      byHash[slotOf(texts[number])] =
          (HashCommon.murmurHash3(texts[number].hashCode()) & ~CODE) | (KNOWN + number);
    }
  }

  String read(MessageReader in) {
    int code = (int) in.within(in.rank(codes, 0), 0, KNOWN + size - 1L);
    return code >= KNOWN ? texts[code - KNOWN] : code == LONG ? readLong(in) : readShort(in);
  }

  private static void writeLong(MessageWriter out, String text) {
    int known = out.longTexts.size();
    int number = out.longTexts.getOrDefault(text, known);
    out.number((long) known - number);
    if (number == known) {
      out.longTexts.put(text, number);
      out.bytes.writeText(text);
    }
  }

  private static String readLong(MessageReader in) {
    int known = in.longTexts.size();
    int number = known - (int) in.within(in.number(), 0, known);
    if (number == known) {
      in.longTexts.add(in.bytes.readText());
    }
    return in.longTexts.get(number);
  }

  private void writeShort(MessageWriter out, String text) {
    int pattern = 0;
    while (pattern < patterns.length - 1 && stemOf(text, patterns[pattern]) < LEAST_STEM) {
      pattern++;
    }
    int stem = stemOf(text, patterns[pattern]);
    out.nibble(choices, 0, pattern);
    out.symbol(stems, Math.min(pattern, 1), stem);
    int kind = stem < LEAST_STEM ? 0 : 1;
    out.symbol(lengths, kind, text.length());
    for (int at = stem; at < text.length(); at++) {
      out.octet(characters, kind, Math.min(text.charAt(at), WIDE_CHARACTER));
      if (text.charAt(at) >= WIDE_CHARACTER) {
        out.bits(text.charAt(at), Character.SIZE);
      }
    }
    add(text, pattern, stem);
  }

  private String readShort(MessageReader in) {
    int pattern = (int) in.within(in.nibble(choices, 0), 0, patterns.length - 1L);
    int stem =
        (int) in.within(in.symbol(stems, Math.min(pattern, 1)), 0, patterns[pattern].length());
    int kind = stem < LEAST_STEM ? 0 : 1;
    char[] text = new char[(int) in.within(in.symbol(lengths, kind), stem, LONGEST_SHORT)];
    patterns[pattern].getChars(0, stem, text, 0);
    for (int at = stem; at < text.length; at++) {
      int octet = in.octet(characters, kind);
      text[at] = (char) (octet == WIDE_CHARACTER ? in.bits(Character.SIZE) : octet);
    }
    add(new String(text), pattern, stem);
    return texts[size - 1];
  }

  private static int stemOf(String text, String pattern) {
    int stem = 0;
    int most = Math.min(text.length(), pattern.length());
    while (stem < most && text.charAt(stem) == pattern.charAt(stem)) {
      stem++;
    }
    return stem;
  }

  private void add(String text, int pattern, int stem) {
    int place = stem < LEAST_STEM ? patterns.length - 1 : Math.max(pattern - 1, 0);
    patterns[Math.max(pattern, place)] = patterns[place];
    patterns[place] = text;
    if (size == MOST_TEXTS) {
      size = 0;

    } else if (size == texts.length) {
      texts = Arrays.copyOf(texts, Math.max(4, 2 * size));
    }
    texts[size++] = text;
  }
}

package obligo.storage.copies;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * Spells out a column's new texts. Each begins with part of the one before. The rest is a number in
 * the smallest alphabet that has its letters, since that is what keys are; or else it is learnt.
 */
final class Spelling {
  private static final String DIGITS = "0123456789";
  private static final String LOWER = "abcdefghijklmnopqrstuvwxyz";
  private static final String UPPER = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  private static final Alphabet[] ALPHABETS = {
    new Alphabet(DIGITS, 9),
    new Alphabet(DIGITS + "abcdef", 7),
    new Alphabet(DIGITS + "ABCDEF", 7),
    new Alphabet(DIGITS + "abcdef-", 7),
    new Alphabet(DIGITS + LOWER, 5),
    new Alphabet(DIGITS + UPPER, 5),
    new Alphabet(DIGITS + LOWER + UPPER + "-_", 5)
  };

  /** For each byte, a bit for each alphabet that has it. */
  private static final int[] ALPHABETS_WITH = new int[256];

  static {
    for (int i = 0; i < ALPHABETS.length; i++) {
      for (byte letter : ALPHABETS[i].letters) {
        ALPHABETS_WITH[letter] |= 1 << i;
      }
    }
  }

  private static final class Alphabet {
    private final byte[] letters;
    private final byte[] values = new byte[128];

    /** The bits that so many letters take, up to as many as are coded together. */
    private final int[] widths;

    Alphabet(String all, int together) {
      letters = all.getBytes(US_ASCII);
      for (int i = 0; i < letters.length; i++) {
        values[letters[i]] = (byte) i;
      }
      widths = new int[together + 1];
      long limit = 1;
      for (int i = 1; i <= together; i++) {
        limit *= letters.length;
        widths[i] = Long.SIZE - Long.numberOfLeadingZeros(limit - 1);
      }
    }

    void code(Coder coder, byte[] text, int from) {
      for (int at = from; at < text.length; at += widths.length - 1) {
        int count = Math.min(widths.length - 1, text.length - at);
        int number = 0;
        for (int i = at + count - 1; !coder.reads && i >= at; i--) {
          number = number * letters.length + values[text[i]];
        }
        number = (int) coder.plain(number, widths[count]);
        for (int i = at; coder.reads && i < at + count; i++) {
          int rest = number / letters.length;
          text[i] = letters[number - rest * letters.length];
          number = rest;
        }
      }
    }
  }

  private final Coder.Numbers lengths = new Coder.Numbers(6);
  private final Coder.Numbers shares = new Coder.Numbers(6);
  private final short[] alphabetOdds = new short[8];
  private final short[] letterOdds = new short[256];
  private byte[] last = {};

  /** Gives the text, and keeps hold of it. */
  byte[] code(Coder coder, byte[] given) {
    int length = coder.below(lengths, Shape.MOST_EVENT_BYTES, given.length);
    byte[] text = coder.reads ? new byte[length] : given;
    int differs = coder.reads ? 0 : Arrays.mismatch(text, last);
    int shared =
        coder.below(shares, Math.min(length, last.length) + 1, differs < 0 ? length : differs);
    System.arraycopy(last, 0, text, 0, shared);
    int fitting = -1;
    for (int i = shared; !coder.reads && i < length; i++) {
      fitting &= ALPHABETS_WITH[text[i] & 255];
    }
    int alphabet =
        coder.tree(
            alphabetOdds, 0, 3, Math.min(ALPHABETS.length, Integer.numberOfTrailingZeros(fitting)));
    if (alphabet < ALPHABETS.length) {
      ALPHABETS[alphabet].code(coder, text, shared);
    } else {
      for (int i = shared; i < length; i++) {
        text[i] = (byte) coder.tree(letterOdds, 0, Byte.SIZE, text[i]);
      }
    }
    last = text;
    return text;
  }
}

package obligo.protocol;

import obligo.model.Event;
import obligo.planner.Values;

/**
 * Codes the arguments or the reports of one direction of a session. Values with as many words and
 * texts have one <b>layout</b>. Rows about one key are mostly about one event, so they repeat
 * values.
 *
 * <pre>
 * value = form, and nothing if the form tells how many words or texts ago this key had it; or else
 *         a learnt number | its complement | 64 bits | a {@linkplain TextCodec text}
 * </pre>
 */
final class ValuesCodec {
  /** The layout of no values. */
  static final long EMPTY = 0;

  private static final int MOST_VALUES = 1 << 16;

  /** So many of a key's last words can be repeated, and as many texts. */
  private static final int KEPT = 4;

  // The forms. A text that is no repeat is plain.
  private static final int PLAIN = 0;
  private static final int NEGATIVE = 1;
  private static final int WIDE = 2;
  private static final int REPEAT = 3;

  /** A word that needs more bits than this is taken for random. */
  private static final int NARROW_BITS = 56;

  /** Words are told apart by their kind and place, hashed, and by the class of the last there. */
  private static final int SLOTS = 64;

  private static final int CLASSES = 4;

  private final TextCodec spellings = new TextCodec();
  private final Odds forms = new Odds(3 * (CLASSES + 1));
  private final Odds numbers = new Odds(CLASSES);
  private final long[] words = new long[KEPT];
  private final String[] texts = new String[KEPT];

  /** By slot, a bit each for whether the last word had over 24 bits, and whether it was wide. */
  private long wereLong;

  private long wereWide;
  private int wordCount;
  private int textCount;

  static long layoutOf(Values values) {
    return layoutOf(values.words().length, values.texts().length);
  }

  static long layoutOf(int words, int texts) {
    return words | (long) texts << Integer.SIZE;
  }

  static void writeLayout(MessageWriter out, long layout) {
    out.number(wordsOf(layout));
    out.number(textsOf(layout));
  }

  static long readLayout(MessageReader in) {
    long words = in.within(in.number(), 0, MOST_VALUES);
    return words | in.within(in.number(), 0, MOST_VALUES) << Integer.SIZE;
  }

  long prefetch() {
    return forms.prefetch() + numbers.prefetch() + words[0] + texts.length + spellings.prefetch();
  }

  /** Both ends call this before the values of another key. */
  void beginKey() {
    wordCount = 0;
    textCount = 0;
  }

  /** The reader must know the layout, and the kind: any number that like values tend to share. */
  void write(MessageWriter out, Values values, int kind) {
    for (int i = 0; i < values.words().length; i++) {
      write(out, values.words()[i], slotOf(kind, i));
    }
    for (String text : values.texts()) {
      int ago = 0;
      int kept = Math.min(textCount, KEPT);
      while (ago < kept && !texts[(textCount - 1 - ago) % KEPT].equals(text)) {
        ago++;
      }
      if (kept > 0) {
        out.nibble(forms, contextOf(CLASSES, textCount), ago < kept ? REPEAT + ago : PLAIN);
      }
      if (ago == kept) {
        spellings.write(out, text);
        texts[textCount++ % KEPT] = text;
      }
    }
  }

  private void write(MessageWriter out, long word, int slot) {
    int ago = 0;
    int kept = Math.min(wordCount, KEPT);
    while (ago < kept && words[(wordCount - 1 - ago) % KEPT] != word) {
      ago++;
    }
    int form =
        ago < kept
            ? REPEAT + ago
            : widthOf(word) > NARROW_BITS ? WIDE : word < 0 ? NEGATIVE : PLAIN;
    out.nibble(forms, contextOf(classAt(slot), wordCount), form);
    if (form == WIDE) {
      out.bits(word, Long.SIZE);
    } else if (form < WIDE) {
      out.number(numbers, classAt(slot), word < 0 ? ~word : word);
    }
    note(word, slot, form);
  }

  Values read(MessageReader in, long layout, int kind) {
    if (layout == EMPTY) {
      return Values.NONE;
    }
    long[] ofRow = wordsOf(layout) == 0 ? Values.NONE.words() : new long[wordsOf(layout)];
    for (int i = 0; i < ofRow.length; i++) {
      ofRow[i] = readWord(in, slotOf(kind, i));
    }
    String[] all = textsOf(layout) == 0 ? Event.NO_TEXTS : new String[textsOf(layout)];
    for (int i = 0; i < all.length; i++) {
      all[i] = readText(in);
    }
    return new Values(ofRow, all);
  }

  private long readWord(MessageReader in, int slot) {
    int form = in.nibble(forms, contextOf(classAt(slot), wordCount));
    long word =
        switch (form) {
          case PLAIN, NEGATIVE -> in.number(numbers, classAt(slot)) ^ -form;
          case WIDE -> in.bits(Long.SIZE);
          default -> words[repeated(in, form, wordCount)];
        };
    note(word, slot, form);
    return word;
  }

  private String readText(MessageReader in) {
    int form = textCount == 0 ? PLAIN : in.nibble(forms, contextOf(CLASSES, textCount));
    if (form != PLAIN) {
      return texts[repeated(in, form, textCount)];
    }
    String text = spellings.read(in);
    texts[textCount++ % KEPT] = text;
    return text;
  }

  private static int repeated(MessageReader in, int form, int count) {
    int ago = (int) in.within(form, REPEAT, REPEAT + Math.min(count, KEPT) - 1L) - REPEAT;
    return (count - 1 - ago) % KEPT;
  }

  private void note(long word, int slot, int form) {
    if (form < REPEAT) {
      words[wordCount++ % KEPT] = word;
    }
    long bit = 1L << slot;
    wereLong = widthOf(word) > Integer.SIZE - Byte.SIZE ? wereLong | bit : wereLong & ~bit;
    wereWide = widthOf(word) > NARROW_BITS ? wereWide | bit : wereWide & ~bit;
  }

  private int classAt(int slot) {
    return (int) ((wereLong >>> slot & 1) + 2 * (wereWide >>> slot & 1));
  }

  private static int slotOf(int kind, int place) {
    return (3 * kind + place) % SLOTS;
  }

  private static int contextOf(int ofClass, int earlier) {
    return 3 * ofClass + Math.min(earlier, 2);
  }

  private static int widthOf(long word) {
    return Long.SIZE - Long.numberOfLeadingZeros(word < 0 ? ~word : word);
  }

  private static int wordsOf(long layout) {
    return (int) layout;
  }

  private static int textsOf(long layout) {
    return (int) (layout >>> Integer.SIZE);
  }
}

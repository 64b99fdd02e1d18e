package obligo.protocol;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import obligo.model.Event;
import obligo.planner.Values;

/**
 * Codes the arguments or the reports of one direction of a session. Values with as many words and
 * texts have one <b>layout</b>, whose places each learn their own odds. Rows about one key are
 * mostly about one event, so they repeat values.
 *
 * <pre>
 * word = [which word of the row before it is, or 0], its sign, the number
 * text = [the same], 0: long | 1: short and new, see {@link TextCodec} | 2 + its number
 * long = 0, its bytes | how many long texts ago this message had it
 * </pre>
 */
final class ValuesCodec {
  /** The layout of no values. */
  static final long EMPTY = 0;

  private static final int MOST_TEXTS = 1 << 10;
  private static final int LONG_TEXT = 0;
  private static final int NEW_TEXT = 1;
  private static final int KNOWN_TEXT = 2;
  private static final int MOST_VALUES = 1 << 16;

  /** Layouts and places are told apart up to so many words, and as many texts. */
  private static final int FEW = 3;

  private static final int CONTEXTS = FEW * FEW * 2 * FEW;

  private final List<String> texts = new ArrayList<>();
  private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>(0);
  private final Contexts odds = new Contexts(CONTEXTS);
  private final Odds signs = new Odds();
  private final TextCodec spellings = new TextCodec(CONTEXTS);
  private final Odds wordRepeats = new Odds();
  private final Odds textRepeats = new Odds();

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

  /** The reader must know the layout, and which values were last sent with this key. */
  void write(MessageWriter out, Values values, Values before) {
    long layout = layoutOf(values);
    for (int i = 0; i < values.words().length; i++) {
      long word = values.words()[i];
      int repeat = before.words().length;
      while (repeat > 0 && before.words()[repeat - 1] != word) {
        repeat--;
      }
      if (before.words().length > 0) {
        out.number(wordRepeats, repeat);
      }
      if (repeat == 0) {
        out.number(odds.get(contextOf(layout, i, 0)), out.flag(signs, word < 0) ? ~word : word);
      }
    }
    for (int i = 0; i < values.texts().length; i++) {
      String text = values.texts()[i];
      int repeat = before.texts().length;
      while (repeat > 0 && !before.texts()[repeat - 1].equals(text)) {
        repeat--;
      }
      if (before.texts().length > 0) {
        out.number(textRepeats, repeat);
      }
      if (repeat == 0) {
        write(out, text, contextOf(layout, i, FEW));
      }
    }
  }

  private void write(MessageWriter out, String text, int context) {
    int code = text.length() > TextCodec.LONGEST ? LONG_TEXT : numbers.getOrDefault(text, NEW_TEXT);
    out.number(odds.get(context), code);
    if (code == LONG_TEXT) {
      writeLong(out, text);
    } else if (code == NEW_TEXT) {
      spellings.write(out, text, context);
      add(text);
      numbers.put(text, KNOWN_TEXT + texts.size() - 1);
    }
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

  Values read(MessageReader in, long layout, Values before) {
    if (layout == EMPTY) {
      return Values.NONE;
    }
    long[] words = new long[wordsOf(layout)];
    for (int i = 0; i < words.length; i++) {
      int repeat = readRepeat(in, wordRepeats, before.words().length);
      words[i] =
          repeat > 0 ? before.words()[repeat - 1] : readWord(in, odds.get(contextOf(layout, i, 0)));
    }
    int count = textsOf(layout);
    String[] all = count == 0 ? Event.NO_TEXTS : new String[count];
    for (int i = 0; i < count; i++) {
      int repeat = readRepeat(in, textRepeats, before.texts().length);
      all[i] = repeat > 0 ? before.texts()[repeat - 1] : readText(in, contextOf(layout, i, FEW));
    }
    return new Values(words, all);
  }

  private long readWord(MessageReader in, Odds ofPlace) {
    return in.flag(signs) ? ~in.number(ofPlace) : in.number(ofPlace);
  }

  private static int readRepeat(MessageReader in, Odds repeats, int choices) {
    return choices == 0 ? 0 : (int) in.within(in.number(repeats), 0, choices);
  }

  private String readText(MessageReader in, int context) {
    int code = (int) in.within(in.number(odds.get(context)), 0, KNOWN_TEXT + texts.size() - 1L);
    if (code >= KNOWN_TEXT) {
      return texts.get(code - KNOWN_TEXT);
    }
    if (code == LONG_TEXT) {
      return readLong(in);
    }
    add(spellings.read(in, context));
    return texts.getLast();
  }

  private void add(String text) {
    if (texts.size() == MOST_TEXTS) {
      texts.clear();
      numbers.clear();
    }
    texts.add(text);
  }

  private static int wordsOf(long layout) {
    return (int) layout;
  }

  private static int textsOf(long layout) {
    return (int) (layout >>> Integer.SIZE);
  }

  private static int contextOf(long layout, int place, int firstPlace) {
    int kind = Math.min(wordsOf(layout), FEW - 1) * FEW + Math.min(textsOf(layout), FEW - 1);
    return kind * 2 * FEW + firstPlace + Math.min(place, FEW - 1);
  }
}

package obligo.protocol;

import java.util.Arrays;

/**
 * Spells the short texts of one direction of a session. The values of a field tend to begin alike,
 * and to end in digits. So a text borrows its start from the last one of its kind, and each other
 * character is predicted from the one before.
 *
 * <pre>
 * text = how much of the last it begins with, (1 + a character)*, 0
 * </pre>
 */
final class TextCodec {
  static final int LONGEST = 32;

  private static final int END = 0;

  /** Letters share so many contexts. The others are for how many digits have come in a row. */
  private static final int LETTERS = 32;

  private static final int DIGITS = 12;

  private final String[] lastOfKind;
  private final Odds stems = new Odds();
  private final Contexts characters = new Contexts(LETTERS + DIGITS);

  TextCodec(int kinds) {
    lastOfKind = new String[kinds];
    Arrays.fill(lastOfKind, "");
  }

  void write(MessageWriter out, String text, int kind) {
    String last = lastOfKind[kind];
    int stem = 0;
    while (stem < Math.min(text.length(), last.length())
        && text.charAt(stem) == last.charAt(stem)) {
      stem++;
    }
    out.symbol(stems, stem);
    for (int at = stem; at < text.length(); at++) {
      out.symbol(oddsAfter(text, at), text.charAt(at) + 1);
    }
    out.symbol(oddsAfter(text, text.length()), END);
    lastOfKind[kind] = text;
  }

  String read(MessageReader in, int kind) {
    String last = lastOfKind[kind];
    var text = new StringBuilder();
    text.append(last, 0, (int) in.within(in.symbol(stems), 0, last.length()));
    for (int next; (next = in.symbol(oddsAfter(text, text.length()))) != END; ) {
      text.append((char) in.within(next - 1L, 0, Character.MAX_VALUE));
      var _ = in.within(text.length(), 0, LONGEST);
    }
    lastOfKind[kind] = text.toString();
    return lastOfKind[kind];
  }

  private Odds oddsAfter(CharSequence text, int length) {
    int digits = 0;
    while (digits < Math.min(length, DIGITS) && isDigit(text.charAt(length - 1 - digits))) {
      digits++;
    }
    int letter = length == 0 ? 0 : text.charAt(length - 1) % LETTERS;
    return characters.get(digits > 0 ? LETTERS + digits - 1 : letter);
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}

package obligo.language.compiler;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** What the text of a token stands for. */
final class Tokens {
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  private Tokens() {}

  /** The text of something that is a single token, such as a name. */
  static String word(ParserRuleContext context) {
    return context.getStart().getText();
  }

  /** As {@code file:line:column}. */
  static String where(Token token) {
    String file = token.getInputStream().getSourceName();
    return file + ":" + token.getLine() + ":" + (token.getCharPositionInLine() + 1);
  }

  static long integer(Token token) {
    try {
      return Long.parseLong(token.getText());
    } catch (NumberFormatException _) {
      throw new Mistake(
          token, "this number does not fit in a signed 64-bit int; use a smaller one");
    }
  }

  /** Reads a string as JSON does. */
  static String string(Token token) {
    String quoted = token.getText();
    var text = new StringBuilder(quoted.length());
    int at = 1;
    while (at < quoted.length() - 1) {
      char next = quoted.charAt(at++);
      if (next < ' ') {
        throw new Mistake(token, "this string holds a control character; escape it, as in \\t");
      } else if (next != '\\') {
        text.append(next);
      } else if (ESCAPES.indexOf(quoted.charAt(at)) >= 0) {
        text.append(ESCAPED.charAt(ESCAPES.indexOf(quoted.charAt(at++))));
      } else if (isUnicodeEscape(quoted, at)) {
        text.append((char) HexFormat.fromHexDigits(quoted, at + 1, at + 5));
        at += 5;
      } else {
        throw new Mistake(token, "this string has an escape that JSON lacks; write \\ as \\\\");
      }
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new Mistake(token, "this string holds half a surrogate pair; add the other half");
    }
    return text.toString();
  }

  private static boolean isUnicodeEscape(String quoted, int at) {
    return quoted.charAt(at) == 'u'
        && at + 5 < quoted.length()
        && quoted.substring(at + 1, at + 5).chars().allMatch(HexFormat::isHexDigit);
  }
}

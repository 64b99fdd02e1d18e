package obligo.language.compiler;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.LiteralContext;
import obligo.model.DeclaredType;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/** What the text of a token stands for. */
final class Tokens {
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final Map<String, TimeUnit> UNITS =
      Map.of(
          "ms",
          TimeUnit.MILLISECONDS,
          "s",
          TimeUnit.SECONDS,
          "m",
          TimeUnit.MINUTES,
          "h",
          TimeUnit.HOURS,
          "d",
          TimeUnit.DAYS);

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
    return integer(token.getText(), token);
  }

  private static long integer(String digits, Token token) {
    try {
      return Long.parseLong(digits);
    } catch (NumberFormatException _) {
      throw new Mistake(
          token, "this number does not fit in a signed 64-bit int; use a smaller one");
    }
  }

  static boolean isNumber(Token token) {
    return token.getType() == OblParser.INT || token.getType() == OblParser.DECIMAL;
  }

  static boolean isBool(Token token) {
    return token.getText().equals("true") || token.getText().equals("false");
  }

  /** An int or a decimal, with the scale that it is written with. */
  static BigDecimal number(Token token) {
    if (token.getType() == OblParser.INT) {
      return BigDecimal.valueOf(integer(token));
    }
    String text = token.getText();
    int scale = text.length() - 1 - text.indexOf('.');
    if (scale > DeclaredType.MAX_SCALE) {
      throw new Mistake(token, "a decimal has at most 18 digits after the point; shorten it");
    }
    return BigDecimal.valueOf(integer(text.replace(".", ""), token), scale);
  }

  static long millis(Token duration) {
    String text = duration.getText();
    String unit = text.replaceAll("[-0-9]", "");
    long count = integer(text.substring(0, text.length() - unit.length()), duration);
    try {
      return Math.multiplyExact(count, Objects.requireNonNull(UNITS.get(unit)).toMillis(1));
    } catch (ArithmeticException _) {
      throw new Mistake(duration, "this duration is too long; shorten it");
    }
  }

  /** The one token of a literal. The grammar also admits fields, so that this can say why not. */
  static Token literal(LiteralContext literal) {
    if (literal.path() != null && literal.path().getChildCount() > 1) {
      throw new Mistake(literal, "a list holds literals only; compare with == and join with or");
    }
    return literal.getStart();
  }

  /** Something as it is written, on one line. */
  static String source(ParserRuleContext context) {
    var span = Interval.of(context.getStart().getStartIndex(), context.getStop().getStopIndex());
    return context.getStart().getInputStream().getText(span).replace('\n', ' ').replace('\r', ' ');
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

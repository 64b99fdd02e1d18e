package obligo.language.compiler;

import static obligo.language.syntax.OblParser.AGGREGATE;
import static obligo.language.syntax.OblParser.BINDER;
import static obligo.language.syntax.OblParser.HAS;
import static obligo.language.syntax.OblParser.NAME;
import static obligo.language.syntax.OblParser.NOT;
import static obligo.language.syntax.OblParser.ORDER;
import static obligo.language.syntax.OblParser.PARAMETER;
import static obligo.language.syntax.OblParser.STRING;
import static obligo.language.syntax.OblParser.SUBJECT;
import static obligo.language.syntax.OblParser.TRUTH;
import static obligo.language.syntax.OblParser.VALUE_BRACKET;

import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.WritableToken;

/**
 * No word is reserved, and a bracket may hold a formula or a value. Where a formula, a test or a
 * factor begins, this gives the next token the type that its followers call for, so that the parser
 * can decide by that token alone.
 */
record Lookahead(TokenStream tokens) {
  private static final Set<String> OPERATORS =
      Set.of("==", "!=", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", ".");
  private static final Set<String> SUMMARIES = Set.of("sum", "min", "max", "distinct");

  void atFormula() {
    if (!isWord(1)) {
      atBracket();
    } else if (operatorAt(2)) {
      retype(1, beginsAtom() ? SUBJECT : NAME);
    } else if (beginsAggregate()) {
      retype(1, AGGREGATE);
    } else if (!Declarations.BEGIN_A_FORMULA.contains(text(1))) {
      retype(1, beginsAtom() ? SUBJECT : keywordOfFormula());
    }
  }

  void atAtom() {
    if (isWord(1)) {
      retype(1, SUBJECT);
    }
  }

  void inAggregate() {
    if (!is(afterPath(1), "of")) {
      atAtom();
    }
  }

  void atCheck() {
    if (!isWord(1)) {
      atBracket();
    } else {
      retype(1, operatorAt(2) ? NAME : keywordOfCheck());
    }
  }

  void atFactor() {
    if (isWord(1)) {
      retype(1, beginsAggregate() ? AGGREGATE : NAME);
    } else if (is(1, "(")) {
      retype(1, VALUE_BRACKET);
    }
  }

  private int keywordOfFormula() {
    return switch (text(1)) {
      case "true", "false" -> TRUTH;
      case "some", "every" -> BINDER;
      case "has" -> HAS;
      case "from" -> tokens.LA(1);
      default -> SUBJECT;
    };
  }

  private int keywordOfCheck() {
    return switch (text(1)) {
      case "not" -> NOT;
      case "before", "after" -> ORDER;
      case "has" -> HAS;
      default -> NAME;
    };
  }

  private void atBracket() {
    if (!is(1, "(")) {
      return;
    }
    int ahead = 2;
    for (int depth = 1; depth > 0; ahead++) {
      // No value holds these, so a bracket that is never closed is followed only to the next rule.
      if (tokens.LA(ahead) == Token.EOF
          || depth > DeclarationReader.MAX_NESTING + 2
          || is(ahead, ":")
          || (is(ahead, "on") && is(ahead + 2, "expect") && isWord(ahead + 1))) {
        return;
      }
      depth += is(ahead, "(") ? 1 : is(ahead, ")") ? -1 : 0;
    }
    if (operatorAt(ahead)) {
      retype(1, VALUE_BRACKET);
    }
  }

  private boolean operatorAt(int ahead) {
    return switch (text(ahead)) {
      case "in" -> is(ahead + 1, "[");
      case "not" -> is(ahead + 1, "in") && is(ahead + 2, "[");
      case "like" -> tokens.LA(ahead + 1) == STRING || tokens.LA(ahead + 1) == PARAMETER;
      case String symbol -> OPERATORS.contains(symbol);
    };
  }

  private boolean beginsAtom() {
    int ahead = afterPath(1);
    return is(ahead, "(") || is(ahead, "at");
  }

  /** One whose window is missing counts too, so that the checker can ask for it. */
  private boolean beginsAggregate() {
    if (is(1, "nodes") || is(1, "count")) {
      return is(2, "(") || is(2, "[");
    }
    return SUMMARIES.contains(text(1))
        && (is(2, "[") || (is(2, "(") && is(afterPath(3), "of") && !operatorAt(afterPath(3) + 1)));
  }

  private int afterPath(int start) {
    int ahead = start + 1;
    while (is(ahead, ".")) {
      ahead += 2;
    }
    return ahead;
  }

  private boolean isWord(int ahead) {
    char first = text(ahead).charAt(0);
    return first == '_' || (first < 128 && Character.isLetter(first));
  }

  private boolean is(int ahead, String text) {
    return text(ahead).equals(text);
  }

  /** A token would cut its text from the file anew at each call. */
  private String text(int ahead) {
    var token = (WritableToken) tokens.LT(ahead);
    token.setText(token.getText());
    return token.getText();
  }

  private void retype(int ahead, int type) {
    ((WritableToken) tokens.LT(ahead)).setType(type);
  }
}

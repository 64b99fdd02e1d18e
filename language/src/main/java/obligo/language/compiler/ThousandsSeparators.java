package obligo.language.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import obligo.language.BadRules;
import obligo.language.RuleFile;
import obligo.language.syntax.OblLexer;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/**
 * Refuses a list such as {@code [1,200, 10,000]} or {@code [9,99, 19,99]}, which the grammar reads
 * as four numbers. This is no part of compiling, because rules that a cluster has stored must
 * always compile.
 */
public final class ThousandsSeparators {
  private static final Pattern SUSPECT = Pattern.compile("\\d,\\d{2,3}(?!\\w)");
  private static final Pattern GROUPED =
      Pattern.compile("-?\\d{1,3},\\d{3}(\\.\\d+)?|-?\\d+,\\d{2}");

  private ThousandsSeparators() {}

  /** Throws {@link BadRules} for the first such list in a file. */
  public static void refuse(RuleFile source) {
    if (!SUSPECT.matcher(source.text()).find()) {
      return;
    }
    var lexer = new OblLexer(CharStreams.fromString(source.text(), source.name()));
    String last = "";
    for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
      if (last.equals("in") && token.getText().equals("[")) {
        check(restOfList(lexer));
      }
      last = token.getText();
    }
  }

  private static List<Token> restOfList(OblLexer lexer) {
    List<Token> list = new ArrayList<>();
    for (Token token = lexer.nextToken();
        token.getType() != Token.EOF && !token.getText().equals("]");
        token = lexer.nextToken()) {
      list.add(token);
    }
    return list;
  }

  /**
   * {@code [100,200,300]} passes: no group has a leading zero, and no comma has a space after it.
   */
  private static void check(List<Token> list) {
    Token grouped = null;
    boolean meant = false;
    for (int comma = 1; comma + 1 < list.size(); comma += 2) {
      Token left = list.get(comma - 1);
      Token right = list.get(comma + 1);
      if (right.getStartIndex() != left.getStopIndex() + 2) {
        meant |= right.getLine() == left.getLine();
      } else if (GROUPED.matcher(left.getText() + "," + right.getText()).matches()) {
        grouped = grouped == null ? left : grouped;
        meant |= right.getText().startsWith("0");
      }
    }
    if (grouped != null && meant) {
      String message =
          "a comma in a list begins another number; write thousands without one, as in 1200,"
              + " and decimals with a point, or put a space after every comma";
      throw new BadRules(List.of(new Mistake(grouped, message).diagnostic()));
    }
  }
}

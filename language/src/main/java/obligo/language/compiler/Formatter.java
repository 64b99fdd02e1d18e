package obligo.language.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import obligo.language.BadRules;
import obligo.language.Diagnostic;
import obligo.language.RuleFile;
import obligo.language.Scenario;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.BracketedContext;
import obligo.language.syntax.OblParser.CheckContext;
import obligo.language.syntax.OblParser.ExpectationContext;
import obligo.language.syntax.OblParser.FactorContext;
import obligo.language.syntax.OblParser.ForEachContext;
import obligo.language.syntax.OblParser.LabelContext;
import obligo.language.syntax.OblParser.RuleDeclarationContext;
import obligo.language.syntax.OblParser.StepContext;
import obligo.language.syntax.OblParser.WindowContext;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/**
 * Rewrites only what lies between tokens, so it cannot change a meaning. Each clause gets its own
 * line. Within a clause, the author's line breaks stay.
 */
public final class Formatter {
  private static final Set<String> TIGHT_AFTER = Set.of("(", "[", ".", "..");
  private static final Set<String> TIGHT_BEFORE = Set.of(")", "]", ",", ":", ".", "..", "?");

  /** Tokens count their positions in code points. */
  private final int[] text;

  private final StringBuilder out = new StringBuilder();
  private int position;
  private int brackets;
  private boolean tightAfter;
  private boolean afterBlock;

  private Formatter(String text) {
    this.text = text.codePoints().toArray();
  }

  public static String format(RuleFile source) {
    var formatter = new Formatter(source.text());
    List<Diagnostic> diagnostics =
        source.name().toLowerCase(Locale.ROOT).endsWith(Scenario.EXTENSION)
            ? DeclarationReader.readScenarios(source, formatter::declaration)
            : DeclarationReader.readRules(source, formatter::declaration);
    if (!diagnostics.isEmpty()) {
      throw new BadRules(diagnostics);
    }
    // Spaces after its commas would turn a list that is refused into a wrong one.
    ThousandsSeparators.refuse(source);
    formatter.comments(formatter.linesUpTo(formatter.text.length), "", false);
    return formatter.out.isEmpty() ? "" : formatter.out.toString().stripTrailing() + "\n";
  }

  private void declaration(ParserRuleContext declaration) {
    Token first = declaration.getStart();
    boolean isBlock = first.getType() == OblParser.RULE || first.getType() == OblParser.SCENARIO;
    boolean setApart = !out.isEmpty() && (isBlock || afterBlock);
    comments(linesUpTo(first.getStartIndex()), "", setApart);
    afterBlock = isBlock;
    List<TerminalNode> tokens = new ArrayList<>();
    collect(declaration, tokens);
    write(tokens.getFirst());
    tokens.stream().skip(1).forEach(this::continueWith);
  }

  private static void collect(ParseTree tree, List<TerminalNode> tokens) {
    if (tree instanceof TerminalNode token) {
      tokens.add(token);
    }
    for (int i = 0; i < tree.getChildCount(); i++) {
      collect(tree.getChild(i), tokens);
    }
  }

  private void continueWith(TerminalNode token) {
    List<String> between = linesUpTo(token.getSymbol().getStartIndex());
    String word = token.getText();
    if (word.equals(")") || word.equals("]")) {
      brackets--;
    }
    boolean beginsClause = beginsClause(token);
    if (beginsClause || between.size() > 1) {
      String indent = " ".repeat(beginsClause ? 2 : 4 + 2 * brackets);
      comments(between, indent, false);
      out.append(indent);
    } else if (!tightAfter && !isTightBefore(token)) {
      out.append(' ');
    }
    if (word.equals("(") || word.equals("[")) {
      brackets++;
    }
    write(token);
  }

  private void write(TerminalNode token) {
    String word = token.getText();
    out.append(word);
    position = token.getSymbol().getStopIndex() + 1;
    tightAfter =
        TIGHT_AFTER.contains(word)
            || (word.equals(",") && token.getParent() instanceof WindowContext);
  }

  private static boolean isTightBefore(TerminalNode token) {
    return switch (token.getText()) {
      case "(" ->
          !(token.getParent() instanceof BracketedContext
              || token.getParent() instanceof CheckContext
              || token.getParent() instanceof FactorContext);
      case "[" -> token.getParent() instanceof WindowContext;
      default -> TIGHT_BEFORE.contains(token.getText());
    };
  }

  private static boolean beginsClause(TerminalNode token) {
    return switch (token.getParent()) {
      case RuleDeclarationContext _ -> token.getSymbol().getType() != OblParser.STRING;
      case ParserRuleContext parent when !parent.getStart().equals(token.getSymbol()) -> false;
      case ForEachContext _, LabelContext _, ExpectationContext _ -> true;
      case ParseTree parent ->
          parent.getParent() instanceof StepContext step
              && step.getStart().equals(token.getSymbol());
    };
  }

  /** What lies before the next token: for each line a comment, or nothing. */
  private List<String> linesUpTo(int end) {
    String between = new String(text, position, end - position);
    return List.of(between.split("\r\n|\r|\n", -1)).stream()
        .map(line -> line.contains("#") ? line.substring(line.indexOf('#')).stripTrailing() : "")
        .toList();
  }

  /** Ends the line, and writes the comments. Only between declarations do empty lines stay. */
  private void comments(List<String> lines, String indent, boolean setApart) {
    int next = 0;
    if (!out.isEmpty()) {
      String trailing = lines.get(next++);
      out.append(trailing.isEmpty() ? "" : "  " + trailing).append('\n');
    }
    boolean emptyLine = setApart;
    for (; next < lines.size(); next++) {
      String comment = lines.get(next);
      if (comment.isEmpty()) {
        // The last line is not empty: the next token is on it.
        emptyLine |= indent.isEmpty() && !out.isEmpty() && next < lines.size() - 1;
      } else {
        out.append(emptyLine ? "\n" : "").append(indent).append(comment).append('\n');
        emptyLine = false;
      }
    }
    out.append(emptyLine ? "\n" : "");
  }
}

package obligo.language.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import obligo.language.Diagnostic;
import obligo.language.RuleFile;
import obligo.language.syntax.OblLexer;
import obligo.language.syntax.OblParser;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.RuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.UnbufferedTokenStream;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Parses a file one declaration at a time, so that the tree of a large file is never in memory. */
public final class DeclarationReader extends OblParser {
  /** Everything downstream walks formulas by recursion, and relies on this bound. */
  static final int MAX_NESTING = 200;

  private final Lookahead lookahead = new Lookahead(_input);
  private int nesting;

  private DeclarationReader(RuleFile source) {
    super(
        new UnbufferedTokenStream<>(
            new OblLexer(CharStreams.fromString(source.text(), source.name()))));
    setErrorHandler(new StopAtFirstError());
  }

  /** Hands over each declaration that parses, and returns a diagnostic for each that does not. */
  static List<Diagnostic> readRules(RuleFile source, Consumer<? super DeclarationContext> each) {
    var reader = new DeclarationReader(source);
    return reader.readAll(
        () -> each.accept(reader.declaration()), Set.of(EPOCH, EVENT, STATE, RULE));
  }

  /** The same for a file of scenarios. */
  public static List<Diagnostic> readScenarios(
      RuleFile source, Consumer<? super ScenarioContext> each) {
    var reader = new DeclarationReader(source);
    return reader.readAll(() -> each.accept(reader.wholeScenario()), Set.of(SCENARIO));
  }

  /** A stray word ends a scenario early, and is the mistake to report. */
  private ScenarioContext wholeScenario() {
    ScenarioContext scenario = scenario();
    if (_input.LA(1) != EOF && _input.LA(1) != SCENARIO) {
      throw new Mistake(
          getCurrentToken(),
          "expected a step, 'expect' or 'scenario' but found '%s'; %s"
              .formatted(getCurrentToken().getText(), form(scenario)));
    }
    return scenario;
  }

  private List<Diagnostic> readAll(Runnable readOne, Set<Integer> firstWords) {
    List<Diagnostic> diagnostics = new ArrayList<>();
    while (_input.LA(1) != EOF) {
      try {
        readOne.run();
      } catch (Mistake mistake) {
        diagnostics.add(mistake.diagnostic());
        // No word is reserved, so only one that begins a line is taken to begin a declaration.
        while (_input.LA(1) != EOF && !(firstWords.contains(_input.LA(1)) && beginsLine())) {
          _input.consume();
        }
      }
    }
    return diagnostics;
  }

  private boolean beginsLine() {
    return _input.LT(-1) == null || _input.LT(-1).getLine() < _input.LT(1).getLine();
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
    if (nests(context) && ++nesting > MAX_NESTING) {
      nesting--;
      throw new Mistake(
          getCurrentToken(),
          "this formula is nested more than " + MAX_NESTING + " deep; split it into several rules");
    }
    switch (ruleIndex) {
      case RULE_unary -> lookahead.atFormula();
      case RULE_atom -> lookahead.atAtom();
      case RULE_check -> lookahead.atCheck();
      case RULE_factor -> lookahead.atFactor();
      default -> {}
    }
    super.enterRule(context, state, ruleIndex);
  }

  /**
   * After these tokens the parser asks whether an optional part follows, before it enters a rule.
   */
  @Override
  public Token consume() {
    Token taken = super.consume();
    switch (_ctx) {
      case PrefixedContext _ -> lookahead.atFormula();
      case TestsContext _ when taken.getText().equals("(") -> lookahead.atCheck();
      case AggregateContext _ when taken.getText().equals("(") -> lookahead.inAggregate();
      default -> {}
    }
    return taken;
  }

  @Override
  public void exitRule() {
    if (nests(_ctx)) {
      nesting--;
    }
    super.exitRule();
  }

  /** Every cycle in the grammar passes through one of these, or is a rule that calls itself. */
  private static boolean nests(ParserRuleContext context) {
    return context instanceof UnaryContext
        || (context instanceof TestContext && context.parent instanceof CheckContext)
        || (context instanceof ValueContext && context.parent instanceof FactorContext)
        || (context instanceof AggregateContext && isInTest(context))
        || (context.parent != null && context.parent.getRuleIndex() == context.getRuleIndex());
  }

  private static boolean isInTest(@Nullable RuleContext context) {
    return context != null && (context instanceof TestContext || isInTest(context.parent));
  }

  /** Says what was expected, and shows the form of what was being read. */
  private Mistake unexpected() {
    Token found = getCurrentToken();
    if (found.getType() == STRAY && found.getText().equals("\"")) {
      return new Mistake(found, "this string does not end on its line; add the closing \"");
    }
    if (Tokens.isNumber(found) && found.getText().startsWith("-") && followsValue()) {
      return new Mistake(found, "this is a negative number; to subtract, put a space after the -");
    }
    String text = found.getType() == EOF ? "the end of the file" : "'" + found.getText() + "'";
    return new Mistake(found, "expected " + expected() + " but found " + text + "; " + form(_ctx));
  }

  private boolean followsValue() {
    ParseTree last = _ctx;
    while (!(last instanceof ValueContext) && last.getChildCount() > 0) {
      last = last.getChild(last.getChildCount() - 1);
    }
    return last instanceof ValueContext;
  }

  private String expected() {
    if (_ctx instanceof FactorContext && _ctx.getChildCount() == 0) {
      return "a value";
    }
    if (getExpectedTokens().contains(ORDER)) {
      return "a test";
    }
    if ((_ctx instanceof UnaryContext && _ctx.getChildCount() == 0)
        || getExpectedTokens().contains(TRUTH)) {
      return "a formula";
    }
    IntervalSet types = getExpectedTokens();
    List<String> words = new ArrayList<>();
    for (int type : types.toArray()) {
      String word = describe(type);
      boolean coveredByName = types.contains(NAME) && word.matches("'[a-z]+'");
      if (!coveredByName && !words.contains(word)) {
        words.add(word);
      }
    }
    return String.join(" or ", words);
  }

  private static String describe(int type) {
    return switch (type) {
      case NAME, SUBJECT -> "a name";
      case INT, DECIMAL -> "a number";
      case DURATION -> "a duration";
      case STRING -> "a string";
      case PARAMETER -> "a $parameter";
      default -> VOCABULARY.getDisplayName(type);
    };
  }

  private static String form(ParserRuleContext context) {
    return switch (context) {
      case DeclarationContext _ ->
          "begin a declaration, or join formulas with and, or, implies, until, unless or since";
      case EpochDeclarationContext _ -> "write: epoch 100ms";
      case EventDeclarationContext _ -> "write: event hold(id: uuid, amount: int)";
      case StateDeclarationContext _ -> "write: state primary(shard) from promoted to demoted";
      case RuleDeclarationContext _ -> "write: rule NAME \"description\" on TRIGGER expect FORMULA";
      case ForEachContext _ -> "write: for each shard in 0..9, or: for each code in [\"a\", \"b\"]";
      case LabelContext _ -> "write: label severity = \"page\"";
      case TriggerContext _ -> "write: on start, on epoch, or: on h: hold at regions";
      case WindowContext _ ->
          "write a window as [0,30] or [0,90s], in whole numbers of epochs, ms, s, m, h or d";
      case TestsContext _ -> "write tests as (id == h.id, currency in [\"EUR\", \"USD\"])";
      case AtomContext _ -> "write an atom as capture(id == h.id) at h.settle";
      case AggregateContext _ ->
          "write: nodes(ATOM), count[0,30](ATOM), or: sum[0,30](FIELD of ATOM)";
      case ConditionalContext _ ->
          "write a condition as count[0,30](ATOM) <= 1, or: c.fee <= c.amount * 0.03";
      case BinderContext _ -> "write: some[0,30] c: capture(id == h.id) at h.settle then FORMULA";
      case BracketedContext _ -> "close the bracket, or join formulas with an operator";
      case UnaryContext _ -> "write one such as eventually[0,30] capture(id == h.id) at h.settle";
      case ScenarioContext _ -> "write: scenario \"title\" through 40, then steps, then expect";
      case StepContext _ -> "write: 3: hold(amount = 5) at r0, or: 4..6: gap at r0";
      case ExpectationContext _ -> "write: expect RULE at r0 in 3..5: met";
      default -> form(context.getParent());
    };
  }

  private final class StopAtFirstError extends BailErrorStrategy {
    @Override
    public void reportError(Parser parser, RecognitionException error) {
      throw unexpected();
    }

    @Override
    public Token recoverInline(Parser parser) {
      throw unexpected();
    }
  }
}

package obligo.language.compiler;

import java.util.Set;
import obligo.language.Window;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.SpanContext;
import obligo.language.syntax.OblParser.WindowContext;
import obligo.model.Epochs;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks an operator's window, and turns its durations into epochs. */
record WindowChecker(Scope scope) {
  private static final Set<String> TAKE_NONE = Set.of("not", "next", "previous", "unless", "nodes");
  private static final Set<String> MAY_LACK_ONE =
      Set.of("eventually", "always", "until", "some", "every");
  private static final Set<String> MAY_BE_NEGATIVE =
      Set.of("count", "sum", "min", "max", "distinct", "some", "every");

  Window window(Token operator, @Nullable WindowContext window) {
    String word = operator.getText();
    if (window == null) {
      if (!TAKE_NONE.contains(word) && !MAY_LACK_ONE.contains(word)) {
        throw new Mistake(operator, "'" + word + "' needs a window; write " + word + "[0,30]");
      }
      return Window.UNBOUNDED;
    }
    if (TAKE_NONE.contains(word)) {
      throw new Mistake(window, "'" + word + "' takes no window; remove it");
    }
    long from = end(window.from, word);
    long to = end(window.to, word);
    if (from > to) {
      throw new Mistake(
          window,
          "this window ends before it begins; write [%s,%s]"
              .formatted(token(window.to).getText(), token(window.from).getText()));
    }
    return new Window(from, to);
  }

  private long end(SpanContext end, String operator) {
    long epochs = epochs(token(end));
    if (epochs < 0 && !MAY_BE_NEGATIVE.contains(operator)) {
      throw new Mistake(
          end,
          "only the window of count, another aggregate, some or every may be negative; look back"
              + " with once, historically or since");
    }
    if (epochs > Epochs.MAX || epochs < -Epochs.MAX) {
      throw new Mistake(end, "a window reaches at most " + Epochs.MAX + " epochs; shorten it");
    }
    return epochs;
  }

  private long epochs(Token token) {
    if (token.getType() == OblParser.INT) {
      return Tokens.integer(token);
    }
    if (token.getType() != OblParser.DURATION) {
      throw new Mistake(
          token, "this parameter is " + token.getText() + "; list numbers or durations for it");
    }
    long millis = Tokens.millis(token);
    long epoch = scope.declared().epochMillis(token);
    if (millis % epoch != 0) {
      throw new Mistake(
          token,
          "%s is not a whole number of epochs of %dms; write a multiple of that, or declare a shorter epoch"
              .formatted(token.getText(), epoch));
    }
    return millis / epoch;
  }

  private Token token(SpanContext end) {
    return scope.parameters().resolve(end.getStart());
  }
}

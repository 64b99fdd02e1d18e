package obligo.language.compiler;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import obligo.language.Diagnostic;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Abandons one declaration. The compiler notes the diagnostic and goes on with the next. */
final class Mistake extends RuntimeException {
  private static final int NAMES_TO_LIST = 8;

  private final transient Diagnostic diagnostic;

  Mistake(Token at, String message) {
    super(message, null, false, false);
    String file = at.getInputStream().getSourceName();
    diagnostic = new Diagnostic(file, at.getLine(), at.getCharPositionInLine() + 1, message);
  }

  Mistake(ParserRuleContext at, String message) {
    this(at.getStart(), message);
  }

  Diagnostic diagnostic() {
    return diagnostic;
  }

  /** The known name that is closest to a wrong one, or else a short list of them, or else help. */
  static String suggest(String wrong, Collection<String> known, String help) {
    var distance = new LevenshteinDistance(Math.clamp(wrong.length() / 2, 1, 2));
    String lower = wrong.toLowerCase(Locale.ROOT);
    return known.stream()
        .filter(name -> distance.apply(lower, name.toLowerCase(Locale.ROOT)) >= 0)
        .min(Comparator.comparing(name -> distance.apply(lower, name.toLowerCase(Locale.ROOT))))
        .map(name -> "did you mean '" + name + "'?")
        .orElseGet(
            () ->
                known.isEmpty() || known.size() > NAMES_TO_LIST
                    ? help
                    : help + " (known: " + String.join(", ", known) + ")");
  }
}

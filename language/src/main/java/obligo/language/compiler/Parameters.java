package obligo.language.compiler;

import static obligo.language.compiler.Tokens.word;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.ForEachContext;
import obligo.language.syntax.OblParser.LiteralContext;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/** One choice of a value for each of a rule's {@code for each} clauses. */
final class Parameters {
  static final int MAX_CHOICES = 100_000;
  static final Parameters NONE = new Parameters(Map.of());

  private static final Pattern MENTION = Pattern.compile("\\$[A-Za-z_][A-Za-z0-9_-]*");

  /** Each value is the token that would have been written in the place of its parameter. */
  private final Map<String, Token> values;

  private Parameters(Map<String, Token> values) {
    this.values = values;
  }

  /** Every combination of the clauses' values. With no clause there is one, and it is empty. */
  static List<Parameters> choices(List<ForEachContext> clauses) {
    List<Parameters> choices = List.of(NONE);
    for (ForEachContext clause : clauses) {
      String name = "$" + word(clause.name());
      if (choices.getFirst().values.containsKey(name)) {
        throw new Mistake(clause.name(), "this rule already has " + name + "; rename one of them");
      }
      List<Token> values = clause.list() == null ? range(clause) : listed(clause);
      if ((long) choices.size() * values.size() > MAX_CHOICES) {
        throw tooMany(clause);
      }
      List<Parameters> wider = new ArrayList<>();
      choices.forEach(choice -> values.forEach(value -> wider.add(choice.with(name, value))));
      choices = wider;
    }
    return choices;
  }

  /** The token itself, or for a parameter its value, placed where the parameter is. */
  Token resolve(Token token) {
    if (token.getType() != OblParser.PARAMETER) {
      return token;
    }
    String name = token.getText();
    Token value = values.get(name);
    if (value == null) {
      String help = "add before 'on': for each " + name.substring(1) + " in 0..9";
      throw new Mistake(
          token, "this rule has no " + name + "; " + Mistake.suggest(name, values.keySet(), help));
    }
    return token(value.getType(), value.getText(), token);
  }

  /** The rule's name with these values after it, as in {@code one_primary_7}. */
  String name(String rule) {
    var name = new StringBuilder(rule);
    for (Token value : values.values()) {
      name.append('_').append(plain(value).replaceAll("[^A-Za-z0-9_-]", "_"));
    }
    return name.toString();
  }

  /** Puts these values into a description or a label. Any other {@code $} stays as it is. */
  String fill(String text) {
    if (values.isEmpty()) {
      return text;
    }
    return MENTION
        .matcher(text)
        .replaceAll(
            mention -> {
              Token value = values.get(mention.group());
              return Matcher.quoteReplacement(value == null ? mention.group() : plain(value));
            });
  }

  static String plain(Token value) {
    return value.getType() == OblParser.STRING ? Tokens.string(value) : value.getText();
  }

  private Parameters with(String name, Token value) {
    Map<String, Token> more = new LinkedHashMap<>(values);
    more.put(name, value);
    return new Parameters(more);
  }

  private static List<Token> range(ForEachContext clause) {
    long first = Tokens.integer(clause.first);
    long last = Tokens.integer(clause.last);
    if (first > last) {
      throw new Mistake(clause.first, "this range is empty; write " + last + ".." + first);
    }
    if (Long.compareUnsigned(last - first, MAX_CHOICES) >= 0) {
      throw tooMany(clause);
    }
    return LongStream.rangeClosed(first, last)
        .mapToObj(value -> token(OblParser.INT, Long.toString(value), clause.first))
        .toList();
  }

  private static List<Token> listed(ForEachContext clause) {
    List<Token> values = new ArrayList<>();
    for (LiteralContext value : clause.list().literal()) {
      if (value.PARAMETER() != null
          || (value.path() != null && !Tokens.isBool(Tokens.literal(value)))) {
        throw new Mistake(
            value, "list numbers, durations, strings, true or false; put a name in quotes");
      }
      values.add(value.getStart());
    }
    return values;
  }

  private static Token token(int type, String text, Token at) {
    var token = new CommonToken(at);
    token.setType(type);
    token.setText(text);
    return token;
  }

  private static Mistake tooMany(ForEachContext clause) {
    return new Mistake(clause, "this makes more than " + MAX_CHOICES + " rules; narrow it");
  }
}

package obligo.language.compiler;

import java.math.BigDecimal;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import obligo.language.Literal;
import obligo.language.syntax.OblParser;
import obligo.model.FieldType;
import obligo.model.Topology;
import org.antlr.v4.runtime.Token;

/**
 * Reads a literal as the type of the value that it meets.
 *
 * @param subject says what that value is, as in "'amount' is of type int"
 */
record LiteralChecker(Topology topology, Supplier<String> subject) {
  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  BigDecimal number(Token token) {
    require(Tokens.isNumber(token), token, "a number, such as 42");
    return Tokens.number(token);
  }

  Literal literal(FieldType type, Token token) {
    boolean isString = token.getType() == OblParser.STRING;
    return switch (type) {
      case INT -> throw new IllegalArgumentException("A number's word depends on its field");
      case BOOL -> {
        require(Tokens.isBool(token), token, "true or false");
        yield new Literal.Word(token.getText().equals("true") ? 1 : 0);
      }
      case TEXT -> {
        require(isString, token, "a string in double quotes");
        yield new Literal.Text(Tokens.string(token));
      }
      case UUID -> {
        boolean isUuid = isString && UUID_FORM.matcher(Tokens.string(token)).matches();
        require(isUuid, token, "one as \"6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10\"");
        UUID uuid = UUID.fromString(Tokens.string(token));
        yield new Literal.Uuid(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
      }
      case NODE -> {
        require(isString, token, "a node's name in double quotes");
        yield new Literal.Word(node(token));
      }
    };
  }

  private int node(Token token) {
    String name = Tokens.string(token);
    return topology
        .number(name)
        .orElseThrow(
            () -> {
              String advice =
                  Mistake.suggest(name, topology.nodes(), "name one node of topology.json");
              return new Mistake(token, "no node is called " + token.getText() + "; " + advice);
            });
  }

  private void require(boolean fits, Token token, String form) {
    if (!fits) {
      throw new Mistake(
          token, subject.get() + ", and " + token.getText() + " is not; write " + form);
    }
  }
}

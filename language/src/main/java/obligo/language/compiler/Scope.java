package obligo.language.compiler;

import static obligo.language.compiler.Tokens.word;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.model.EventType;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * What the names at one point of a rule stand for.
 *
 * @param bound the bound events, the outermost first
 * @param tested within a test, the type of the event that is tested
 */
record Scope(
    Declarations declared,
    Parameters parameters,
    List<Variable> bound,
    @Nullable EventType tested) {
  Scope(Declarations declared, Parameters parameters) {
    this(declared, parameters, List.of(), null);
  }

  Scope testing(EventType event) {
    return new Scope(declared, parameters, bound, event);
  }

  Scope with(Variable variable) {
    return new Scope(
        declared, parameters, Stream.concat(bound.stream(), Stream.of(variable)).toList(), null);
  }

  /** The variable of a {@code some} or an {@code every} that stands here. */
  Variable fresh(ParserRuleContext name, EventType type) {
    if (find(word(name)).isPresent()) {
      throw new Mistake(name, "'" + word(name) + "' is already bound here; choose another name");
    }
    return new Variable(bound.isEmpty() ? 1 : bound.getLast().depth() + 1, word(name), type);
  }

  /** The bound event whose name is the first word of something. */
  Variable variable(ParserRuleContext at) {
    return find(word(at)).orElseThrow(() -> notBound(at));
  }

  Value.FieldValue field(ParserRuleContext path) {
    String name = path.getText();
    boolean dotted = name.contains(".");
    if (tested != null && !(dotted && find(word(path)).isPresent())) {
      String object = word(path) + ".";
      if (dotted && tested.fields().stream().noneMatch(field -> field.name().startsWith(object))) {
        throw notBound(path);
      }
      return new Value.OwnField(Declarations.field(tested, name, path));
    }
    if (tested != null && tested.field(name).isPresent()) {
      throw new Mistake(
          path,
          "'%s' is a field of %s, but '%s' is also a bound event; give that event another name"
              .formatted(name, tested.name(), word(path)));
    }
    return boundField(path);
  }

  Value.BoundField boundField(ParserRuleContext path) {
    String name = path.getText();
    if (!name.contains(".") && !bound.isEmpty()) {
      throw new Mistake(
          path,
          "outside a test, a field needs its event; write %s.%s, or put a text in double quotes"
              .formatted(bound.getLast().name(), name));
    }
    Variable event = variable(path);
    String field = name.substring(name.indexOf('.') + 1);
    return new Value.BoundField(
        event, Declarations.field(event.type(), field, (ParserRuleContext) path.getChild(2)));
  }

  void requireTrigger(ParserRuleContext at) {
    if (bound.isEmpty() || !bound.getFirst().isTrigger()) {
      throw noEvent(at);
    }
  }

  private Optional<Variable> find(String name) {
    return bound.stream().filter(variable -> variable.name().equals(name)).findFirst();
  }

  private Mistake notBound(ParserRuleContext at) {
    if (bound.isEmpty()) {
      return noEvent(at);
    }
    String rest = at.getText().substring(word(at).length());
    List<String> options = bound.stream().map(variable -> variable.name() + rest).toList();
    return new Mistake(
        at,
        "no event here is called '%s'; write %s".formatted(word(at), String.join(" or ", options)));
  }

  private static Mistake noEvent(ParserRuleContext at) {
    return new Mistake(
        at,
        "'%s' can only follow 'expect' in a rule that an event triggers; use a literal or a named place"
            .formatted(at.getText()));
  }
}

package obligo.language.compiler;

import static obligo.language.compiler.Declarations.spell;
import static obligo.language.compiler.Tokens.word;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.State;
import obligo.language.Trigger;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.AtomContext;
import obligo.language.syntax.OblParser.ComparisonContext;
import obligo.language.syntax.OblParser.PlaceContext;
import obligo.language.syntax.OblParser.ReferenceContext;
import obligo.language.syntax.OblParser.TestContext;
import obligo.language.syntax.OblParser.TestsContext;
import obligo.language.syntax.OblParser.ValueContext;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Resolves and checks atoms: their tests, values and places.
 *
 * @param trigger the triggering event, if there is one to refer to
 */
record AtomChecker(
    Declarations declared, Parameters parameters, Trigger.@Nullable OnEvent trigger) {
  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  Formula.Atom atom(AtomContext atom) {
    State state = declared.state(atom.subject());
    return state == null
        ? eventAtom(atom)
        : new Formula.StateAtom(state, key(state, atom), place(atom.place()));
  }

  Formula.EventAtom eventAtom(AtomContext atom) {
    EventType event = declared.event(atom.subject(), "count takes events");
    return new Formula.EventAtom(event, tests(event, atom.tests()), place(atom.place()));
  }

  List<FieldTest> tests(EventType event, @Nullable TestsContext tests) {
    List<FieldTest> checked = new ArrayList<>();
    for (TestContext test : listed(tests)) {
      checked.add(test(Declarations.field(event, test.name()), test));
    }
    return List.copyOf(checked);
  }

  Place place(PlaceContext place) {
    ReferenceContext reference = place.reference();
    if (reference == null) {
      return declared.place(Parameters.plain(parameters.resolve(place.getStart())), place);
    }
    if (reference.member != null) {
      Field field = triggerField(reference);
      if (field.type() != FieldType.NODE) {
        throw new Mistake(
            place,
            "%s is of type %s; a place needs a field of type node"
                .formatted(place.getText(), spell(field.type())));
      }
      return new Place.Addressed(field);
    }
    if (word(place).equals("here")) {
      requireTrigger(place);
      return new Place.Here();
    }
    return declared.place(word(place), place);
  }

  static Comparison comparison(ComparisonContext comparison) {
    String symbol = word(comparison);
    for (Comparison each : Comparison.values()) {
      if (each.symbol().equals(symbol)) {
        return each;
      }
    }
    throw new AssertionError("the grammar has a comparison that the language lacks: " + symbol);
  }

  /** One equality for each field of the state's key, in the key's order. */
  private List<FieldTest> key(State state, AtomContext atom) {
    List<String> names = state.fromKey().stream().map(Field::name).toList();
    var key = new FieldTest[names.size()];
    for (TestContext test : listed(atom.tests())) {
      String name = word(test);
      int index = names.indexOf(name);
      if (index < 0) {
        String advice = Mistake.suggest(name, names, "test only the key");
        throw new Mistake(
            test, "'" + name + "' is not in the key of " + state.name() + "; " + advice);
      }
      if (key[index] != null) {
        throw new Mistake(test, "'" + name + "' is given twice; give each key field once");
      }
      if (test.comparison() == null || comparison(test.comparison()) != Comparison.EQUAL) {
        throw new Mistake(test, "a state is asked about one key; write: " + name + " == VALUE");
      }
      key[index] = test(state.fromKey().get(index), test);
    }
    for (int index = 0; index < key.length; index++) {
      if (key[index] == null) {
        throw new Mistake(
            atom, state.name() + " needs its whole key; add: " + names.get(index) + " == VALUE");
      }
    }
    return List.of(key);
  }

  private FieldTest test(Field field, TestContext test) {
    if (test.list() != null) {
      return new FieldTest.OneOf(
          field, test.list().value().stream().map(value -> literal(field, value)).toList());
    }
    Comparison comparison = comparison(test.comparison());
    boolean orders = comparison != Comparison.EQUAL && comparison != Comparison.NOT_EQUAL;
    if (orders && field.type() != FieldType.INT) {
      throw new Mistake(
          test.comparison(), typeOf(field) + ", and only ints are ordered; use ==, != or in");
    }
    ReferenceContext reference = test.value().reference();
    if (reference == null || reference.member == null) {
      return new FieldTest.Constant(field, comparison, literal(field, test.value()));
    }
    Field other = triggerField(reference);
    if (other.type() != field.type()) {
      throw new Mistake(
          reference,
          "%s, but %s is of type %s; compare fields of one type"
              .formatted(typeOf(field), reference.getText(), spell(other.type())));
    }
    return new FieldTest.Bound(field, comparison, other);
  }

  Literal literal(Field field, ValueContext value) {
    if (value.reference() != null && value.reference().member != null) {
      throw new Mistake(value, "a list holds literals only; compare with == and join with or");
    }
    Token token = parameters.resolve(value.getStart());
    boolean isString = token.getType() == OblParser.STRING;
    return switch (field.type()) {
      case INT -> {
        require(token.getType() == OblParser.INT, field, token, "a number, such as 42");
        yield new Literal.Word(Tokens.integer(token));
      }
      case BOOL -> {
        boolean isTrue = token.getText().equals("true");
        require(isTrue || token.getText().equals("false"), field, token, "true or false");
        yield new Literal.Word(isTrue ? 1 : 0);
      }
      case TEXT -> {
        require(isString, field, token, "a string in double quotes");
        yield new Literal.Text(Tokens.string(token));
      }
      case UUID -> {
        boolean isUuid = isString && UUID_FORM.matcher(Tokens.string(token)).matches();
        require(isUuid, field, token, "one as \"6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10\"");
        UUID uuid = UUID.fromString(Tokens.string(token));
        yield new Literal.Uuid(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
      }
      case NODE -> {
        require(isString, field, token, "a node's name in double quotes");
        yield new Literal.Word(node(token));
      }
    };
  }

  private int node(Token token) {
    String name = Tokens.string(token);
    return declared
        .topology()
        .number(name)
        .orElseThrow(
            () -> {
              var nodes = declared.topology().nodes();
              String advice = Mistake.suggest(name, nodes, "name one node of topology.json");
              return new Mistake(token, "no node is called " + token.getText() + "; " + advice);
            });
  }

  private Field triggerField(ReferenceContext reference) {
    Trigger.OnEvent event = requireTrigger(reference);
    if (!word(reference).equals(event.variable())) {
      throw new Mistake(
          reference,
          "the triggering event is not called '%s'; write %s.%s"
              .formatted(word(reference), event.variable(), word(reference.member)));
    }
    return Declarations.field(event.type(), reference.member);
  }

  private Trigger.OnEvent requireTrigger(ParserRuleContext at) {
    if (trigger == null) {
      throw new Mistake(
          at,
          "'%s' can only follow 'expect' in a rule that an event triggers; use a literal or a named place"
              .formatted(at.getText()));
    }
    return trigger;
  }

  private static void require(boolean fits, Field field, Token token, String form) {
    if (!fits) {
      throw new Mistake(
          token, typeOf(field) + ", and " + token.getText() + " is not; write " + form);
    }
  }

  private static String typeOf(Field field) {
    return "'" + field.name() + "' is of type " + spell(field.type());
  }

  private static List<TestContext> listed(@Nullable TestsContext tests) {
    return tests == null ? List.of() : tests.test();
  }
}

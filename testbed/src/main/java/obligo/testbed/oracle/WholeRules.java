package obligo.testbed.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;

/** Mixes conditions, aggregates, order and bound events into the basic forms. */
final class WholeRules extends RandomRules {
  private static final int MOST_BOUND = 3;

  WholeRules(Dice dice, RandomValues values, RuleSet declared) {
    super(dice, values, declared);
  }

  @Override
  String formula(int depth) {
    if (depth > 0 && names.size() < MOST_BOUND && dice.chance(0.35)) {
      return binder(depth);
    } else if (depth > 0 && !names.isEmpty() && dice.chance(0.1)) {
      return "from %s (%s)".formatted(dice.pick(names), formula(depth));
    }
    return super.formula(depth);
  }

  private String binder(int depth) {
    EventType type = anyType();
    String name = "e" + names.size();
    String window = dice.chance(0.1) ? "" : signedWindow();
    String head = "%s%s %s: %s".formatted(dice.oneOf("some", "every"), window, name, atom(type));
    List<Named> outer = bound;
    bind(name, type);
    String body = formula(depth - dice.below(2));
    bound = outer;
    names.removeLast();
    return "%s then (%s)".formatted(head, body);
  }

  @Override
  String leaf() {
    return switch (dice.below(20)) {
      case 0 -> dice.oneOf("true", "false");
      case 1, 2, 3 -> bound.isEmpty() ? super.leaf() : condition(dice.pick(bound), bound);
      // With a lone count on the left, a comparison that can never fail would be refused.
      case 4, 5, 6, 7 -> "%s %s %s".formatted(number(bound), comparison(), total());
      case 8, 9 -> "%s %s %s".formatted(total(), comparison(), total());
      default -> super.leaf();
    };
  }

  private String total() {
    return switch (dice.below(8)) {
      case 0 -> aggregate() + dice.oneOf(" + ", " - ", " * ") + aggregate();
      case 1 -> dice.oneOf("0.5", "2", "0", "-1") + " * " + aggregate();
      case 2 -> "count%s(%s) %s 2".formatted(signedWindow(), atom(anyType()), dice.oneOf("/", "%"));
      default -> aggregate();
    };
  }

  private String aggregate() {
    EventType type = anyType();
    String kind = dice.oneOf("sum", "sum", "sum", "min", "max", "distinct", "count", "nodes");
    List<Field> fields =
        type.fields().stream()
            .filter(field -> kind.equals("distinct") || field.type() == FieldType.INT)
            .toList();
    return switch (kind) {
      case "nodes" -> "nodes(%s at %s)".formatted(pattern(), place());
      case "count" -> "count%s(%s)".formatted(signedWindow(), atom(type));
      default ->
          "%s%s(%s of %s)".formatted(kind, signedWindow(), dice.pick(fields).name(), atom(type));
    };
  }

  private EventType anyType() {
    return declared.schema().type(dice.oneOf("done", "done", "done", "open", "fail")).orElseThrow();
  }

  private String atom(EventType type) {
    return "%s%s at %s".formatted(type.name(), tests(type, dice.oneOf(0, 1, 1, 1, 2, 2)), place());
  }

  @Override
  String test(Field field) {
    var own = new Named(field.name(), field);
    return switch (dice.below(12)) {
      case 0, 1 ->
          names.isEmpty()
              ? super.test(field)
              : dice.oneOf("", "not ") + dice.oneOf("before ", "after ") + dice.pick(names);
      case 2 -> "(%s %s %s)".formatted(test(field), dice.oneOf("or", "or", "and"), test(field));
      case 3 -> "not (" + test(field) + ")";
      case 4, 5 -> condition(own, Stream.concat(Stream.of(own), bound.stream()).toList());
      default -> super.test(field);
    };
  }

  private String condition(Named subject, List<Named> visible) {
    Field field = subject.field();
    String text = subject.text();
    if (field.isOptional() && dice.chance(0.4)) {
      return "has " + text;
    } else if (field.type() == FieldType.TEXT && dice.chance(0.5)) {
      String pattern = dice.oneOf("a*", "?", "*", "t?", "*é?", "*ong*");
      return "%s like \"%s\"%s".formatted(text, pattern, dice.oneOf("", " ignoring case"));
    } else if (field.type() == FieldType.INT && dice.chance(0.8)) {
      return "%s %s %s".formatted(text, comparison(), number(visible));
    } else if (dice.chance(0.5)) {
      return "%s %s %s".formatted(text, dice.oneOf("==", "!="), value(field));
    }
    return "%s %s [%s, %s]"
        .formatted(text, dice.oneOf("in", "not in"), values.spell(field), values.spell(field));
  }

  private String number(List<Named> visible) {
    List<String> numbers = new ArrayList<>(List.of(dice.oneOf("0", "1", "2", "7", "0.05", "-1")));
    visible.stream()
        .filter(each -> each.field().type() == FieldType.INT)
        .forEach(each -> numbers.add(each.text()));
    return dice.chance(0.6)
        ? dice.pick(numbers)
        : dice.pick(numbers) + dice.oneOf(" + ", " - ", " * ") + dice.pick(numbers);
  }

  /** The oracle would walk the whole of a vast window in which an event is bound. */
  @Override
  String futureWindow() {
    return dice.chance(0.15) ? "" : window();
  }
}

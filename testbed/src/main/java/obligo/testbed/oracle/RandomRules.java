package obligo.testbed.oracle;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.language.Comparison;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;

/** Writes the part of a rule from "on" to its end, using the whole language. */
final class RandomRules {
  private final Dice dice;
  private final RandomValues values;
  private final RuleSet declared;
  private final double longWindows;

  /** The fields of the trigger of the rule that is being written. */
  private List<Field> bound = List.of();

  /** Where most of its atoms look, so that some subformulas have a single settler. */
  private String favourite = "all";

  RandomRules(Dice dice, RandomValues values, RuleSet declared) {
    this.dice = dice;
    this.values = values;
    this.declared = declared;
    this.longWindows = dice.oneOf(0.0, 0.05, 0.2);
  }

  String next() {
    String trigger = trigger();
    favourite = anyPlace();
    return "on %s expect %s".formatted(trigger, formula(dice.oneOf(0, 1, 1, 2, 2, 3, 3, 4)));
  }

  private String trigger() {
    bound = List.of();
    if (dice.chance(0.3)) {
      return dice.oneOf("start", "epoch", "epoch");
    }
    String name = dice.oneOf("open", "open", "open", "open", "done", "fail", "up");
    EventType type = declared.schema().type(name).orElseThrow();
    String tests = tests(type, dice.oneOf(0, 0, 1, 1, 2));
    bound = type.fields();
    return "t: %s%s at %s".formatted(name, tests, dice.oneOf("all", "front", namedPlace()));
  }

  private String formula(int depth) {
    if (depth <= 0) {
      return leaf();
    }
    String left = part(depth);
    return switch (dice.below(10)) {
      case 0 -> dice.oneOf("not ", "not ", "next ", "previous ") + left;
      case 1, 2 -> left + dice.oneOf(" and ", " or ", " implies ") + part(depth);
      case 3 -> left + dice.oneOf(" and ", " or ") + part(depth) + " and " + part(1);
      case 4, 5, 6 -> dice.oneOf("eventually", "always") + futureWindow() + " " + left;
      case 7 -> dice.oneOf("once", "historically") + window() + " " + left;
      case 8 -> left + dice.oneOf(" until" + futureWindow(), " unless") + " " + part(depth);
      default ->
          left + dice.oneOf(" until" + futureWindow(), " since" + window()) + " " + part(depth);
    };
  }

  private String part(int depth) {
    return "(" + formula(depth - dice.oneOf(1, 1, 2)) + ")";
  }

  private String leaf() {
    return switch (dice.below(10)) {
      case 0 ->
          "nodes(%s at %s) %s %d"
              .formatted(pattern(), dice.oneOf("all", "back"), comparison(), dice.between(1, 2));
      case 1 -> {
        int from = dice.chance(longWindows) ? -dice.between(10, 120) : dice.between(-6, 3);
        yield "count[%d,%d](%s at %s) %s %d"
            .formatted(from, from + width(), event(), place(), comparison(), dice.between(1, 4));
      }
      case 2, 3 -> "not " + pattern() + " at " + place();
      default -> pattern() + " at " + place();
    };
  }

  private String futureWindow() {
    if (dice.chance(longWindows / 4)) {
      return "[%d,%d]".formatted(dice.oneOf(0, 3, 40), dice.oneOf(864_000L, 1_000_000_000_000L));
    }
    return dice.chance(0.2) ? "" : window();
  }

  private String window() {
    int from = dice.chance(longWindows / 2) ? dice.between(5, 50) : dice.oneOf(0, 0, 0, 0, 1, 2, 4);
    return "[%d,%d]".formatted(from, from + width());
  }

  private int width() {
    return dice.chance(longWindows) ? dice.between(20, 150) : dice.between(0, 8);
  }

  private String pattern() {
    return dice.chance(0.25) ? state(dice.pick(declared.states())) : event();
  }

  private String state(State state) {
    return state.name()
        + listed(state.fromKey().stream().map(field -> field.name() + " == " + value(field)));
  }

  private String event() {
    String name = dice.oneOf("done", "done", "done", "open", "open", "fail", "up", "tick");
    return name
        + tests(declared.schema().type(name).orElseThrow(), dice.oneOf(0, 1, 1, 1, 2, 2, 3));
  }

  private String tests(EventType type, int count) {
    return type.fields().isEmpty()
        ? ""
        : listed(Stream.generate(() -> test(dice.pick(type.fields()))).limit(count));
  }

  private String test(Field field) {
    if (dice.chance(0.1)) {
      return "%s in [%s, %s]".formatted(field.name(), values.spell(field), values.spell(field));
    }
    String other = field.type() == FieldType.INT ? comparison() : "!=";
    boolean equality = dice.chance(field.name().equals("size") ? 0.1 : 0.85);
    return "%s %s %s".formatted(field.name(), equality ? "==" : other, value(field));
  }

  private String value(Field field) {
    List<Field> alike = bound.stream().filter(other -> other.type() == field.type()).toList();
    if (alike.isEmpty() || dice.chance(0.2)) {
      return values.spell(field);
    }
    boolean namesake = alike.stream().anyMatch(other -> other.name().equals(field.name()));
    return "t." + (namesake && dice.chance(0.85) ? field : dice.pick(alike)).name();
  }

  private String place() {
    return dice.chance(0.4) ? favourite : anyPlace();
  }

  private String anyPlace() {
    if (bound.isEmpty() || dice.chance(0.3)) {
      return namedPlace();
    }
    List<String> places = new ArrayList<>(List.of("here"));
    bound.stream()
        .filter(field -> field.type() == FieldType.NODE)
        .forEach(field -> places.add("t." + field.name()));
    return dice.pick(places);
  }

  private String namedPlace() {
    return dice.chance(0.5)
        ? dice.pick(declared.topology().nodes())
        : dice.pick(List.copyOf(declared.topology().groups().keySet()));
  }

  private String comparison() {
    return dice.oneOf(Comparison.values()).symbol();
  }

  private static String listed(Stream<String> tests) {
    String text = tests.collect(joining(", "));
    return text.isEmpty() ? "" : "(" + text + ")";
  }
}

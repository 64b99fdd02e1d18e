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

/** Writes the part of a rule from "on" to its end, in the basic forms. */
class RandomRules {
  /** A field, as a rule spells it. */
  record Named(String text, Field field) {}

  final Dice dice;
  final RandomValues values;
  final RuleSet declared;
  private final double longWindows;

  /** The events that are bound where the rule is being written, and their fields. */
  final List<String> names = new ArrayList<>();

  List<Named> bound = List.of();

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
    names.clear();
    if (dice.chance(0.3)) {
      return dice.oneOf("start", "epoch", "epoch");
    }
    String name = dice.oneOf("open", "open", "open", "open", "done", "fail", "up");
    EventType type = declared.schema().type(name).orElseThrow();
    String tests = tests(type, dice.oneOf(0, 0, 1, 1, 2));
    bind("t", type);
    return "t: %s%s at %s".formatted(name, tests, dice.oneOf("all", "front", namedPlace()));
  }

  void bind(String name, EventType type) {
    Stream<Named> added =
        type.fields().stream().map(each -> new Named(name + "." + each.name(), each));
    bound = Stream.concat(bound.stream(), added).toList();
    names.add(name);
  }

  String formula(int depth) {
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

  String leaf() {
    return switch (dice.below(10)) {
      case 0 ->
          "nodes(%s at %s) %s %d"
              .formatted(pattern(), dice.oneOf("all", "back"), comparison(), dice.between(1, 2));
      case 1 ->
          "count%s(%s at %s) %s %d"
              .formatted(signedWindow(), event(), place(), comparison(), dice.between(1, 4));
      case 2, 3 -> "not " + pattern() + " at " + place();
      default -> pattern() + " at " + place();
    };
  }

  String signedWindow() {
    int from = dice.chance(longWindows) ? -dice.between(10, 120) : dice.between(-6, 3);
    return "[%d,%d]".formatted(from, from + width());
  }

  String futureWindow() {
    if (dice.chance(longWindows / 4)) {
      return "[%d,%d]".formatted(dice.oneOf(0, 3, 40), dice.oneOf(864_000L, 1_000_000_000_000L));
    }
    return dice.chance(0.2) ? "" : window();
  }

  String window() {
    int from = dice.chance(longWindows / 2) ? dice.between(5, 50) : dice.oneOf(0, 0, 0, 0, 1, 2, 4);
    return "[%d,%d]".formatted(from, from + width());
  }

  private int width() {
    return dice.chance(longWindows) ? dice.between(20, 150) : dice.between(0, 8);
  }

  String pattern() {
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

  String tests(EventType type, int count) {
    return type.fields().isEmpty()
        ? ""
        : listed(Stream.generate(() -> test(dice.pick(type.fields()))).limit(count));
  }

  String test(Field field) {
    if (dice.chance(0.1)) {
      return "%s in [%s, %s]".formatted(field.name(), values.spell(field), values.spell(field));
    }
    String other = field.type() == FieldType.INT ? comparison() : "!=";
    boolean equality = dice.chance(field.name().equals("size") ? 0.1 : 0.85);
    return "%s %s %s".formatted(field.name(), equality ? "==" : other, value(field));
  }

  String value(Field field) {
    List<Named> alike =
        bound.stream().filter(other -> other.field().type() == field.type()).toList();
    if (alike.isEmpty() || dice.chance(0.2)) {
      return values.spell(field);
    }
    List<Named> namesakes =
        alike.stream().filter(other -> other.field().name().equals(field.name())).toList();
    return (!namesakes.isEmpty() && dice.chance(0.85) ? namesakes.getLast() : dice.pick(alike))
        .text();
  }

  String place() {
    return dice.chance(0.4) ? favourite : anyPlace();
  }

  private String anyPlace() {
    if (bound.isEmpty() || dice.chance(0.3)) {
      return namedPlace();
    }
    List<String> places = new ArrayList<>(List.of(names.contains("t") ? "here" : "all"));
    bound.stream()
        .filter(each -> each.field().type() == FieldType.NODE)
        .forEach(each -> places.add(each.text()));
    return dice.pick(places);
  }

  private String namedPlace() {
    return dice.chance(0.5)
        ? dice.pick(declared.topology().nodes())
        : dice.pick(List.copyOf(declared.topology().groups().keySet()));
  }

  String comparison() {
    return dice.oneOf(Comparison.values()).symbol();
  }

  private static String listed(Stream<String> tests) {
    String text = tests.collect(joining(", "));
    return text.isEmpty() ? "" : "(" + text + ")";
  }
}

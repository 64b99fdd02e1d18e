package obligo.testbed.oracle;

import java.util.ArrayList;
import java.util.List;

/** Writes rules that join states and events on one key at one group, some with no deadline. */
final class GroupRules {
  private final Dice dice;
  private final String place;

  GroupRules(Dice dice) {
    this.dice = dice;
    this.place = dice.oneOf("all", "back", "back", "front");
  }

  /** The part of each rule from "on" to its end. */
  List<String> some() {
    List<String> rules = new ArrayList<>();
    // The first keeps one feed going before the others need theirs. The second asks an outsider.
    for (String asked : List.of(place, "n0")) {
      if (dice.chance(0.6)) {
        rules.add(
            "on t: fail at all expect eventually%s done(key == t.key) at %s"
                .formatted(window(12), asked));
      }
    }
    for (int left = dice.between(1, 2); left > 0; left--) {
      rules.add("on t: open at all expect " + formula());
    }
    return rules;
  }

  private String formula() {
    String formula = aboutAState();
    if (dice.chance(0.6)) {
      formula += dice.oneOf(" and ", " and ", " or ") + aboutAnEvent();
    }
    if (dice.chance(0.5)) {
      formula +=
          " and once[%d,%d] %s"
              .formatted(
                  dice.oneOf(0, 1, 1), dice.between(1, 8), dice.oneOf(state(), event("fail")));
    }
    return formula;
  }

  private String aboutAState() {
    return switch (dice.below(6)) {
      case 0 -> "not " + state();
      case 1 -> "always%s not %s".formatted(anyWindow(), state());
      case 2 -> "eventually%s %s".formatted(anyWindow(), state());
      case 3 -> "always%s nodes(%s) <= 1".formatted(anyWindow(), state());
      case 4 -> "eventually%s always%s not %s".formatted(window(6), window(4), state());
      default -> "(not %s until%s %s)".formatted(state(), anyWindow(), event("done"));
    };
  }

  private String aboutAnEvent() {
    return dice.chance(0.7)
        ? "eventually%s %s".formatted(anyWindow(), event("done"))
        : "always%s nodes(%s) <= 1".formatted(anyWindow(), event("done"));
  }

  private String state() {
    return "live(unit == t.key) at " + place;
  }

  private String event(String type) {
    return "%s(key == t.key) at %s".formatted(type, place);
  }

  private String anyWindow() {
    return dice.oneOf("", window(6), window(12), window(60));
  }

  private String window(int longest) {
    int from = dice.oneOf(0, 0, 0, dice.below(longest));
    return "[%d,%d]".formatted(from, dice.between(from, longest));
  }
}

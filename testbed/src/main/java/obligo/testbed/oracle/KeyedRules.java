package obligo.testbed.oracle;

/**
 * Writes rules that a rendezvous can serve, and that notice a match too many or too few: they
 * count, with several deadlines, and many of their keys repeat at several nodes.
 */
final class KeyedRules {
  private final Dice dice;
  private final String key;
  private final String place;

  /** Its rules share a strand. */
  KeyedRules(Dice dice) {
    this.dice = dice;
    this.key = dice.oneOf("hard == t.hard", "size == t.size", "key == t.key", "id == t.id");
    this.place = dice.oneOf("all", "all", "back", "t.peer");
  }

  /** The part of a rule from "on" to its end. */
  String next() {
    int from = dice.oneOf(0, 0, 0, 1, -dice.between(1, 12));
    int to = from + dice.oneOf(dice.below(4), dice.below(12), dice.below(40), 150);
    String formula =
        switch (dice.below(6)) {
          case 0 -> "eventually[0,%d] %s".formatted(dice.below(12), atom());
          case 1 ->
              "always[0,%d] (%s implies eventually[0,%d] %s)"
                  .formatted(dice.below(12), atom(), dice.below(6), atom());
          default ->
              "count[%d,%d](%s) %s %d"
                  .formatted(from, to, atom(), dice.oneOf("<=", ">=", "=="), dice.between(1, 5));
        };
    return "on t: open at all expect " + formula;
  }

  private String atom() {
    return "done(%s%s) at %s".formatted(key, dice.oneOf("", "", "", ", tag != t.tag"), place);
  }
}

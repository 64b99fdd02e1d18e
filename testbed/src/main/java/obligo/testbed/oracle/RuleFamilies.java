package obligo.testbed.oracle;

import java.util.List;
import java.util.stream.Stream;

/**
 * Writes rules as teams do: a few standard patterns, many times over, with the same triggers and
 * keys but their own filters and deadlines. This is where a monitor shares work between rules.
 */
final class RuleFamilies {
  /** The arguments are a trigger's tests, the key, the place, two deadlines and a small number. */
  private static final List<String> PATTERNS =
      List.of(
          "on t: open%1$s at all expect eventually[0,%4$d] (done(%2$s) at %3$s or fail(%2$s) at %3$s)",
          "on t: open%1$s at all expect always[0,%4$d] not done(%2$s, size > t.size) at %3$s",
          "on t: open%1$s at all expect count[0,%4$d](done(%2$s) at %3$s) <= %6$d",
          "on t: open%1$s at all expect always[0,%4$d] (fail(%2$s) at %3$s"
              + " implies always[0,%5$d] not done(%2$s) at %3$s)",
          "on t: done%1$s at all expect once[0,%4$d] open(%2$s) at here",
          "on t: done%1$s at all expect once[0,%4$d] open(%2$s) at t.peer",
          "on t: open%1$s at all expect eventually[0,%4$d] (done(%2$s) at %3$s"
              + " and eventually[0,%5$d] fail(%2$s) at t.far)",
          "on t: open%1$s at all expect count[-%4$d,0](open(key == t.key) at here) <= %6$d",
          "on t: open%1$s at all expect not fail(%2$s) at t.far until[0,%4$d] done(%2$s) at %3$s",
          "on t: open%1$s at all expect eventually done(%2$s) at %3$s",
          "on epoch expect nodes(live(unit == %6$d) at all) <= 1",
          "on epoch expect eventually[0,%4$d] live(unit == %6$d) at front");

  private RuleFamilies() {}

  static List<String> family(Dice dice) {
    String pattern = dice.pick(PATTERNS);
    String key =
        dice.oneOf("id == t.id", "id == t.id", "tag == t.tag", "key == t.key, hard == t.hard");
    String place = dice.oneOf("t.peer", "t.peer", "t.peer", "back");
    return Stream.generate(
            () ->
                pattern.formatted(
                    filter(dice),
                    key,
                    place,
                    dice.between(3, 30),
                    dice.between(0, 10),
                    dice.between(1, 2)))
        .limit(dice.between(1, 5))
        .toList();
  }

  /** A rule of classic LTL that stays open for long, and whose verdict its early epochs sway. */
  static String enduring(Dice dice) {
    return dice.oneOf(
            "on start expect (eventually[0,%1$d] open at all) and (eventually[%2$d,999] done at back)",
            "on start expect (always[0,%1$d] not fail at n0) or (always[%2$d,999] not up at all)",
            "on start expect count[0,%2$d](open at all) >= %1$d",
            "on start expect always[0,%2$d] (fail at n1 implies eventually[0,%1$d] done at all)",
            "on start expect (eventually[0,%1$d] live(unit == 1) at all) until[%2$d,999] tick at n2")
        .formatted(dice.between(1, 20), dice.between(20, 200));
  }

  /** A rule that one match decides, or now and then a count with a long window. */
  static String nearest(Dice dice, String group) {
    if (dice.below(8) == 0) {
      return "on t: open at all expect count[-5,%d](open(size == t.size) at t.peer) <= 1"
          .formatted(dice.oneOf(5, 80));
    }
    return "on t: open at all expect %s[0,%d] %s(key == t.key) at %s"
        .formatted(
            dice.oneOf("once", "eventually"),
            dice.between(0, dice.oneOf(9, 9, 9, 90)),
            dice.oneOf("done", "fail"),
            dice.oneOf(group, group, "t.peer"));
  }

  private static String filter(Dice dice) {
    int size = dice.below(10);
    return dice.oneOf(
        "",
        "",
        "(hard == true)",
        "(size == %d)".formatted(size),
        "(size >= %d, size < %d)".formatted(size, size + 4),
        "(tag in [\"a\", \"\"], hard == false)");
  }
}

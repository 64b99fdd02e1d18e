package obligo.testbed.oracle;

/**
 * Writes rules that all have one {@link RuleForm} at one place, and notice a match too many or too
 * few. Some have a second part of any form, or a long total, which may keep an instance open until
 * it is stored.
 */
final class FormRules {
  private final Dice dice;
  private final RuleForm form;
  private final String place;
  private final int widest;

  private FormRules(Dice dice, RuleForm form, String place, int widest) {
    this.dice = dice;
    this.form = form;
    this.place = place;
    this.widest = widest;
  }

  FormRules(Dice dice, RuleForm form, boolean isAtAGroup) {
    this.dice = dice;
    this.form = form;
    widest = dice.oneOf(8, 60);
    place =
        isAtAGroup
            ? dice.oneOf("all", "all", "back", "front")
            : form == RuleForm.GLOBAL ? "n1" : dice.oneOf("t.peer", "t.peer", "n1", "here");
  }

  /** A rule of this form that also has a long total, both at the busy node of a trace. */
  static String besideALongTotal(Dice dice, RuleForm form) {
    var rules = new FormRules(dice, form, "n1", 60);
    return "on t: open at all expect (%s) %s (%s)"
        .formatted(rules.formula(form), dice.oneOf("and", "or"), rules.longTotal());
  }

  /** The part of a rule from "on" to its end. */
  String next() {
    String formula = "(" + formula(form) + ")";
    if (dice.chance(0.4)) {
      formula += dice.oneOf(" and (", " or (") + formula(anyTriggered()) + ")";
    } else if (dice.chance(0.4)) {
      formula += dice.oneOf(" and (", " or (") + longTotal() + ")";
    }
    if (form == RuleForm.GLOBAL) {
      return "on %s expect %s".formatted(dice.oneOf("epoch", "epoch", "start"), formula);
    }
    return "on t: %s at all expect %s".formatted(dice.oneOf("open", "open", "done"), formula);
  }

  /** Order needs a trigger. */
  private RuleForm anyTriggered() {
    RuleForm other = dice.oneOf(RuleForm.values());
    boolean fits = other != RuleForm.GLOBAL && (other != RuleForm.ORDER || form != RuleForm.GLOBAL);
    return fits ? other : anyTriggered();
  }

  private String formula(RuleForm part) {
    return switch (part) {
      case MATCH -> within(dice.oneOf("", "not ") + event(""));
      case COUNT -> count("");
      case NODES ->
          within(
              "nodes(%s) %s %d"
                  .formatted(dice.oneOf(event(""), state()), dice.oneOf("<", ">="), nodes()));
      case STATE -> dice.oneOf(state(), within(state()), within("not " + state()));
      case ORDER -> ordered(", " + order("t"));
      case SUMMARY -> summary("");
      case STEPS -> steps();
      case NESTED -> nested();
      case ENDLESS -> dice.oneOf("eventually ", "always not ") + event("");
      case GLOBAL -> formula(anyTriggered());
    };
  }

  /** A change of the rules may leave one node in {@code front}, and two could then never hold. */
  private int nodes() {
    int some = place.matches("all|back|front") ? dice.between(1, 2) : 1;
    return place.equals("front") ? 1 : some;
  }

  private String ordered(String test) {
    return dice.oneOf(
        within(event(test)),
        within("not " + event(test)),
        "once[0,%d] %s".formatted(width(), event(test)),
        count(test),
        summary(test),
        "nodes(%s) >= %d".formatted(event(test), nodes()));
  }

  private String order(String bound) {
    return dice.oneOf("", "", "not ") + dice.oneOf("before ", "after ") + bound;
  }

  private String count(String tests) {
    return "count%s(%s) %s %d"
        .formatted(around(), event(tests), dice.oneOf("<=", ">=", "=="), amount(3));
  }

  private String summary(String tests) {
    String kind = dice.oneOf("sum", "sum", "min", "max", "distinct");
    return "%s%s(size of done(%s%s) at %s) %s %d"
        .formatted(
            kind,
            around(),
            key(),
            tests,
            place,
            dice.oneOf("<=", ">="),
            kind.equals("sum") ? amount(12) : dice.between(1, 8));
  }

  /** On a hot key its matches are added up, and its limit is about what they come to. */
  private String longTotal() {
    String window = "[%d,%d]".formatted(-dice.below(40), dice.between(20, 60));
    String matches = "done(%s) at %s".formatted(key(), place);
    return dice.oneOf(
        "count%s(%s) <= %d".formatted(window, matches, dice.between(10, 60)),
        "sum%s(size of %s) <= %d".formatted(window, matches, dice.between(40, 250)),
        "distinct%s(size of %s) <= %d".formatted(window, matches, dice.between(7, 9)));
  }

  /** Some are out of reach of all but a hot key. */
  private int amount(int usual) {
    return dice.between(1, dice.oneOf(usual, usual, 20 * usual));
  }

  private String steps() {
    String next =
        "%s(key == e.key%s) at %s"
            .formatted(
                dice.oneOf("fail", "open"), dice.chance(0.4) ? ", " + order("e") : "", place);
    // Matches that are bound one by one cannot be added up, so some bind another type.
    boolean isSome = dice.oneOf(true, false);
    return "%s[%d,%d] e: %s(%s) at %s then (%s)"
        .formatted(
            isSome ? "some" : "every",
            dice.oneOf(0, 0, -3),
            width(),
            isSome ? "fail" : "done",
            key(),
            place,
            dice.oneOf(
                within(next),
                within(next),
                "sum[0,%d](size of done(key == e.key) at %s) <= %d"
                    .formatted(width(), place, amount(12))));
  }

  private String nested() {
    return dice.oneOf(
        "not %s until[0,%d] %s".formatted(event(""), width(), event("")),
        "not %s since[0,%d] %s".formatted(event(""), width(), event("")),
        "always[0,%d] (%s implies %s)".formatted(width(), event(""), within(event(""))),
        "eventually[0,%d] %s".formatted(dice.below(6), count("")));
  }

  private String within(String operand) {
    String operator = dice.oneOf("eventually", "eventually", "always", "once", "historically");
    return "%s[0,%d] (%s)".formatted(operator, width(), operand);
  }

  private String around() {
    return "[%d,%d]".formatted(dice.oneOf(0, -width()), dice.oneOf(0, width(), width()));
  }

  private int width() {
    return dice.between(0, dice.oneOf(2, widest, widest));
  }

  private String event(String tests) {
    return "%s(%s%s) at %s".formatted(dice.oneOf("done", "done", "fail"), key(), tests, place);
  }

  private String state() {
    return "live(unit == %s) at %s".formatted(form == RuleForm.GLOBAL ? "1" : "t.key", place);
  }

  private String key() {
    return form == RuleForm.GLOBAL ? "key <= 3" : "key == t.key";
  }
}

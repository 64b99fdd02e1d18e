package obligo.testbed.days;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** One rule of {@code meridian-days}. All are triggered by holds. */
record DaysRule(Family family, int days) {
  static final long EPOCHS_A_DAY = 864_000;
  static final int PROMPT_EPOCHS = 30;
  static final int LARGE_AMOUNT = 9_500;

  enum Family {
    /** A hold of no days is captured within 30 epochs. */
    PROMPT,
    RESPONSE,
    /** A large hold is not captured for more than its amount. */
    ABSENCE,
    VELOCITY,
    DUPLICATE
  }

  static List<DaysRule> of(Set<Family> families) {
    List<DaysRule> rules = new ArrayList<>();
    for (Family family : Family.values()) {
      List<Integer> spans =
          switch (family) {
            case PROMPT -> List.of(0);
            case DUPLICATE -> List.of(120);
            default -> List.of(1, 7, 30);
          };
      if (families.contains(family)) {
        spans.forEach(days -> rules.add(new DaysRule(family, days)));
      }
    }
    return rules;
  }

  String name() {
    return family.name().toLowerCase(Locale.ROOT) + "_" + days;
  }

  long epochs() {
    return family == Family.PROMPT ? PROMPT_EPOCHS : days * EPOCHS_A_DAY;
  }

  /** How many holds an account may place in its window. */
  int limit() {
    return 5 * days;
  }

  boolean isTriggeredBy(int holdsDays, long amount) {
    return family == Family.DUPLICATE
        || (holdsDays == days && (family != Family.ABSENCE || amount > LARGE_AMOUNT));
  }

  String text() {
    String filter =
        switch (family) {
          case DUPLICATE -> "";
          case ABSENCE -> "(days == %d, amount > %d)".formatted(days, LARGE_AMOUNT);
          default -> "(days == %d)".formatted(days);
        };
    String formula =
        switch (family) {
          case PROMPT, RESPONSE -> "eventually[0,%d] capture(id == h.id) at h.settle";
          case ABSENCE -> "always[0,%d] not capture(id == h.id, amount > h.amount) at h.settle";
          case VELOCITY -> "count[-%d,0](hold(account == h.account) at here) <= " + limit();
          case DUPLICATE -> "not once[1,%d] hold(reference == h.reference) at here";
        };
    return "rule %s on h: hold%s at regions\n  expect %s\n"
        .formatted(name(), filter, String.format(Locale.ROOT, formula, epochs()));
  }
}

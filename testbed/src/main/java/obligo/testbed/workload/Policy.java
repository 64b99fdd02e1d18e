package obligo.testbed.workload;

import java.util.Locale;

/**
 * One rule, as the generator knows it.
 *
 * @param epochs its deadline, or how far it looks back
 * @param second its second deadline, its limit or its shard, if its family has one
 */
record Policy(Family family, Narrowing narrowing, int epochs, int second) {
  String text(int number, Variant variant) {
    String settler = variant == Variant.UNADDRESSED ? "settlement" : "h.settle";
    return "\nrule %s_%d \"%s\"\n  on %s\n  expect %s\n"
        .formatted(
            family.name().toLowerCase(Locale.ROOT),
            number,
            String.format(Locale.ROOT, family.description, epochs, second),
            trigger(),
            String.format(Locale.ROOT, family.formula, epochs, second, settler));
  }

  private String trigger() {
    return switch (family.trigger) {
      case Events.HOLD -> "h: hold" + narrowing.text() + " at regions";
      case Events.CAPTURE -> "c: capture" + narrowing.text() + " at settlement";
      case Events.RELEASE -> "r: release" + narrowing.text() + " at settlement";
      case Events.REFUND -> "r: refund" + narrowing.text() + " at settlement";
      default -> "epoch";
    };
  }
}

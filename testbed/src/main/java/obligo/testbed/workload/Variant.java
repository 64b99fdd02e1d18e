package obligo.testbed.workload;

import java.util.Arrays;
import java.util.Locale;
import obligo.model.BadInput;

/** The workload, and those that differ from it in one way each. */
public enum Variant {
  MERIDIAN,
  /** A payment is just a hold and its capture or release. */
  HOLDS_ONLY,
  /** One settlement node for everything. */
  ONE_SETTLER,
  /** Holds do not say where they settle, so rules look at the whole group. */
  UNADDRESSED,
  /** Every node is a region and a settlement node, and any payment settles anywhere. */
  SCATTERED,
  /** Captures may be partial, and be refunded. Rules add up, compare, order, and follow sagas. */
  MERIDIAN_MONEY;

  public static Variant named(String name) {
    return Arrays.stream(values())
        .filter(variant -> variant.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInput(
                    "no workload is called \"%s\"; choose from %s"
                        .formatted(name, Arrays.toString(values()))));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

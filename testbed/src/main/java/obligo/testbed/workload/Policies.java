package obligo.testbed.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes Meridian's rules.
 *
 * <p>A family's narrow rules share a coverage: how many of them a trigger meets on average. They
 * divide it as real rules do, a few broad ones and a long tail. The coverages make about 10.4
 * instances a payment whatever the number of rules, as long as there are a hundred or so.
 */
final class Policies {
  private static final int CANDIDATES = 24;
  private static final double LARGEST_CAPTURES = 0.05;
  private static final Policy HOLD_RULE = new Policy(Family.SETTLED, Narrowing.NONE, 30, 0);

  private final Set<Policy> written = new LinkedHashSet<>();
  private final Set<Narrowing> limitedMerchants = new HashSet<>();
  private final Sizing sizing;
  private final Dice dice;
  private final Narrowings narrowings;

  private Policies(Sizing sizing, Geography geography) {
    this.sizing = sizing;
    dice = new Dice(sizing.seed(), Dice.Purpose.RULES, 0, 0, 0);
    narrowings = new Narrowings(geography, dice);
  }

  static List<Policy> write(Sizing sizing, Geography geography) {
    Policies policies = new Policies(sizing, geography);
    if (sizing.rules() == 1) {
      policies.add(HOLD_RULE);
    } else if (sizing.variant() == Variant.HOLDS_ONLY) {
      policies.writeHoldsOnly();
    } else {
      policies.writeAllFamilies();
    }
    return new ArrayList<>(policies.written);
  }

  private void writeHoldsOnly() {
    int exclusions = sizing.scaled(500);
    int shards = Primaries.shards(sizing);
    add(HOLD_RULE);
    narrow(Family.SETTLED, sizing.rules() - exclusions - 1, 9.3, narrowings::anyOfHolds);
    forShards(Family.ONE_PRIMARY, shards, 0);
    forShards(Family.ONE_PRIMARY_ANYWHERE, exclusions - shards, 0);
  }

  private void writeAllFamilies() {
    Supplier<Narrowing> holds = narrowings::anyOfHolds;
    family(HOLD_RULE, 3.1, holds);
    narrow(Family.WITHIN_AMOUNT, count(Family.WITHIN_AMOUNT), 0.25, this::newMerchant);
    if (sizing.variant() == Variant.MERIDIAN_MONEY) {
      family(new Policy(Family.CAPTURED_IN_ALL, Narrowing.NONE, 30, 0), 0.4, holds);
      family(new Policy(Family.HALF_REFUNDED, Narrowing.NONE, 30, 0), 0.25, holds);
      family(new Policy(Family.REFUND_COVERED, Narrowing.NONE, 40, 0), 2, narrowings::anyBand);
      wireFamily(Family.WIRE_PAID, 40);
      wireFamily(Family.WIRE_CONFIRMED, 10);
    } else {
      family(new Policy(Family.CAPTURED_ONCE, Narrowing.NONE, 30, 0), 0.4, holds);
    }
    family(new Policy(Family.STAYS_RELEASED, Narrowing.NONE, 30, 10), 0.25, holds);
    family(new Policy(Family.AUTHORISED, Narrowing.NONE, 10, 0), 0.6, holds);
    int bands = count(Family.WAS_HELD);
    for (int band = 0; band < bands; band++) {
      add(vary(Family.WAS_HELD, Narrowings.bandOfLargest(LARGEST_CAPTURES, band, bands)));
    }
    family(new Policy(Family.RELEASE_POSTED, Narrowing.NONE, 10, 0), 2, narrowings::anyBand);
    wireFamily(Family.WIRE_POSTED, 10);
    family(new Policy(Family.VELOCITY, Narrowing.NONE, 19, 5), 0.4, holds);
    forShards(Family.ONE_PRIMARY, count(Family.ONE_PRIMARY), 0);
    forShards(Family.SOME_PRIMARY, count(Family.SOME_PRIMARY), 20);
  }

  private void wireFamily(Family family, int second) {
    family(
        new Policy(family, Narrowing.NONE.toChannel(Channel.WIRE), 30, second),
        2 * Channel.WIRE.share,
        () -> narrowings.anyOfHolds().toChannel(Channel.WIRE));
  }

  /** The largest family takes what rounding leaves over. */
  private int count(Family family) {
    if (family != Family.SETTLED) {
      return sizing.scaled(family.rulesAtFullSize);
    }
    return sizing.rules()
        - Family.of(sizing.variant()).stream().filter(f -> f != family).mapToInt(this::count).sum();
  }

  private void family(Policy forAll, double coverage, Supplier<Narrowing> source) {
    add(forAll);
    narrow(forAll.family(), count(forAll.family()) - 1, coverage, source);
  }

  /** The n-th rule aims at a share in proportion to 1/n, of the coverage that is still left. */
  private void narrow(Family family, int count, double coverage, Supplier<Narrowing> source) {
    double weights = IntStream.rangeClosed(1, count).mapToDouble(n -> 1.0 / n).sum();
    double left = coverage;
    for (int n = 1; n <= count; n++) {
      double aim = left / n / weights;
      Policy nearest =
          Stream.generate(() -> vary(family, source.get()))
              .filter(policy -> !written.contains(policy))
              .limit(CANDIDATES)
              .min(Comparator.comparingDouble(p -> Math.abs(narrowings.share(p.narrowing()) - aim)))
              .orElseThrow();
      add(nearest);
      left -= narrowings.share(nearest.narrowing());
      weights -= 1.0 / n;
    }
  }

  /** No hold meets two of these, so their shares add up to the share that they cover together. */
  private Narrowing newMerchant() {
    return Stream.generate(narrowings::anyMerchant)
        .filter(merchant -> !limitedMerchants.contains(merchant))
        .findFirst()
        .orElseThrow();
  }

  private void add(Policy policy) {
    written.add(policy);
    if (policy.family() == Family.WITHIN_AMOUNT) {
      limitedMerchants.add(policy.narrowing());
    }
  }

  private void forShards(Family family, int shards, int epochs) {
    IntStream.range(0, shards).forEach(k -> add(new Policy(family, Narrowing.NONE, epochs, k)));
  }

  /** Gives a narrow rule its own deadlines and limits. */
  private Policy vary(Family family, Narrowing narrowing) {
    int epochs =
        switch (family) {
          case AUTHORISED -> dice.between(2, 20);
          case WAS_HELD, REFUND_COVERED -> 40;
          case RELEASE_POSTED -> dice.between(5, 20);
          case VELOCITY -> dice.between(9, RecentHolds.EPOCHS - 1);
          // One payment in 400 takes over 20 epochs, so tight deadlines must be the rarer ones.
          default -> IntStream.generate(() -> dice.between(20, 30)).limit(2).max().orElseThrow();
        };
    int second =
        switch (family) {
          case STAYS_RELEASED, WIRE_POSTED, WIRE_CONFIRMED -> dice.between(5, 15);
          case WIRE_PAID -> epochs + dice.between(5, 15);
          case VELOCITY -> dice.between(3, 10);
          default -> 0;
        };
    return new Policy(family, narrowing, epochs, second);
  }
}

package obligo.testbed.workload;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.model.Topology;

/**
 * The nodes, how many payments each region starts, and where it settles them. Regions are the first
 * nodes, busiest first, and settlement nodes the last.
 */
final class Geography {
  static final double OWN_CURRENCY = 0.9;

  private static final int BURST_PERIOD_EPOCHS = 200;
  private static final int BURST_START_EPOCH = 100;
  private static final int BURST_EPOCHS = 20;
  private static final int BURST_FACTOR = 3;
  private static final double[] ROUTE_SHARES = {0.80, 0.10, 0.05};
  private static final double ROUTED_ANYWHERE = 0.05;

  final int regions;
  final int settlers;
  final int firstSettler;

  private final Sizing sizing;
  private final int rampEpochs;
  private final double[] shares;
  private final int[][] routes;
  private final int burstingRegions;
  private final double calmPaymentsPerEpoch;

  Geography(Sizing sizing, int rampEpochs) {
    this.rampEpochs = rampEpochs;
    this.sizing = sizing;
    settlers =
        switch (sizing.variant()) {
          case ONE_SETTLER -> 1;
          case SCATTERED -> sizing.nodes();
          default -> Math.max(2, Math.round(sizing.nodes() * 0.04f));
        };
    firstSettler = sizing.nodes() - settlers;
    regions = isScattered() ? sizing.nodes() : firstSettler;
    double total = IntStream.rangeClosed(1, regions).mapToDouble(k -> Math.pow(k, -0.7)).sum();
    shares =
        IntStream.rangeClosed(1, regions).mapToDouble(k -> Math.pow(k, -0.7) / total).toArray();
    routes = IntStream.range(0, regions).mapToObj(this::chooseRoutes).toArray(int[][]::new);
    burstingRegions = Math.max(1, Math.round(regions / 10f));
    double bursting = (double) burstingRegions / regions * BURST_EPOCHS / BURST_PERIOD_EPOCHS;
    double eventsPerPayment =
        switch (sizing.variant()) {
          case HOLDS_ONLY -> 2;
          case MERIDIAN_MONEY -> 4.42;
          default -> 4;
        };
    calmPaymentsPerEpoch =
        sizing.rate()
            / (eventsPerPayment * Sizing.EPOCHS_PER_SECOND)
            / (1 + (BURST_FACTOR - 1) * bursting);
  }

  Topology topology() {
    List<String> names = IntStream.range(0, sizing.nodes()).mapToObj(this::name).toList();
    return new Topology(
        names,
        Map.of(
            "regions", names.subList(0, regions),
            "settlement", names.subList(firstSettler, names.size())));
  }

  boolean isRegion(int node) {
    return node < regions;
  }

  boolean isSettler(int node) {
    return node >= firstSettler;
  }

  /** The share of all payments that a region starts. */
  double share(int region) {
    return shares[region];
  }

  /** The share of a region's payments that a node settles. */
  double routed(int region, int settler) {
    if (isScattered()) {
      return 1.0 / settlers;
    }
    double share = ROUTED_ANYWHERE / settlers;
    for (int route = 0; route < ROUTE_SHARES.length; route++) {
      share += routes[region][route] == settler ? ROUTE_SHARES[route] : 0;
    }
    return share;
  }

  int anySettler(int region, Dice dice) {
    double drawn = isScattered() ? 1 : dice.bits().nextDouble();
    for (int route = 0; route < ROUTE_SHARES.length; route++) {
      drawn -= ROUTE_SHARES[route];
      if (drawn < 0) {
        return routes[region][route];
      }
    }
    return firstSettler + dice.below(settlers);
  }

  int ownCurrency(int region) {
    return region % Events.CURRENCIES.size();
  }

  /** For each region, how many payments it starts in this epoch on average. */
  double[] paymentsIn(long epoch) {
    BitSet bursting = burstingIn(epoch);
    double calm = calmPaymentsPerEpoch * Math.min(1, Math.pow((epoch + 1.0) / (rampEpochs + 1), 2));
    return IntStream.range(0, regions)
        .mapToDouble(r -> calm * shares[r] * (bursting.get(r) ? BURST_FACTOR : 1))
        .toArray();
  }

  private BitSet burstingIn(long epoch) {
    BitSet bursting = new BitSet();
    long intoBurst = epoch % BURST_PERIOD_EPOCHS - BURST_START_EPOCH;
    if (intoBurst >= 0 && intoBurst < BURST_EPOCHS) {
      Dice dice = new Dice(sizing.seed(), Dice.Purpose.BURSTS, 0, 0, epoch / BURST_PERIOD_EPOCHS);
      while (bursting.cardinality() < burstingRegions) {
        bursting.set(dice.below(regions));
      }
    }
    return bursting;
  }

  /** A home and two others, as far as there are that many. */
  private int[] chooseRoutes(int region) {
    Dice dice = new Dice(sizing.seed(), Dice.Purpose.ROUTES, region, 0, 0);
    int home = region % settlers;
    int second = settlers > 1 ? dice.other(home, settlers) : home;
    int third = second;
    while (settlers > 2 && third == second) {
      third = dice.other(home, settlers);
    }
    return new int[] {firstSettler + home, firstSettler + second, firstSettler + third};
  }

  private String name(int node) {
    return isRegion(node) ? "r%03d".formatted(node) : "s%02d".formatted(node - firstSettler);
  }

  private boolean isScattered() {
    return sizing.variant() == Variant.SCATTERED;
  }
}

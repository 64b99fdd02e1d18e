package obligo.testbed.workload;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.testbed.workload.Payment.Route;

/**
 * Finds the payments that touch one node, without drawing the others. Safe for many threads.
 *
 * <p>A Poisson stream that is split at random gives independent Poisson streams. So each region,
 * settler and epoch has a stream of its own, which both of its ends draw alike. Wires touch a third
 * node; they are few, so everyone draws all their routes, and the rest only where they touch.
 */
final class Arrivals {
  private record Wire(int number, Route route) {}

  /** What all nodes need to know of one epoch. */
  private record PlanSummary(
      long epoch, double[] meanPayments, Int2ObjectMap<List<Wire>> wiresAt) {}

  private final Sizing sizing;
  private final Geography geography;
  private final AtomicReferenceArray<PlanSummary> recent = new AtomicReferenceArray<>(64);

  Arrivals(Sizing sizing, Geography geography) {
    this.sizing = sizing;
    this.geography = geography;
  }

  /** Hands over each payment that starts in this epoch and has an event at this node. */
  void touching(int node, long epoch, Consumer<List<Entry>> payments) {
    PlanSummary outline = outline(epoch);
    if (geography.isRegion(node)) {
      for (int settler = geography.firstSettler; settler < sizing.nodes(); settler++) {
        flow(node, settler, outline, payments);
      }
    }
    if (geography.isSettler(node)) {
      for (int region = 0; region < geography.regions; region++) {
        if (region != node) {
          flow(region, node, outline, payments);
        }
      }
    }
    for (Wire wire : outline.wiresAt().getOrDefault(node, List.of())) {
      Dice dice = new Dice(sizing.seed(), Dice.Purpose.WIRE, wire.number(), 0, epoch);
      payments.accept(payment(wire.route(), epoch, dice));
    }
  }

  private void flow(int region, int settler, PlanSummary outline, Consumer<List<Entry>> payments) {
    Dice dice = new Dice(sizing.seed(), Dice.Purpose.FLOW, region, settler, outline.epoch());
    double mean = outline.meanPayments()[region] * geography.routed(region, settler);
    for (int left = dice.poisson(mean * (1 - Channel.WIRE.share)); left > 0; left--) {
      var route = new Route(region, settler, anyRegion(dice), Channel.anyButWire(dice));
      payments.accept(payment(route, outline.epoch(), dice));
    }
  }

  private List<Entry> payment(Route route, long epoch, Dice dice) {
    return Payment.draw(
        sizing.variant(), route, geography.ownCurrency(route.region()), epoch, dice);
  }

  private PlanSummary outline(long epoch) {
    int slot = (int) (epoch % recent.length());
    PlanSummary outline = recent.get(slot);
    if (outline == null || outline.epoch() != epoch) {
      double[] meanPayments = geography.paymentsIn(epoch);
      outline = new PlanSummary(epoch, meanPayments, wires(epoch, meanPayments));
      recent.set(slot, outline);
    }
    return outline;
  }

  private Int2ObjectMap<List<Wire>> wires(long epoch, double[] meanPayments) {
    Int2ObjectMap<List<Wire>> wiresAt = new Int2ObjectOpenHashMap<>();
    Dice dice = new Dice(sizing.seed(), Dice.Purpose.WIRES, 0, 0, epoch);
    int number = 0;
    for (int region = 0; region < geography.regions; region++) {
      for (int left = dice.poisson(meanPayments[region] * Channel.WIRE.share); left > 0; left--) {
        var route =
            new Route(region, geography.anySettler(region, dice), anyRegion(dice), Channel.WIRE);
        Wire wire = new Wire(number++, route);
        IntStream.of(route.region(), route.settler(), route.payee())
            .distinct()
            .forEach(node -> wiresAt.computeIfAbsent(node, _ -> new ArrayList<>()).add(wire));
      }
    }
    return wiresAt;
  }

  private int anyRegion(Dice dice) {
    return dice.below(geography.regions);
  }
}

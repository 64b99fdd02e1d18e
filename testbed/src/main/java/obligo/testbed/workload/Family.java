package obligo.testbed.workload;

import java.util.EnumSet;
import java.util.Set;

/**
 * The patterns of Meridian's rules. In a formula, {@code %1$d} is a policy's first number, {@code
 * %2$d} its second, and {@code %3$s} the place where the hold settles.
 */
enum Family {
  SETTLED(
      2000,
      Events.HOLD,
      "A hold is captured or released within %1$d epochs",
      "eventually[0,%1$d] (capture(id == h.id) at %3$s or release(id == h.id) at %3$s)"),
  WITHIN_AMOUNT(
      500,
      Events.HOLD,
      "A hold is not captured for more than its amount within %1$d epochs",
      "always[0,%1$d] not capture(id == h.id, amount > h.amount) at %3$s"),
  CAPTURED_ONCE(
      300,
      Events.HOLD,
      "A hold is captured at most once within %1$d epochs",
      "count[0,%1$d](capture(id == h.id) at %3$s) <= 1"),
  STAYS_RELEASED(
      200,
      Events.HOLD,
      "Once released within %1$d epochs, a hold is not captured in the next %2$d",
      "always[0,%1$d] (release(id == h.id) at %3$s implies always[1,%2$d] not capture(id == h.id) at %3$s)"),
  AUTHORISED(
      500,
      Events.HOLD,
      "A hold was authorised at its node within the last %1$d epochs",
      "once[0,%1$d] authorised(id == h.id) at here"),
  WAS_HELD(
      100,
      Events.CAPTURE,
      "A capture had a hold at its origin within the last %1$d epochs",
      "once[0,%1$d] hold(id == c.id) at c.origin"),
  RELEASE_POSTED(
      400,
      Events.RELEASE,
      "A release is posted at its node within %1$d epochs",
      "eventually[0,%1$d] posted(id == r.id) at here"),
  WIRE_POSTED(
      200,
      Events.HOLD,
      "A wire is captured within %1$d epochs, and posted at its payee within %2$d more",
      "eventually[0,%1$d] (capture(id == h.id) at %3$s and eventually[0,%2$d] posted(id == h.id) at h.payee)"),
  VELOCITY(
      300,
      Events.HOLD,
      "An account places at most %2$d holds at one node in this epoch and the %1$d before",
      "count[-%1$d,0](hold(account == h.account) at here) <= %2$d"),
  ONE_PRIMARY(
      300,
      Family.EVERY_EPOCH,
      "At most one region is primary for shard %2$d",
      "nodes(primary(shard == %2$d) at regions) <= 1"),
  /** For {@link Variant#HOLDS_ONLY}, which has more rules of mutual exclusion than shards. */
  ONE_PRIMARY_ANYWHERE(
      0,
      Family.EVERY_EPOCH,
      "At most one node is primary for shard %2$d",
      "nodes(primary(shard == %2$d) at all) <= 1"),
  SOME_PRIMARY(
      200,
      Family.EVERY_EPOCH,
      "Some region is primary for shard %2$d within %1$d epochs",
      "eventually[0,%1$d] primary(shard == %2$d) at regions"),
  CAPTURED_IN_ALL(
      300,
      Events.HOLD,
      "A hold's captures within %1$d epochs add up to no more than its amount",
      "sum[0,%1$d](amount of capture(id == h.id) at %3$s) <= h.amount"),
  HALF_REFUNDED(
      200,
      Events.HOLD,
      "Within %1$d epochs of a hold, at most half of what is captured is refunded",
      "sum[0,%1$d](amount of refund(id == h.id) at %3$s) <= 0.5 * sum[0,%1$d](amount of capture(id == h.id) at %3$s)"),
  REFUND_COVERED(
      200,
      Events.REFUND,
      "In the last %1$d epochs, refunds never exceed the captures before them",
      "sum[-%1$d,0](amount of refund(id == r.id, not after r) at here) <= sum[-%1$d,0](amount of capture(id == r.id, before r) at here)"),
  WIRE_PAID(
      100,
      Events.HOLD,
      "A wire is captured within %1$d epochs, and that amount is posted within %2$d from end to end",
      "some[0,%1$d] c: capture(id == h.id) at %3$s then from h eventually[0,%2$d] posted(id == c.id, amount == c.amount, not before c) at h.payee"),
  WIRE_CONFIRMED(
      100,
      Events.HOLD,
      "A wire is captured within %1$d epochs, then posted, then confirmed, each within %2$d",
      "some[0,%1$d] c: capture(id == h.id) at %3$s then some[0,%2$d] p: posted(id == c.id) at h.payee then eventually[0,%2$d] confirmed(id == p.id) at %3$s");

  /** In place of the type of a triggering event. */
  static final int EVERY_EPOCH = -1;

  final int rulesAtFullSize;
  final int trigger;
  final String description;
  final String formula;

  Family(int rulesAtFullSize, int trigger, String description, String formula) {
    this.rulesAtFullSize = rulesAtFullSize;
    this.trigger = trigger;
    this.description = description;
    this.formula = formula;
  }

  /** Those that share the rules, in a variant that has whole payments. */
  static Set<Family> of(Variant variant) {
    Set<Family> families = EnumSet.complementOf(EnumSet.of(ONE_PRIMARY_ANYWHERE));
    families.removeAll(
        variant == Variant.MERIDIAN_MONEY
            ? EnumSet.of(CAPTURED_ONCE)
            : EnumSet.range(CAPTURED_IN_ALL, WIRE_CONFIRMED));
    return families;
  }

  /** How many lookups must follow one another. */
  int steps() {
    return switch (this) {
      case WIRE_PAID -> 2;
      case WIRE_CONFIRMED -> 3;
      default -> 1;
    };
  }
}

package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Certainty.UNKNOWN;

import java.util.List;
import obligo.logic.Formula.Some;

/**
 * Judges the body of a {@link Some} for each saved match and each stand-in.
 *
 * <p>The stand-in of a gap is there for good, and is worth at most "unknown". That of an epoch
 * which is still open goes away under silence, so it is false once its epoch is answered for, or
 * sooner if its body is false by then.
 */
final class Binder {
  private final Some some;
  private final Valuation valuation;
  private final Assumptions assumed;
  private final SlotFacts facts;

  Binder(Some some, Valuation valuation, Assumptions assumed) {
    this.some = some;
    this.valuation = valuation;
    this.assumed = assumed;
    facts = valuation.slot(some.slot());
  }

  /** The best of all the matches and stand-ins of these epochs. */
  long best(long first, long last) {
    long best = FALSE;
    for (Occurrence match : facts.events(first, last)) {
      best = Math.max(best, body(match, assumed));
      if (best == TRUE) {
        return best;
      }
    }
    long ceiling = -assumed.answeredByAll(facts, first, last);
    ceiling = facts.hasGap(first, last) ? Math.max(ceiling, assumed.gap()) : ceiling;
    if (best >= ceiling) {
      return best;
    }
    if (!some.positioned()) {
      return Math.max(best, alikeStandIns(first, last).highest());
    }
    best = standInsAt(last, best);
    long[] epochs = best < ceiling ? turningPoints(first, last).ascending() : new long[0];
    for (int i = epochs.length - 2; i >= 0 && best < ceiling; i--) {
      best = standInsAt(epochs[i], best);
    }
    return best;
  }

  /** The best at each epoch. */
  Signal byEpoch(long first, long last) {
    Signal saved = Signal.constant(first, last, FALSE);
    long epoch = first - 1;
    long best = FALSE;
    for (Occurrence match : facts.events(first, last)) {
      best = Math.max(match.epoch() == epoch ? best : FALSE, body(match, assumed));
      epoch = match.epoch();
      saved.mark(epoch, epoch, best);
    }
    return saved.or(
        some.positioned()
            ? turningPoints(first, last).signal(each -> standInsAt(each, FALSE))
            : alikeStandIns(first, last));
  }

  private long body(Occurrence event, Assumptions supposing) {
    if (event.event() == null) {
      valuation.facts().countStandIn();
    }
    return valuation.with(some.depth(), event).at(some.body(), event.epoch(), supposing);
  }

  /** If the body does not care where a stand-in is, one serves for all. */
  private Signal alikeStandIns(long first, long last) {
    Valuation hidden = valuation.with(some.depth(), Occurrence.standIn(Facts.ANY_NODE, first));
    Signal body = hidden.over(some.body(), first, last, assumed.withGapsAs(UNKNOWN));
    Signal open = assumed.answered(facts, facts.heardFromAll(), 0, 0, first, last).not().and(body);
    if (!facts.hasGap(first, last)) {
      return open;
    }
    Signal leaning =
        assumed.gap() == UNKNOWN ? body : hidden.over(some.body(), first, last, assumed);
    return open.or(MatchCounts.gaps(facts, 0, 0, first, last, assumed).and(leaning));
  }

  /** The better of {@code floor} and the stand-ins of one epoch. */
  private long standInsAt(long epoch, long floor) {
    long best = floor;
    List<Stretch> gaps = facts.gapsAround(epoch, epoch);
    for (int node : valuation.scope().members(some.slot())) {
      Occurrence standIn = Occurrence.standIn(node, epoch);
      long open = -assumed.answered(facts.heardFrom(node), epoch);
      if (open > best && facts.relevant().stream().anyMatch(each -> each.holds(node, epoch))) {
        best = Math.max(best, Math.min(open, body(standIn, assumed.withGapsAs(UNKNOWN))));
      }
      if (assumed.gap() > best && gaps.stream().anyMatch(gap -> gap.holds(node, epoch))) {
        best = Math.max(best, Math.min(assumed.gap(), body(standIn, assumed)));
      }
    }
    return best;
  }

  private TurningPoints turningPoints(long first, long last) {
    long[] offsets = Distances.within(some.body());
    TurningPoints points = new TurningPoints(first, last, assumed);
    Facts all = valuation.facts();
    for (int slot = 0; slot < all.slotCount(); slot++) {
      points.add(all.slot(slot), offsets);
    }
    points.add(all.earliest(), offsets);
    valuation.scope().bindings().all().forEach(bound -> points.add(bound.epoch(), offsets));
    return points;
  }
}

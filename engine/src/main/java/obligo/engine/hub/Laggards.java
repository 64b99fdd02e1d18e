package obligo.engine.hub;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.function.IntPredicate;
import obligo.protocol.Coverage;

/**
 * The late members of a {@link Group}, the latest first.
 *
 * <p>A batch that names late nodes is answered again whenever one of them gets on. If that were
 * done for all, an overloaded group would cost members squared for each batch, and so never catch
 * up. So while many batches are open, each names only a few that are moving, and its common epoch
 * waits for the others. Silent ones are all named: they cause no answers, and may stay away for
 * long.
 *
 * <p>A member that is not named has reached the common epoch. So the cap can only delay a verdict,
 * whatever the form of its rule.
 *
 * @param moving those of them that have lately got further
 * @param mostNamed how many of those a batch may name
 */
record Laggards(List<Coverage.Late> all, List<Coverage.Late> moving, int mostNamed) {
  static final Laggards NONE = new Laggards(List.of(), List.of(), 0);

  /** At a hub with very many open batches. */
  static final int MOST_NAMED = 16;

  static Laggards of(List<Coverage.Late> late, IntPredicate isMoving, int mostNamed) {
    if (late.isEmpty()) {
      return NONE;
    }
    List<Coverage.Late> all = late.stream().sorted(comparingLong(Coverage.Late::through)).toList();
    return new Laggards(
        all, all.stream().filter(each -> isMoving.test(each.node())).toList(), mostNamed);
  }

  /** Whether they may hold a common epoch back. */
  boolean areMany() {
    return moving.size() > mostNamed;
  }

  /** The least epoch among a leg's nodes, or the group's common one. */
  long leastOf(Legs.Leg leg, long common) {
    return epochOf(all, leg, 0, common);
  }

  /** The common epoch of a leg's nodes, given that of the group. */
  long commonOf(Legs.Leg leg, long common) {
    return areMany() ? epochOf(moving, leg, mostNamed, common) : common;
  }

  /** The same for a leg that asks all members. */
  long commonOfAll(long common) {
    return areMany() ? moving.get(mostNamed).through() : common;
  }

  /** The epoch of the leg's node that comes after so many others of the leg. */
  private static long epochOf(List<Coverage.Late> some, Legs.Leg leg, int rank, long otherwise) {
    int passed = 0;
    for (int i = 0; i < some.size(); i++) {
      if (leg.asks(some.get(i).node()) && passed++ == rank) {
        return some.get(i).through();
      }
    }
    return otherwise;
  }
}

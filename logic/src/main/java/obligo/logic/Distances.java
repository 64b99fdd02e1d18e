package obligo.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import obligo.model.BadInput;

/**
 * The distances between two epochs that a formula could tell from their neighbours: all sums and
 * differences of the ends of its windows, give or take an epoch for each window.
 */
final class Distances {
  private static final int MOST = 50_000;

  private LongSet found = LongSet.of(0);

  private Distances() {}

  /** In ascending order. Throws {@link BadInput} if there are too many to try. */
  static long[] within(Formula formula) {
    Distances distances = new Distances();
    distances.visit(formula);
    return distances.found.longStream().sorted().toArray();
  }

  private void visit(Formula formula) {
    switch (formula) {
      case Formula.Windowed window -> spread(window);
      case Formula.Holds holds -> holds.spans().forEach(this::spread);
      case Formula.Nodes _, Formula.Unless _ -> spread(1);
      default -> {}
    }
    formula.operands().forEach(this::visit);
  }

  private void spread(Formula.Windowed window) {
    long to = window.to() == FOREVER ? window.from() : window.to();
    spread(window.from(), to, to - window.from());
    spread(1);
  }

  private void spread(long... steps) {
    LongSet wider = new LongOpenHashSet(found);
    for (long step : steps) {
      found.forEach(
          (long distance) -> {
            wider.add(distance + step);
            wider.add(distance - step);
          });
    }
    if (wider.size() > MOST) {
      throw new BadInput(
          "it has too many long windows inside a 'some' or 'every' whose event is named by 'from',"
              + " 'before' or 'after'; split it into several rules");
    }
    found = wider;
  }
}

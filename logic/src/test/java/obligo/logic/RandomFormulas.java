package obligo.logic;

import java.util.Random;
import obligo.model.Epochs;

/** Draws formulas over the slots of a {@link World}. */
record RandomFormulas(Random random) {
  /** No formula looks further back. */
  static final int LOOK_BACK = 30;

  /** How many cases each test draws. Raise it for a campaign. */
  static final int SEEDS = Integer.getInteger("logic.seeds", 1_500);

  Formula next() {
    return formula(random.nextInt(1, 5));
  }

  private Formula formula(int depth) {
    if (depth <= 0) {
      return leaf();
    }
    long from = random.nextBoolean() ? 0 : random.nextInt(3);
    long to = from + random.nextInt(5);
    long end = random.nextInt(3) == 0 ? Epochs.FOREVER : to;
    Formula f = formula(depth - 1);
    Formula g = formula(random.nextInt(depth));
    return switch (random.nextInt(13)) {
      case 0 -> Formulas.not(f);
      case 1 -> Formulas.and(f, g);
      case 2 -> Formulas.or(f, g);
      case 3 -> Formulas.sometime(from, end, f);
      case 4 -> Formulas.throughout(from, end, f);
      case 5 -> Formulas.sometime(-to, -from, f);
      case 6 -> Formulas.throughout(-to, -from, f);
      case 7 -> Formulas.until(f, from, end, g);
      case 8 -> Formulas.until(g, from, end, f);
      case 9 -> Formulas.unless(f, g);
      case 10 -> Formulas.since(f, from, to, g);
      case 11 -> Formulas.since(g, from, to, f);
      default -> Formulas.throughout(from, end, Formulas.or(Formulas.not(leaf()), f));
    };
  }

  private Formula leaf() {
    int slot = random.nextInt(World.STATE_SLOT);
    long from = random.nextInt(-4, 3);
    return switch (random.nextInt(8)) {
      case 0 -> Formulas.nodes(World.GROUP_SLOT, false, World.NODES, random.nextInt(1, 4));
      case 1 -> Formulas.nodes(World.STATE_SLOT, true, World.NODES, random.nextInt(1, 4));
      case 2 -> Formulas.count(slot, from, from + random.nextInt(6), random.nextInt(1, 5));
      case 3, 4 -> Formulas.not(leaf());
      default -> Formulas.count(slot, 0, 0, 1);
    };
  }
}

package obligo.monitor.logic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The two sides of an until, an unless or a since. Progression moves only the window around them,
 * so all the residuals of a formula share this, and what is worked out about it.
 */
public final class Operands {
  private final CoreFormula hold;
  private final CoreFormula goal;
  private final Reach reach;
  private final int hash;
  final int[] queries;

  /** Worked out when first needed. Threads that race to do so all get the same string. */
  private @Nullable String shape;

  public Operands(CoreFormula hold, CoreFormula goal) {
    this.hold = hold;
    this.goal = goal;
    this.reach = Reach.of(List.of(hold, goal));
    this.hash = 31 * hold.hashCode() + goal.hashCode();
    IntStream.Builder read = IntStream.builder();
    Reach.queries(hold, read);
    Reach.queries(goal, read);
    this.queries = read.build().distinct().toArray();
  }

  public CoreFormula hold() {
    return hold;
  }

  public CoreFormula goal() {
    return goal;
  }

  /** Interned, and the same for all operands that differ only in which queries they read. */
  String shape() {
    String known = shape;
    if (known == null) {
      known = shapeOf(this).intern();
      shape = known;
    }
    return known;
  }

  Reach reach() {
    return reach;
  }

  void forEachQuery(IntConsumer visitor) {
    Arrays.stream(queries).forEach(visitor);
  }

  private String shapeOf(List<CoreFormula> formulas) {
    return formulas.stream().map(this::shapeOf).toList().toString();
  }

  private String shapeOf(CoreFormula formula) {
    return switch (formula) {
      case CoreFormula.Truth truth -> truth.name();
      case CoreFormula.Count c ->
          "count" + List.of(placeOf(c.query()), c.from(), c.to(), c.least());
      case CoreFormula.Nodes n ->
          "nodes" + List.of(placeOf(n.query()), n.ofState(), n.at(), n.least());
      case CoreFormula.Until u ->
          "until" + List.of(u.at(), u.from(), u.to(), shapeOf(u.operands()));
      case CoreFormula.Unless u -> "unless" + List.of(u.at(), shapeOf(u.operands()));
      case CoreFormula.Since s ->
          "since" + List.of(s.at(), s.from(), s.to(), shapeOf(s.operands()));
      case CoreFormula.Not(var literal) -> "not" + shapeOf(literal);
      case CoreFormula.And(var formulas) -> "and" + shapeOf(formulas);
      case CoreFormula.Or(var formulas) -> "or" + shapeOf(formulas);
    };
  }

  private String shapeOf(Operands inner) {
    return shapeOf(List.of(inner.hold, inner.goal));
  }

  private int placeOf(int query) {
    return IntArrayList.wrap(queries).indexOf(query);
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Operands that
            && hash == that.hash
            && hold.equals(that.hold)
            && goal.equals(that.goal));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return hold + " / " + goal;
  }
}

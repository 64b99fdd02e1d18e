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
  private final Term hold;
  private final Term goal;
  private final Reach reach;
  private final int hash;
  final int[] probes;

  /** Worked out when first needed. Threads that race to do so all get the same string. */
  private @Nullable String shape;

  public Operands(Term hold, Term goal) {
    this.hold = hold;
    this.goal = goal;
    this.reach = Reach.of(List.of(hold, goal));
    this.hash = 31 * hold.hashCode() + goal.hashCode();
    IntStream.Builder read = IntStream.builder();
    Reach.probes(hold, read);
    Reach.probes(goal, read);
    this.probes = read.build().distinct().toArray();
  }

  public Term hold() {
    return hold;
  }

  public Term goal() {
    return goal;
  }

  /** Interned, and the same for all operands that differ only in which probes they read. */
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

  void forEachProbe(IntConsumer visitor) {
    Arrays.stream(probes).forEach(visitor);
  }

  private String shapeOf(List<Term> terms) {
    return terms.stream().map(this::shapeOf).toList().toString();
  }

  private String shapeOf(Term term) {
    return switch (term) {
      case Term.Truth truth -> truth.name();
      case Term.Count c -> "count" + List.of(placeOf(c.probe()), c.from(), c.to(), c.least());
      case Term.Nodes n -> "nodes" + List.of(placeOf(n.probe()), n.ofState(), n.at(), n.least());
      case Term.Until u -> "until" + List.of(u.at(), u.from(), u.to(), shapeOf(u.operands()));
      case Term.Unless u -> "unless" + List.of(u.at(), shapeOf(u.operands()));
      case Term.Since s -> "since" + List.of(s.at(), s.from(), s.to(), shapeOf(s.operands()));
      case Term.Not(var claim) -> "not" + shapeOf(claim);
      case Term.And(var terms) -> "and" + shapeOf(terms);
      case Term.Or(var terms) -> "or" + shapeOf(terms);
    };
  }

  private String shapeOf(Operands inner) {
    return shapeOf(List.of(inner.hold, inner.goal));
  }

  private int placeOf(int probe) {
    return IntArrayList.wrap(probes).indexOf(probe);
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

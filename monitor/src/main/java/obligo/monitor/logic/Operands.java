package obligo.monitor.logic;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The two sides of an until or a since. Progression moves only the window around them, so all the
 * residuals of a formula share this, and what is worked out about it.
 */
public final class Operands {
  private final Term hold;
  private final Term goal;
  private final Reach reach;
  private final int hash;
  final int[] probes;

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

  Reach reach() {
    return reach;
  }

  void forEachProbe(IntConsumer visitor) {
    Arrays.stream(probes).forEach(visitor);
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

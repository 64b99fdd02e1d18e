package obligo.testbed.oracle;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded choices. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    this.random = new SplittableRandom(seed);
  }

  public long nextLong() {
    return random.nextLong();
  }

  /** Both ends are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  public int below(int limit) {
    return random.nextInt(limit);
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T pick(List<T> options) {
    return options.get(below(options.size()));
  }

  @SafeVarargs
  public final <T> T oneOf(T... options) {
    return options[below(options.length)];
  }
}

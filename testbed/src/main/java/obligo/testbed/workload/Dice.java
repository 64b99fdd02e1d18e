package obligo.testbed.workload;

import static com.dynatrace.hash4j.hashing.Hashing.komihash5_0;

import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.core.source64.XoRoShiRo128PlusPlus;
import org.apache.commons.rng.sampling.distribution.PoissonSampler;
import org.apache.commons.rng.sampling.distribution.ZigguratSampler;

/**
 * One of many independent streams of chance. Any of them can be had without drawing the others,
 * which is what lets a machine generate its own nodes' events alone.
 */
final class Dice {
  /** What a stream decides. */
  enum Purpose {
    ROUTES,
    BURSTS,
    FLOW,
    WIRES,
    WIRE,
    PRIMARIES,
    RULES
  }

  private final UniformRandomProvider bits;

  /** The stream for a purpose and up to three numbers, such as a region, a settler and an epoch. */
  Dice(long seed, Purpose purpose, int first, int second, long third) {
    long where = (long) first << 32 | second;
    long why = seed * Purpose.values().length + purpose.ordinal();
    bits =
        new XoRoShiRo128PlusPlus(
            komihash5_0().hashLongLongLongToLong(why, where, third),
            komihash5_0().hashLongLongLongToLong(~why, where, third));
  }

  UniformRandomProvider bits() {
    return bits;
  }

  boolean chance(double probability) {
    return bits.nextDouble() < probability;
  }

  int below(int bound) {
    return bits.nextInt(bound);
  }

  /** Both ends included. */
  int between(int least, int most) {
    return least + bits.nextInt(most - least + 1);
  }

  /** Any number below the bound but one. */
  int other(int than, int bound) {
    return (than + 1 + below(bound - 1)) % bound;
  }

  /** From 1 up to the bound, with each order of magnitude as likely as the next. */
  int anyMagnitude(int bound) {
    return (int) Math.pow(bound, bits.nextDouble());
  }

  int poisson(double mean) {
    return PoissonSampler.of(bits, mean).sample();
  }

  double logNormal(double mu, double sigma) {
    return Math.exp(mu + sigma * ZigguratSampler.NormalizedGaussian.of(bits).sample());
  }
}

package obligo.testbed.load;

import java.util.SplittableRandom;
import obligo.cli.traffic.Sites;

/** How long it takes from a ledger's sending a batch until it is saved. */
public enum Disks {
  /** Those of one idle machine. */
  EVEN {
    @Override
    long saveMs(SplittableRandom random) {
      return Sites.saveMs(random);
    }
  },

  /**
   * Those of many busy machines: a median of 23 ms, 125 at the 99th percentile and 314 at the
   * 99.9th. The logarithm is normal, with a steeper last percent.
   */
  UNEVEN {
    private static final double MEDIAN_MS = 23;
    private static final double SPREAD = 0.728;
    private static final double FURTHER_SPREAD = 0.478;
    private static final double DEVIATIONS_AT_99_PERCENT = 2.326;
    private static final double MOST_DEVIATIONS = 3.3;

    @Override
    long saveMs(SplittableRandom random) {
      double deviations = Math.min(MOST_DEVIATIONS, random.nextGaussian());
      double tail = Math.max(0, deviations - DEVIATIONS_AT_99_PERCENT);
      return Math.round(MEDIAN_MS * Math.exp(SPREAD * deviations + FURTHER_SPREAD * tail));
    }
  };

  abstract long saveMs(SplittableRandom random);
}

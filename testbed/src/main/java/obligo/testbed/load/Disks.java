package obligo.testbed.load;

import java.util.SplittableRandom;
import obligo.cli.traffic.Sites;

/** How long it takes from a ledger's sending a batch until it is saved, and to commit a verdict. */
public enum Disks {
  /** Those of one idle machine. */
  EVEN {
    @Override
    long saveMs(SplittableRandom random, long events) {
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
    long saveMs(SplittableRandom random, long events) {
      double deviations = Math.min(MOST_DEVIATIONS, random.nextGaussian());
      double tail = Math.max(0, deviations - DEVIATIONS_AT_99_PERCENT);
      return Math.round(MEDIAN_MS * Math.exp(SPREAD * deviations + FURTHER_SPREAD * tail));
    }
  },

  /**
   * The same, where every save and commit waits for a replica in another site, and large batches
   * take longer. The figures were fitted to a run at full size: see
   * journal/what-a-wait-is-worth.md.
   */
  SITES {
    private static final int ROUND_TRIP_MS = 45;
    private static final int SYNC_MS = 25;
    private static final int EVENTS_A_MS = 400;

    @Override
    long saveMs(SplittableRandom random, long events) {
      return ROUND_TRIP_MS + UNEVEN.saveMs(random, events) + events / EVENTS_A_MS;
    }

    @Override
    long commitMs() {
      return ROUND_TRIP_MS + SYNC_MS;
    }
  };

  abstract long saveMs(SplittableRandom random, long events);

  /** A verdict awaits two commits: its own, and that of its checksum. */
  long commitMs() {
    return Sites.COMMIT_MS;
  }
}

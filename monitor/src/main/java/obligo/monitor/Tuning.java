package obligo.monitor;

/**
 * Settings that trade bytes, memory and delay. None of them can change a verdict.
 *
 * @param epochMs how long an epoch lasts
 * @param patiencePercent how long news may wait for company, from 0 (not at all) to 100 (as long as
 *     the promise of five epochs allows)
 * @param relay whether thin flows go through hubs
 * @param fingerprintBits {@link #ADAPTIVE}, {@link #WHOLE_KEYS}, or a fixed length
 * @param pooling whether keyed atoms at groups meet at hubs
 * @param liveCases how many triggering events an owner works on in memory before it leaves those
 *     that wait for an absent node to the journal
 * @param segmentEpochs the least number of epochs that are indexed, and forgotten, together
 * @param checkpointEpochs how often a monitor usually saves a checkpoint
 */
public record Tuning(
    int epochMs,
    int patiencePercent,
    boolean relay,
    int fingerprintBits,
    Pooling pooling,
    int liveCases,
    int segmentEpochs,
    int checkpointEpochs) {
  /** When a keyed atom at a group is settled at a hub, and not by asking every member. */
  public enum Pooling {
    NEVER,
    WHEN_CHEAPER,
    ALWAYS
  }

  public static final int ADAPTIVE = -1;
  public static final int WHOLE_KEYS = 0;
  public static final Tuning DEFAULT =
      new Tuning(100, 100, true, ADAPTIVE, Pooling.WHEN_CHEAPER, 200_000, 32, 300);
}

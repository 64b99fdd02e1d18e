package obligo.engine;

import obligo.language.RuleSet;

/**
 * Settings that trade bytes, memory and delay. None of them can change a verdict.
 *
 * @param epochMs how long an epoch lasts
 * @param patiencePercent how long news may wait for company, from 0 (not at all) to 100 (as long as
 *     the promise of five epochs allows)
 * @param relay whether thin flows to single nodes go through hubs
 * @param fingerprintBits {@link #ADAPTIVE}, {@link #WHOLE_KEYS}, or a fixed length
 * @param rendezvous when the members of a group feed their keys to a hub, instead of each being
 *     asked
 * @param subformulas when a part of a rule travels whole, instead of its atoms being asked for
 * @param historyEvents the most events that a settler keeps in memory for one index
 * @param lagEpochs how far a node may be behind an owner before that stops asking it
 * @param checkpointEpochs how often a monitor usually saves a checkpoint
 * @param routerThreads how many routers each hub runs side by side, or 0 if its monitor routes by
 *     itself. Threads relieve a full hub without more packets: on {@code ads}, in the simulator,
 *     two routers at each of 8 hubs sent 4.9% of central forwarding's messages, and 16 hubs sent
 *     8.5% (journal/routers-on-threads.md). They are off because two cost about 0.7 bytes an event,
 *     and more cores. Turn them on above 45,000 routed obligations a second for each hub, as {@code
 *     place} does from its sample
 */
public record Tuning(
    int epochMs,
    int patiencePercent,
    boolean relay,
    int fingerprintBits,
    Choice rendezvous,
    Choice subformulas,
    int historyEvents,
    int lagEpochs,
    int checkpointEpochs,
    int routerThreads) {
  /** When one of two ways is taken. */
  public enum Choice {
    NEVER,
    WHEN_CHEAPER,
    ALWAYS
  }

  public static final int ADAPTIVE = -1;
  public static final int WHOLE_KEYS = 0;

  public static final Tuning DEFAULT =
      new Tuning(
          100,
          100,
          true,
          ADAPTIVE,
          Choice.WHEN_CHEAPER,
          Choice.WHEN_CHEAPER,
          4_000_000,
          64,
          300,
          0);

  public static final int MOST_ROUTER_THREADS = 7;

  public Tuning withRouterThreads(int threads) {
    return new Tuning(
        epochMs,
        patiencePercent,
        relay,
        fingerprintBits,
        rendezvous,
        subformulas,
        historyEvents,
        lagEpochs,
        checkpointEpochs,
        threads);
  }

  /** How long an epoch lasts. Rules can make that longer than the one that timers go by. */
  public static int epochMsUnder(RuleSet rules, int ofTimersMs) {
    return rules.epochMillis() > RuleSet.DEFAULT_EPOCH_MILLIS
        ? (int) Math.min(rules.epochMillis(), Integer.MAX_VALUE)
        : ofTimersMs;
  }

  /** With timers that are quick enough for epochs of this length. Quicker ones do no harm. */
  public Tuning forEpochsOf(long ms) {
    return new Tuning(
        (int) Math.min(epochMs, ms),
        patiencePercent,
        relay,
        fingerprintBits,
        rendezvous,
        subformulas,
        historyEvents,
        lagEpochs,
        checkpointEpochs,
        routerThreads);
  }

  /**
   * How late an obligation can be, and still find its past in the memory of settlers and routers.
   */
  public long historyEpochs() {
    return 5L * lagEpochs / 2;
  }

  /** They keep more than that for an owner that is behind, but not if it is further than this. */
  public long longestServedLag() {
    return 7L * lagEpochs;
  }
}

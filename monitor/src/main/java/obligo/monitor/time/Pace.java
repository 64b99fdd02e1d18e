package obligo.monitor.time;

/**
 * Shares the five epochs of the promise among the legs of a verdict's journey. Each leg's deadline
 * counts from the end of the epoch that the news is about, not from when the news arrived, so a leg
 * that ran late takes time from the next instead of adding to it.
 */
public final class Pace {
  /** Even late news waits this long, so that a burst of it shares a packet. */
  private static final int LEAST_WAIT_MS = 4;

  private static final int DRIFT_PERCENT = 5;
  private static final int IMPATIENT_EPOCHS = 50;
  private static final int RHYTHM_LOST_EPOCHS = 5;

  /** A leg, with its deadline in hundredths of an epoch. */
  public enum Leg {
    ASK(150),
    ANSWER(250),
    RECORD(350);

    private final int hundredths;

    Leg(int hundredths) {
      this.hundredths = hundredths;
    }
  }

  private final int epochMs;
  private final int patiencePercent;
  private long nowMs;
  private long epoch = -1;
  private long epochEndMs;
  private boolean onBeat;
  private boolean prefersOdd;
  private long impatientUntilMs = Long.MIN_VALUE;

  public Pace(int epochMs, int patiencePercent) {
    this.epochMs = epochMs;
    this.patiencePercent = patiencePercent;
  }

  public void tick(long nowMs) {
    this.nowMs = nowMs;
    onBeat = false;
    if (epoch < 0) {
      epochEndMs = nowMs;
    }
  }

  /**
   * Notes that this epoch has just ended. Epochs are global, so it has ended elsewhere too. If it
   * is a little later than its rhythm says, our ledger or our disk was slow, and that must buy no
   * time.
   */
  public void beat(long ended) {
    if (ended > epoch) {
      long expectedMs =
          epochEndMs + Math.min(ended - epoch, 1000) * epochMs * (100 + DRIFT_PERCENT) / 100;
      boolean inRhythm = epoch >= 0 && nowMs - expectedMs < (long) RHYTHM_LOST_EPOCHS * epochMs;
      epochEndMs = inRhythm ? Math.min(nowMs, expectedMs) : nowMs;
      epoch = ended;
      onBeat = true;
    }
  }

  /** Notes that this epoch ended a while ago, as a hub learns from progress marks. */
  public void follow(long ended) {
    beat(ended);
    onBeat = false;
  }

  public long nowMs() {
    return nowMs;
  }

  /** The last epoch that has ended here. */
  public long epoch() {
    return epoch;
  }

  /** Whether epochs have stopped ending here, so that they say nothing of the time elsewhere. */
  public boolean stalled() {
    return epoch < 0 || nowMs - epochEndMs > 2L * epochMs;
  }

  /** Whether verdicts that the last epoch proves may still be on their way to the log. */
  public boolean hasNewsUnderWay() {
    return epoch >= 0 && nowMs < epochEndMs + patientMs(Leg.RECORD.hundredths);
  }

  /**
   * When news of an epoch must leave on this leg. Until an epoch has ended here, its age is
   * unknown.
   */
  public long deadlineMs(Leg leg, long newsEpoch) {
    if (epoch < 0) {
      return soonMs();
    }
    long epochsAgo = Math.clamp(epoch - newsEpoch, -1000, 1000);
    long endedMs = Math.min(nowMs, epochEndMs - epochsAgo * epochMs);
    return Math.max(soonMs(), endedMs + patientMs(leg.hundredths));
  }

  public long soonMs() {
    return nowMs + LEAST_WAIT_MS;
  }

  /** So many hundredths of an epoch, cut down by the patience setting. */
  public long patientMs(int hundredths) {
    return nowMs < impatientUntilMs ? 0 : (long) epochMs * hundredths * patiencePercent / 10_000;
  }

  /**
   * For some seconds no news waits for company. A monitor that works flat out on a costly rule
   * needs the slack in the promise for the other rules.
   */
  public void losePatience() {
    impatientUntilMs = nowMs + (long) IMPATIENT_EPOCHS * epochMs;
  }

  /**
   * Those who mostly ask send when an even epoch ends, and those who mostly answer when an odd one
   * does. Each then hears from all the others between two of its own packets, and sends half as
   * many.
   */
  public void preferOddEpochs(boolean odd) {
    prefersOdd = odd;
  }

  /**
   * What is due by this time leaves now. When an epoch has just ended, nothing new will come before
   * the next one does, so there is no point in waiting for a deadline before that; and on its own
   * turn a monitor sends every answer that it has.
   */
  public long horizonMs() {
    if (!onBeat) {
      return nowMs;
    }
    return nowMs + (isOwnTurn() ? Math.max(epochMs, patientMs(Leg.ANSWER.hundredths)) : epochMs);
  }

  /** The earliest that its next turn is likely to come. */
  public long nextTurnMs() {
    return epochEndMs + (isOwnTurn() ? 2L : 1L) * epochMs;
  }

  /** Whether its turn should have come by now, and so is likely to come at any moment. */
  public boolean awaitsTurn() {
    return !onBeat && nowMs >= nextTurnMs() && nowMs < nextTurnMs() + epochMs;
  }

  public int epochMs() {
    return epochMs;
  }

  private boolean isOwnTurn() {
    return (epoch % 2 == 1) == prefersOdd;
  }
}

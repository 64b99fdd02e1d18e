package obligo.monitor.time;

/**
 * Shares the five epochs of the promise among the legs of a verdict's journey. Each leg's deadline
 * counts from the <b>origin</b> of the news, the end of the epoch that it is about, and not from
 * when it arrived. So a leg that ran late takes time from the next instead of adding to it.
 * Messages carry the age of their news, so no two clocks are ever compared.
 */
public final class FlushPolicy {
  /** Late news still waits this long, so that a burst of it shares a packet. */
  private static final int NODE_HOLD_MS = 4;

  private static final int HUB_HOLD_MS = 15;
  private static final int DRIFT_PERCENT = 5;
  private static final int RHYTHM_LOST_EPOCHS = 5;

  /** Ages travel in fifths of an epoch, up to an age at which everything is late. */
  private static final int AGE_UNITS_AN_EPOCH = 5;

  public static final int OLDEST_AGE = 20;

  /** A leg, with its deadlines at a node and at a hub, in hundredths of an epoch. */
  public enum Leg {
    ASK(140, 150),
    ANSWER(230, 260),
    RECORD(325, 325);

    private final int atNode;
    private final int atHub;

    Leg(int atNode, int atHub) {
      this.atNode = atNode;
      this.atHub = atHub;
    }
  }

  private final int epochMs;
  private final int patiencePercent;
  private final boolean atHub;
  private long nowMs;
  private long originMs;
  private long epoch = -1;
  private long epochEndMs;
  private boolean epochJustEnded;
  private boolean isBusy;

  public FlushPolicy(int epochMs, int patiencePercent, boolean atHub) {
    this.epochMs = epochMs;
    this.patiencePercent = patiencePercent;
    this.atHub = atHub;
  }

  /** Begins a step. */
  public void tick(long timeMs) {
    nowMs = timeMs;
    originMs = timeMs;
    epochJustEnded = false;
    if (epoch < 0) {
      epochEndMs = timeMs;
    }
  }

  /** While costly rules keep a monitor busy, everything takes it longer, so news waits less. */
  public void setBusy(boolean busy) {
    isBusy = busy;
  }

  public long nowMs() {
    return nowMs;
  }

  public int epochMs() {
    return epochMs;
  }

  /** The origin of the news that is being handled. Whatever it causes inherits that. */
  public long originMs() {
    return originMs;
  }

  public void setOrigin(long timeMs) {
    originMs = timeMs;
  }

  /** Makes whatever is caused from now on leave without waiting for company. */
  public void setUrgent() {
    originMs = originAt(OLDEST_AGE);
  }

  /**
   * Notes that this epoch has just ended here. Epochs are global, so it has ended elsewhere too. If
   * it is a little later than its rhythm says, our ledger or our disk was slow, and that must buy
   * no time.
   */
  public void epochEnded(long ended) {
    if (ended > epoch) {
      long expectedMs =
          epochEndMs + Math.min(ended - epoch, 1000) * epochMs * (100 + DRIFT_PERCENT) / 100;
      boolean inRhythm = epoch >= 0 && nowMs - expectedMs < (long) RHYTHM_LOST_EPOCHS * epochMs;
      epochEndMs = inRhythm ? Math.min(nowMs, expectedMs) : nowMs;
      epoch = ended;
      epochJustEnded = true;
    }
  }

  /** The last epoch that has ended here. */
  public long epoch() {
    return epoch;
  }

  /** When an epoch ended here, as far as its rhythm tells. */
  public long endOf(long some) {
    return epochEndMs - Math.clamp(epoch - some, 0, 1000) * (long) epochMs;
  }

  /** When news with this origin must leave on a leg. */
  public long deadlineMs(Leg leg, long origin) {
    return Math.max(soonMs(), origin + allowanceMs(leg));
  }

  public long allowanceMs(Leg leg) {
    return patientMs(atHub ? leg.atHub : leg.atNode);
  }

  /** So many hundredths of an epoch, cut down by the patience setting. */
  public long patientMs(int hundredths) {
    return (long) epochMs * hundredths * patiencePercent / (isBusy ? 30_000 : 10_000);
  }

  public long soonMs() {
    return nowMs + (atHub ? HUB_HOLD_MS : NODE_HOLD_MS);
  }

  /**
   * What is due by this time leaves now. When an epoch has just ended, nothing new will come from
   * this node before the next one does, so there is no point in waiting for an earlier deadline.
   */
  public long horizonMs() {
    return epochJustEnded ? nowMs + epochMs : nowMs;
  }

  /** The age of news, as a message gives it. */
  public int ageOf(long origin) {
    return origin >= nowMs
        ? 0
        : (int) Math.min(OLDEST_AGE, (nowMs - origin) * AGE_UNITS_AN_EPOCH / epochMs);
  }

  /** The origin of news that has just arrived. One unit more allows for rounding and transit. */
  public long originAt(int age) {
    return nowMs - (age + 1L) * epochMs / AGE_UNITS_AN_EPOCH;
  }
}

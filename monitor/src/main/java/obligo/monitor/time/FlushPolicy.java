package obligo.monitor.time;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Shares the five epochs of the promise among the legs of a verdict's journey. Each leg's deadline
 * counts from the <b>origin</b> of the news, the end of the epoch that it is about, and not from
 * when it arrived. So a leg that ran late takes time from the next instead of adding to it.
 * Messages carry the age of their news, so no two clocks are ever compared.
 */
public final class FlushPolicy {
  /** Late news still waits this long, so that a burst of it shares a packet. */
  private static final int NODE_HOLD_MS = 4;

  private static final int DRIFT_PERCENT = 5;
  private static final int RHYTHM_LOST_EPOCHS = 5;

  /** Ages travel in tenths of an epoch, up to an age at which everything is late. */
  private static final int AGE_UNITS_AN_EPOCH = 10;

  public static final int OLDEST_AGE = 40;

  /** A leg, with its deadlines at a node and at a hub, in hundredths of an epoch. */
  public enum Leg {
    ASK(140, 180),
    ANSWER(235, 270),
    RECORD(310, 310);

    private final int atNode;
    private final int atHub;

    Leg(int atNode, int atHub) {
      this.atNode = atNode;
      this.atHub = atHub;
    }
  }

  private final int epochMs;
  private final int patiencePercent;

  /** Null at a node. */
  private final @Nullable Rounds rounds;

  private long nowMs;
  private long originMs;
  private long epoch = -1;
  private long epochEndMs;
  private long quietForMs;
  private long oldestAnswerMs;
  private boolean isBusy;

  public FlushPolicy(int epochMs, int patiencePercent, boolean atHub) {
    this.epochMs = epochMs;
    this.patiencePercent = patiencePercent;
    rounds = atHub ? new Rounds(epochMs, patiencePercent) : null;
  }

  private FlushPolicy(FlushPolicy main) {
    epochMs = main.epochMs;
    patiencePercent = main.patiencePercent;
    rounds = main.rounds;
    follow(main);
  }

  /**
   * One with the same rounds, for another thread. It must {@link #follow} this one in each step.
   */
  public FlushPolicy fork() {
    return new FlushPolicy(this);
  }

  /** Begins the step that the policy has begun from which this one was forked. */
  public void follow(FlushPolicy main) {
    nowMs = main.nowMs;
    originMs = main.nowMs;
    epoch = main.epoch;
    epochEndMs = main.epochEndMs;
  }

  /** Begins a step. */
  public void tick(long timeMs) {
    nowMs = timeMs;
    originMs = timeMs;
    oldestAnswerMs = timeMs;
    quietForMs = 0;
    if (rounds != null) {
      rounds.tick(timeMs);
    }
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

  /** Notes that answers or watermarks with this origin have come. */
  public void noteAnswers(long origin) {
    oldestAnswerMs = Math.min(oldestAnswerMs, origin);
  }

  /** The earliest origin of the answers that have come in this step, or else the present. */
  public long oldestAnswerMs() {
    return oldestAnswerMs;
  }

  /**
   * Takes the end of an epoch for the origin. If no haste could get its news there in time, that
   * travels like the latest epoch's. Hurrying would only multiply packets while somebody is behind.
   */
  public void setOriginOf(long some) {
    long endMs = endOf(some);
    originMs = ageOf(endMs) < OLDEST_AGE ? endMs : Math.max(epochEndMs, nowMs - epochMs);
  }

  /** At a hub, makes whatever is caused from now on leave in this slot or the next round. */
  public void setDueNextRound() {
    originMs = isSlot() ? originAt(OLDEST_AGE) : dueOriginMs(nowMs) + 1;
  }

  /** Whether a hub may send in this step. */
  public boolean isSlot() {
    return soonMs() == nowMs;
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
      quietForMs = (epoch >= 0 && ended > epoch + 1 ? 2L : 1L) * epochMs;
      epoch = ended;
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
    long latestMs = origin + allowanceMs(leg);
    return Math.max(soonMs(), rounds == null ? latestMs : rounds.atOrBefore(latestMs));
  }

  /**
   * When a node's obligations and feeds must leave for a hub. They can wait for the next epoch's.
   * All nodes send them after even epochs, so that the hub has something to pass on in only every
   * other round.
   */
  public long askOfHubDeadlineMs(long origin) {
    boolean isOwnEven = rounds == null && epoch % 2 == 0 && origin == epochEndMs;
    return isOwnEven ? soonMs() : deadlineMs(Leg.ASK, origin);
  }

  /** At a hub at this time, answers with an origin up to the result cannot wait for a round. */
  public long dueOriginMs(long timeMs) {
    return nextRoundMs(timeMs) - allowanceMs(Leg.ANSWER) - 1;
  }

  /** When a hub's message must leave that has no reason to wait beyond the coming round. */
  public long comingRoundMs() {
    return Math.max(soonMs(), isSlot() && isInRound() ? nowMs : nextRoundMs(nowMs));
  }

  private boolean isInRound() {
    return requireNonNull(rounds).isInRound(nowMs);
  }

  private long nextRoundMs(long timeMs) {
    return requireNonNull(rounds).atOrBefore(timeMs) + epochMs;
  }

  /** Notes that a message has come from a node. A hub times its rounds by these. */
  public void heardFromNode() {
    if (rounds != null) {
      rounds.arrived(nowMs);
    }
  }

  public long allowanceMs(Leg leg) {
    return patientMs(rounds != null ? leg.atHub : leg.atNode);
  }

  /** So many hundredths of an epoch, cut down by the patience setting. */
  public long patientMs(int hundredths) {
    return (long) epochMs * hundredths * patiencePercent / (isBusy ? 30_000 : 10_000);
  }

  public long soonMs() {
    return rounds == null ? nowMs + NODE_HOLD_MS : rounds.soonestMs();
  }

  /**
   * What is due by this time leaves now. When an epoch has just ended, nothing new will come from
   * this node before the next one does, so there is no point in waiting for an earlier deadline. If
   * several have ended at once, the ledger may have sealed ahead, and then the next comes later.
   */
  public long horizonMs() {
    return nowMs + quietForMs;
  }

  /** The age of news, as a message gives it. */
  public int ageOf(long origin) {
    return origin >= nowMs
        ? 0
        : (int)
            Math.min(OLDEST_AGE, ((nowMs - origin) * AGE_UNITS_AN_EPOCH + epochMs / 2) / epochMs);
  }

  /** The origin of news that has just arrived. One unit more allows for transit. */
  public long originAt(int age) {
    return nowMs - (age + 1L) * epochMs / AGE_UNITS_AN_EPOCH;
  }
}

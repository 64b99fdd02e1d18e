package obligo.monitor.obligation;

import obligo.engine.Tuning;

/**
 * How many epochs a settler or a router keeps in memory, beyond what the rules look back. It keeps
 * more while some owner is known to be behind. Otherwise that owner's obligations would cost more
 * than usual, and make it and everybody else later still.
 */
public final class Retention {
  /** Obligations arrive up to so many epochs after their own even when nothing is wrong. */
  public static final long USUAL_LAG_EPOCHS = 16;

  private final long usualEpochs;
  private final long windowEpochs;
  private final long mostLag;
  private long now;
  private long windowEnd;

  // The greatest lag that was seen in this window, and in the one before.
  private long lag;
  private long lagBefore;

  public Retention(Tuning tuning) {
    usualEpochs = tuning.historyEpochs();
    windowEpochs = tuning.lagEpochs();
    mostLag = tuning.longestServedLag();
  }

  /** Notes the latest epoch. */
  public void advanceTo(long epoch) {
    now = Math.max(now, epoch);
    if (now >= windowEnd) {
      windowEnd = now + windowEpochs;
      lagBefore = lag;
      lag = 0;
    }
  }

  /** Notes that some owner is so many epochs behind. If that is too far, it is not waited for. */
  public void noteLag(long epochs) {
    if (epochs > lag && epochs <= mostLag) {
      lag = epochs;
    }
  }

  public void ownerIsAt(long epoch) {
    noteLag(now - epoch);
  }

  /** Notes how far its owner has come, by the last instances that an obligation serves. */
  public void asked(Obligation obligation) {
    ownerIsAt(Math.max(obligation.anchor() + obligation.span(), obligation.from()));
  }

  /** How far behind the slowest owner has lately been. */
  public long lag() {
    return Math.max(lag, lagBefore);
  }

  /** The epochs that are worth keeping. */
  public long epochs() {
    return Math.max(usualEpochs, lag() + windowEpochs);
  }

  /** The same when no owner is behind. */
  public long usualEpochs() {
    return usualEpochs;
  }
}

package obligo.verdicts;

import java.util.List;
import obligo.verdicts.pending.PendingInstances;

/**
 * Saves a gap in the verdict log, for an owner that has no journal to save it in. Only then may
 * anybody be told of the gap, since the owner's successor opens all later epochs to its ledger.
 */
public final class LoggedGap {
  private final VerdictProducer producer;
  private long logged;
  private long declared;
  private long stamp;

  public LoggedGap(VerdictProducer producer) {
    this.producer = producer;
  }

  /**
   * Declares that the epochs before this one have no more instances, if it may do so now. Returns
   * the first epoch of which that is not yet committed.
   */
  public long extendTo(long end, long nowMs) {
    if (!producer.leased() || !producer.logged(stamp)) {
      return logged;
    }
    logged = declared;
    PendingInstances pending = producer.pending();
    while (pending.firstIncomplete() < end && !producer.awaitsAVersion(nowMs)) {
      producer.writeNews(nowMs);
      long last = (pending.restFrom() > 0 ? pending.next() : end) - 1;
      pending.declare(last, List.of(), /* mostInstances= */ 1, pending.selectionFor(false));
      producer.writeNews(nowMs);
      producer.requestPromptAck();
    }
    declared = pending.firstIncomplete();
    stamp = producer.newsStamp();
    return logged;
  }
}

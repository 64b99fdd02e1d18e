package obligo.node.host;

import java.time.Duration;
import obligo.model.Schema;

/**
 * The right to save events by declarations that were added after the cluster's start. A restore of
 * the log can undo those, and a process that is cut off does not hear of it.
 *
 * <p>A lease runs for a {@link #TERM} from when the leader of partition 0 was asked for the
 * declarations that it then gave. That leader waits a term before it declares an event, and after
 * its process has started. So by the time that a name means something else, no process goes by what
 * it meant before.
 *
 * @param askedAt is taken before the question, since the answer may have been slow
 */
public record SchemaLease(Schema schema, Moment askedAt) {
  /** Longer than a usual failover of the log, even if that begins when a renewal is due. */
  static final Duration TERM = Duration.ofSeconds(5);

  /** A tenth longer, since a holder's clock may be slow. */
  public static final Duration THE_LOG_WAITS = TERM.plus(TERM.dividedBy(10));

  static final Duration RENEW_AFTER = Duration.ofSeconds(2);

  /** A time by two clocks, since the monotonic one stands still while its machine is suspended. */
  public record Moment(long monotonicMs, long timeOfDayMs) {
    public static Moment now() {
      return new Moment(System.nanoTime() / 1_000_000, System.currentTimeMillis());
    }
  }

  public boolean isHeld(Moment now) {
    return ageMs(now) < TERM.toMillis();
  }

  public boolean isDue(Moment now) {
    return ageMs(now) >= RENEW_AFTER.toMillis();
  }

  private long ageMs(Moment now) {
    return Math.max(
        now.monotonicMs - askedAt.monotonicMs, Math.abs(now.timeOfDayMs - askedAt.timeOfDayMs));
  }
}

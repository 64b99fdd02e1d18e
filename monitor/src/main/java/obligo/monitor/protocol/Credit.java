package obligo.monitor.protocol;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How many obligations an asker may have that its peer has not acknowledged. The peer grants that
 * from the room that it has left, so it cannot be overfilled before it has had time to say stop.
 * What is asked beyond it is {@link Withheld}.
 */
final class Credit {
  /** A peer that is only full still grants this, so that small flows go on. */
  static final int LEAST = 64;

  /** What a peer that is overfull says, to grant nothing at all. */
  static final int STOP = 1;

  /** What a hub says in place of {@link #LEAST} if it is full itself, and not just for a node. */
  static final int HUB_IS_FULL = 2;

  /** A peer that acknowledges nothing for so long is not reading, and is waited for no longer. */
  private static final int PATIENCE_MS = 3_000;

  /** Decides what the askers of one monitor are granted. Shards call it from their threads. */
  interface Grants {
    Grants UNLIMITED = _ -> Integer.MAX_VALUE;

    /** What there is room for, or 0 if this asker should wait. */
    long roomFor(Session session);

    /** Whether there is room for none at all. */
    default boolean isFull() {
      return false;
    }

    /** Whether an asker that should wait must send nothing at all. */
    default boolean isOverfull() {
      return false;
    }
  }

  private record Sent(long message, int obligations) {}

  private final Queue<Sent> sent = new ArrayDeque<>();
  private long granted;
  private long inFlight;
  private long waitingSinceMs = Long.MAX_VALUE;

  /** Until its peer has granted any, it has this much. */
  Credit(long assumed) {
    granted = assumed;
  }

  /** Takes what the peer has said. */
  void grant(long told) {
    granted = told == STOP ? 0 : Math.max(LEAST, told);
  }

  void sent(long message, int obligations) {
    if (obligations > 0) {
      sent.add(new Sent(message, obligations));
      inFlight += obligations;
    }
  }

  /** The peer has read so many messages. */
  void consumed(long messages) {
    while (!sent.isEmpty() && sent.element().message <= messages) {
      inFlight -= sent.remove().obligations;
      waitingSinceMs = Long.MAX_VALUE;
    }
  }

  boolean isUsedUpWith(int unsent) {
    return inFlight + unsent >= granted;
  }

  /** Whether an acknowledgement is still worth waiting for. The first call begins the wait. */
  boolean isWorthAwaiting(long nowMs) {
    waitingSinceMs = Math.min(waitingSinceMs, nowMs);
    return nowMs - waitingSinceMs < PATIENCE_MS;
  }

  /** The peer has forgotten what was sent. Its last grant is the best guess at its next. */
  void restart() {
    consumed(Long.MAX_VALUE);
    granted = Math.max(LEAST, granted); // It says nothing until it has been asked something.
    waitingSinceMs = Long.MAX_VALUE;
  }
}

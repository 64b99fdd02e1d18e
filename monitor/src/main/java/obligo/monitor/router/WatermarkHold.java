package obligo.monitor.router;

import static obligo.model.Epochs.FOREVER;

/** Limits what a router claims of a node until that has answered for one message. */
final class WatermarkHold {
  /** In place of a tick, for a hold that lets any be covered. */
  static final long NO_TICK = Long.MAX_VALUE;

  long message;

  /** It also waits for the obligations that were withheld: see {@code Asker.ticket}. */
  long ticket;

  /** A watermark of {@link #due} or later must not cover this tick or a later one. */
  long tick;

  long due = FOREVER;

  /** No watermark may go beyond this epoch. */
  long cap = FOREVER;

  /** That of the oldest news that it was made for. The node answers in time for that alone. */
  long originMs = Long.MAX_VALUE;

  WatermarkHold(long message, long tick) {
    this.message = message;
    this.tick = tick;
  }

  /** Makes it at least as strict as these limits. */
  void add(long otherTick, long otherDue, long otherCap) {
    tick = Math.min(tick, otherTick);
    due = Math.min(due, otherDue);
    cap = Math.min(cap, otherCap);
  }
}

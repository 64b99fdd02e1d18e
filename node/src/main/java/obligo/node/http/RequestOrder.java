package obligo.node.http;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import obligo.model.Position;

/**
 * Puts the requests that one ledger has in flight together back in order, once they are parsed. It
 * only makes them wait: the journal still refuses any that comes out of turn.
 */
final class RequestOrder {
  private Position reached = Position.START;

  /** A request that ends there has been given to the journal. */
  synchronized void pass(Position next) {
    reached = next;
    notifyAll();
  }

  synchronized void awaitTurnOf(Position start, Duration patience) {
    long untilNanos = System.nanoTime() + patience.toNanos();
    try {
      while (start.isAfter(reached) && untilNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, untilNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

package obligo.client;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Elapsed time, which does not move when somebody sets the clock. */
interface Ticker {
  Ticker SYSTEM =
      new Ticker() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public void sleep(Duration time) {
          boolean interrupted = false;
          for (long end = nanos() + time.toNanos(); end - nanos() > 0; ) {
            interrupted |= Thread.interrupted();
            LockSupport.parkNanos(end - nanos());
          }
          if (interrupted) {
            Thread.currentThread().interrupt();
          }
        }
      };

  long nanos();

  /** An interrupt is left for the caller, since to wake early would move events. */
  void sleep(Duration time);
}

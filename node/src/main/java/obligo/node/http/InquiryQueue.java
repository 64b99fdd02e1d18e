package obligo.node.http;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** However many inquiries come, they get one thread, which exists only while there are any. */
final class InquiryQueue {
  private static final Duration TIME_FOR_AN_INQUIRY = Duration.ofSeconds(2);
  private static final int MOST_WAITING = 256;

  private final LongSupplier nanoClock;
  private final ThreadPoolExecutor reader =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().name("inquiries").daemon().factory());

  InquiryQueue(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Runs a task that asks, as it goes, whether its time is up. Waiting counts towards that. */
  <T> T read(Function<BooleanSupplier, T> task) {
    long deadline = nanoClock.getAsLong() + TIME_FOR_AN_INQUIRY.toNanos();
    try {
      return reader.submit(() -> task.apply(() -> nanoClock.getAsLong() - deadline < 0)).get();
    } catch (RejectedExecutionException full) {
      throw tooMany();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Problem.unavailable("this process is stopping");
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case UncheckedIOException gone -> Problem.unavailable(String.valueOf(gone.getMessage()));
        case RuntimeException failure -> failure;
        case null, default -> new IllegalStateException(e);
      };
    }
  }

  /**
   * For a task whose first step is costly. A queue of those that nobody waits for any more would
   * hold up all other inquiries.
   */
  static void refuseIfLate(BooleanSupplier mayGoOn) {
    if (!mayGoOn.getAsBoolean()) {
      throw tooMany();
    }
  }

  private static Problem tooMany() {
    return Problem.busy("too many inquiries are waiting");
  }
}

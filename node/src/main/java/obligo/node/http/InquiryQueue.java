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
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * However many inquiries come, they get one thread, which exists only while there are any. While
 * the process is short of processor time, a long inquiry leaves most of that thread's core to the
 * monitors, and so gets less far in its time.
 */
final class InquiryQueue {
  private static final Duration TIME_FOR_AN_INQUIRY = Duration.ofSeconds(2);
  private static final int MOST_WAITING = 256;

  /** An inquiry that needs less never rests. */
  private static final Duration WORK_BEFORE_A_REST = Duration.ofMillis(50);

  private static final Duration REST = Duration.ofMillis(200);

  private final LongSupplier nanoClock;
  private final BooleanSupplier hasCoresToSpare;
  private final LongConsumer restNanos;
  private final ThreadPoolExecutor reader =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().name("inquiries").daemon().factory());

  InquiryQueue(LongSupplier nanoClock, BooleanSupplier hasCoresToSpare, LongConsumer restNanos) {
    this.hasCoresToSpare = hasCoresToSpare;
    this.restNanos = restNanos;
    this.nanoClock = nanoClock;
  }

  /** Runs a task that asks, as it goes, whether its time is up. Waiting counts towards that. */
  <T> T read(Function<BooleanSupplier, T> task) {
    long deadline = nanoClock.getAsLong() + TIME_FOR_AN_INQUIRY.toNanos();
    try {
      return reader.submit(() -> task.apply(new Pace(deadline)::mayGoOn)).get();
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

  /** Of one inquiry, from its first question on. */
  private final class Pace {
    private final long deadline;
    private boolean hasBegun;
    private long workingSince;

    Pace(long deadline) {
      this.deadline = deadline;
    }

    boolean mayGoOn() {
      long now = nanoClock.getAsLong();
      if (!hasBegun || hasCoresToSpare.getAsBoolean()) {
        hasBegun = true;
        workingSince = now;
      } else if (now - workingSince >= WORK_BEFORE_A_REST.toNanos()) {
        restNanos.accept(Math.clamp(deadline - now, 0, REST.toNanos()));
        workingSince = nanoClock.getAsLong();
      }
      return now - deadline < 0;
    }
  }

  private static Problem tooMany() {
    return Problem.busy("too many inquiries are waiting");
  }
}

package obligo.testbed.simulator;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.testbed.oracle.CrossedCase;

/** Runs many seeds, on all cores, and keeps the score. */
public final class Campaign {
  /** Real time. A run takes seconds at most, so one that takes this long is looping. */
  private static final long LONGEST_RUN_S = 300;

  /** A seed that broke something, with its gravest violation first. */
  public record Failure(long seed, Mode mode, List<Violation> violations) {
    @Override
    public String toString() {
      return "seed %d broke %s%n  (%d in all) ./obligo simulate --seed %d --mode %s%s"
          .formatted(
              seed,
              violations.getFirst(),
              violations.size(),
              seed,
              mode.name().toLowerCase(Locale.ROOT),
              mode.hasRandomRules() ? " --shrink" : "");
    }
  }

  private final Mode mode;
  private final PairsReached pairs = new PairsReached();
  private final Consumer<Failure> onFailure;
  private final Map<Invariant, Integer> failures = new EnumMap<>(Invariant.class);
  private long runs;
  private long faults;
  private long changes;
  private long verdicts;
  private long forgottenEpochs;
  private long slowestSeed;
  private long slowestNanos;

  /** The default mode is {@link Mode#CROSSED}. Failures are told one at a time. */
  public Campaign(Optional<Mode> mode, Consumer<Failure> onFailure) {
    this.mode = mode.orElse(Mode.CROSSED);
    this.onFailure = onFailure;
  }

  public void run(long firstSeed, int seeds) {
    LongStream.range(firstSeed, firstSeed + seeds).parallel().forEach(this::run);
  }

  private void run(long seed) {
    long startNanos = System.nanoTime();
    Run.Result result = watch(seed);
    score(seed, result);
    if (mode == Mode.CROSSED) {
      Crossing.of(seed).focus().ifPresent(focus -> notePairs(focus, result));
    }
    time(seed, System.nanoTime() - startNanos);
  }

  /** A seed that is far slower than the rest has found a rule that the monitor handles badly. */
  private synchronized void time(long seed, long nanos) {
    if (nanos > slowestNanos) {
      slowestNanos = nanos;
      slowestSeed = seed;
    }
  }

  /** Virtual time cannot end a loop inside a monitor, so the run gets a thread that can be left. */
  private Run.Result watch(long seed) {
    var task = new FutureTask<>(() -> Simulation.run(seed, mode));
    Thread thread = Thread.ofPlatform().daemon().start(task);
    try {
      return task.get(LONGEST_RUN_S, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      Violation endless = Run.failure("the run does not end", thread.getStackTrace());
      return new Run.Result(List.of(endless), 0, 0, 0, 0);
    } catch (ExecutionException e) {
      throw new IllegalStateException("seed " + seed + ": " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  private synchronized void score(long seed, Run.Result result) {
    runs++;
    faults += result.faults();
    changes += result.changes();
    verdicts += result.verdicts();
    forgottenEpochs += result.forgottenEpochs();
    if (!result.violations().isEmpty()) {
      failures.merge(result.violations().getFirst().invariant(), 1, Integer::sum);
      onFailure.accept(new Failure(seed, mode, result.violations()));
    }
  }

  private synchronized void notePairs(CrossedCase.Focus focus, Run.Result result) {
    pairs.add(focus, result.paths());
  }

  public synchronized int failedRuns() {
    return failures.values().stream().mapToInt(Integer::intValue).sum();
  }

  public synchronized long verdicts() {
    return verdicts;
  }

  public synchronized String summary() {
    String ofPairs = mode == Mode.CROSSED && runs > 1 ? pairs.summary() + "\n" : "";
    return ofPairs
        + "%d runs, %d faults, %d changes of rules, %d verdicts audited, %d epochs forgotten by journals; seed %d took longest, %d s; %s"
            .formatted(
                runs,
                faults,
                changes,
                verdicts,
                forgottenEpochs,
                slowestSeed,
                TimeUnit.NANOSECONDS.toSeconds(slowestNanos),
                failures.isEmpty() ? "every invariant held" : failedRuns() + " FAILED " + failures);
  }
}

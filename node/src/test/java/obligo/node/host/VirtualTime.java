package obligo.node.host;

import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/** The clock and the dice of one simulation. Its times are milliseconds since the run began. */
final class VirtualTime {
  /** When each run begins, in Unix time. */
  static final long START_MS = Instant.parse("2030-01-31T12:00:00Z").toEpochMilli();

  private record Task(long atMs, long number, Runnable action) {}

  private final RandomGenerator random;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::number));
  private final StringBuilder story = new StringBuilder();
  private long nowMs;
  private long scheduled;

  VirtualTime(RandomGenerator random) {
    this.random = random;
  }

  long nowMs() {
    return nowMs;
  }

  void after(long delayMs, Runnable action) {
    tasks.add(new Task(nowMs + delayMs, scheduled++, action));
  }

  void every(long periodMs, Runnable action) {
    after(
        periodMs,
        () -> {
          action.run();
          every(periodMs, action);
        });
  }

  void runFor(long ms) {
    long endMs = nowMs + ms;
    while (!tasks.isEmpty() && tasks.peek().atMs <= endMs) {
      Task next = tasks.remove();
      nowMs = next.atMs;
      next.action.run();
    }
    nowMs = endMs;
  }

  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }

  @SafeVarargs
  final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Adds a line to what a failure prints. */
  void tell(String what) {
    story.append("\n  %6d ms: %s".formatted(nowMs, what));
  }

  String story() {
    return story.toString();
  }
}

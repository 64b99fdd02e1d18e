package obligo.sources;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * The writers that a source of {@code "any"} has heard lately. One that has posted steadily and
 * falls silent is more likely cut off than idle. So it is waited for as a named one is, until it
 * has been silent for the greatest lateness. After a loss, such as a restore, the writers may not
 * know where the source is, so their silence counts only from the first post of any.
 */
final class SteadyWriters {
  private static final long LONGEST_PAUSE_MS = 2000;
  private static final long STEADY_AFTER_MS = 5000;
  private static final int MOST_WRITERS = 1000;

  /**
   * Posts with no long pause between them, which have brought their writer to {@code reachedMs}.
   */
  private record Run(long firstMs, long lastMs, long reachedMs) {
    boolean isSteady() {
      return lastMs - firstMs >= STEADY_AFTER_MS;
    }
  }

  private final long patienceMs;
  private final Map<String, Run> runs = new TreeMap<>();
  private OptionalLong firstPostMs = OptionalLong.empty();

  SteadyWriters(Source.Timing timing) {
    patienceMs = timing.maxLatenessMs();
  }

  /** A post that was held up on its way has reached less than its arrival. */
  void posted(String writer, long arrivedMs, long postReachedMs) {
    firstPostMs = OptionalLong.of(firstPostMs.orElse(arrivedMs));
    Run run = runs.get(writer);
    long reachedMs = Math.max(postReachedMs, run == null ? 0 : run.reachedMs);
    if (run != null && arrivedMs - run.lastMs <= LONGEST_PAUSE_MS) {
      runs.put(writer, new Run(run.firstMs, Math.max(run.lastMs, arrivedMs), reachedMs));
    } else if (run != null && run.isSteady()) {
      // A fresh post shows that it was idle, and only its next one makes it steady again.
      long steadyForMs = reachedMs < arrivedMs ? STEADY_AFTER_MS : STEADY_AFTER_MS - 1;
      runs.put(writer, new Run(arrivedMs - steadyForMs, arrivedMs, reachedMs));
    } else if (run != null || runs.size() < MOST_WRITERS) {
      runs.put(writer, new Run(arrivedMs, arrivedMs, reachedMs));
    }
  }

  /** Gives up those that have been silent for too long. */
  void advanceTo(long nowMs, long lostUntilMs) {
    runs.values().removeIf(run -> isOver(run, nowMs, lostUntilMs));
  }

  private boolean isOver(Run run, long nowMs, long lostUntilMs) {
    if (!run.isSteady()) {
      return nowMs - run.lastMs > LONGEST_PAUSE_MS;
    }
    long silentSinceMs =
        run.lastMs < lostUntilMs ? Math.max(run.lastMs, firstPostMs.orElse(nowMs)) : run.lastMs;
    return nowMs - silentSinceMs > patienceMs;
  }

  /** Whether it will give nobody up until somebody posts. */
  boolean awaitsAPost(long lostUntilMs) {
    return firstPostMs.isEmpty()
        && runs.values().stream().anyMatch(run -> run.isSteady() && run.lastMs < lostUntilMs);
  }

  void giveUpAll() {
    runs.clear();
  }

  long reachedByAll(long clockMs) {
    return runs.values().stream()
        .filter(Run::isSteady)
        .mapToLong(run -> Math.max(run.reachedMs, run.lastMs - patienceMs))
        .reduce(clockMs, Math::min);
  }

  List<String> silent(long nowMs) {
    return runs.entrySet().stream()
        .filter(it -> it.getValue().isSteady() && nowMs - it.getValue().lastMs > LONGEST_PAUSE_MS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A successor takes a writer's last post to have come at the time that it reached. */
  void write(ByteWriter out) {
    out.writeVarint(runs.size());
    runs.forEach(
        (writer, run) -> {
          out.writeText(writer);
          out.writeVarint(run.firstMs - (run.lastMs - run.reachedMs));
          out.writeVarint(run.reachedMs);
        });
  }

  void read(ByteReader in) {
    runs.clear();
    for (int count = in.readCount(); count > 0; count--) {
      String writer = in.readText();
      long firstMs = in.readVarint();
      long lastMs = in.readVarint();
      runs.put(writer, new Run(firstMs, lastMs, lastMs));
    }
  }
}

package obligo.sources.writers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.settings.Source;

/**
 * The writers that a source of {@code "any"} knows. One that has posted steadily and falls silent
 * may be cut off, so it is waited for as a named one is. After a silence of the greatest lateness
 * it is <b>lost</b>: time goes on that far behind, and ends as gaps until the writer is back or is
 * given up. After a loss of data, such as a restore, the writers may not know where the source is,
 * so their silence counts only from the first post of any.
 *
 * <p>A seal has them all. A source may seal nothing for long, so each entry has what has changed.
 *
 * <pre>
 * change = 1 writer first last | 2 writer     the second is no longer known
 * </pre>
 */
public final class SteadyWriters {
  public static final long LONGEST_PAUSE_MS = 2000;
  private static final long STEADY_AFTER_MS = 5000;

  /**
   * What a post after a longer pause adds to a run, and a newcomer's at least. So six posts make
   * any writer steady.
   */
  private static final long CREDIT_OF_A_POST_MS = 1000;

  private static final int MOST_WRITERS = 1000;
  private static final int MOVED = 1;
  private static final int FORGOTTEN = 2;

  /**
   * Marks a steady writer that is to be forgotten when it would be lost, unless it posts first. A
   * newcomer that has had to repeat a post is waited for likewise, with the number of further posts
   * that it needs added.
   */
  private static final long GIVEN_UP = 0;

  private static final long MOST_POSTS_OWED = STEADY_AFTER_MS / CREDIT_OF_A_POST_MS;

  /**
   * A writer's posts, which have brought it to {@code reachedMs}.
   *
   * @param firstMs when they began, had their long pauses been short. Or {@link #GIVEN_UP}
   */
  private record Run(long firstMs, long lastMs, long reachedMs) {
    boolean isSteady() {
      return lastMs - firstMs >= STEADY_AFTER_MS;
    }

    boolean isGivenUp() {
      return firstMs <= GIVEN_UP + MOST_POSTS_OWED;
    }

    Run awaited() {
      long owed = (STEADY_AFTER_MS - 1 - (lastMs - firstMs)) / CREDIT_OF_A_POST_MS;
      return isSteady() ? this : new Run(GIVEN_UP + owed, lastMs, reachedMs);
    }

    /** A successor takes a writer's last post to have come at the time that it reached. */
    void write(ByteWriter out) {
      out.writeVarint(isGivenUp() ? firstMs : firstMs - (lastMs - reachedMs));
      out.writeVarint(reachedMs);
    }

    static Run read(ByteReader in) {
      long firstMs = in.readVarint();
      long lastMs = in.readVarint();
      return new Run(firstMs, lastMs, lastMs);
    }
  }

  private final long patienceMs;
  private final Map<String, Run> runs = new TreeMap<>();
  private final Set<String> changed = new TreeSet<>();

  /** The number of the last position that an earlier leader saved with a change of each. */
  private final Map<String, Long> lastChanges = new HashMap<>();

  private OptionalLong firstPostMs = OptionalLong.empty();

  public SteadyWriters(Source.Timing timing) {
    patienceMs = Math.max(LONGEST_PAUSE_MS, timing.maxLatenessMs());
  }

  /** A post that was held up on its way has reached less than its arrival. */
  void posted(String writer, long arrivedMs, long postReachedMs, boolean isRepeat) {
    firstPostMs = OptionalLong.of(firstPostMs.orElse(arrivedMs));
    changed.add(writer);
    Run run = runs.get(writer);
    long reachedMs = Math.max(postReachedMs, run == null ? 0 : run.reachedMs);
    if (run != null && run.isGivenUp()) {
      long pauseMs = arrivedMs - run.lastMs;
      int credit = pauseMs > CREDIT_OF_A_POST_MS && pauseMs <= LONGEST_PAUSE_MS ? 2 : 1;
      long left = run.firstMs - credit;
      long firstMs = left < GIVEN_UP || isRepeat ? arrivedMs - STEADY_AFTER_MS : left;
      runs.put(writer, new Run(firstMs, arrivedMs, reachedMs));
    } else if (run != null && arrivedMs - run.lastMs <= LONGEST_PAUSE_MS) {
      long lastMs = Math.max(run.lastMs, arrivedMs);
      long shortfallMs =
          run.isSteady() ? 0 : Math.max(0, CREDIT_OF_A_POST_MS - (lastMs - run.lastMs));
      runs.put(writer, new Run(run.firstMs - shortfallMs, lastMs, reachedMs));
    } else if (run != null && (run.isSteady() || arrivedMs - run.lastMs <= patienceMs)) {
      long lengthMs = run.lastMs - run.firstMs + CREDIT_OF_A_POST_MS;
      runs.put(writer, new Run(arrivedMs - lengthMs, arrivedMs, reachedMs));
    } else if (run != null || runs.size() < MOST_WRITERS) {
      runs.put(writer, new Run(arrivedMs, arrivedMs, reachedMs));
    }
    if (isRepeat) {
      // Others of its posts may wait behind this one.
      runs.computeIfPresent(writer, (_, it) -> it.awaited());
    }
  }

  /** The writer has said that it will post no more, or is taken to. */
  void left(String writer) {
    runs.remove(writer);
    changed.add(writer);
  }

  /** Forgets those that fell silent before they were steady, or were given up. */
  void advanceTo(long nowMs) {
    runs.values()
        .removeIf(run -> (!run.isSteady() || run.isGivenUp()) && nowMs - run.lastMs > patienceMs);
  }

  boolean isAnyLost(long nowMs, long lostUntilMs) {
    return steadyRuns().anyMatch(run -> isLost(run, nowMs, lostUntilMs));
  }

  private boolean isLost(Run run, long nowMs, long lostUntilMs) {
    return silenceMs(run, nowMs, lostUntilMs) > patienceMs;
  }

  private long silenceMs(Run run, long nowMs, long lostUntilMs) {
    long silentSinceMs =
        run.lastMs < lostUntilMs ? Math.max(run.lastMs, firstPostMs.orElse(nowMs)) : run.lastMs;
    return nowMs - silentSinceMs;
  }

  /** Gives each steady writer that has been silent for longer than that, and how far it came. */
  Map<String, Long> silentFor(long ms, long nowMs, long lostUntilMs) {
    Map<String, Long> silent = new TreeMap<>();
    runs.forEach(
        (writer, run) -> {
          if (run.isSteady() && !run.isGivenUp() && silenceMs(run, nowMs, lostUntilMs) > ms) {
            silent.put(writer, run.reachedMs);
          }
        });
    return silent;
  }

  /** Whether it will give nobody up until somebody posts. */
  boolean awaitsAPost(long lostUntilMs) {
    return firstPostMs.isEmpty() && steadyRuns().anyMatch(run -> run.lastMs < lostUntilMs);
  }

  /**
   * All until now ends as a gap, and the silent are given up. One that is not lost yet may only be
   * between two posts, so it gets the rest of its time.
   *
   * @param lagMs how far the times that were given so far are behind {@code nowMs} and later ones
   */
  void skipTo(long nowMs, long lagMs) {
    changed.addAll(runs.keySet());
    List<String> silent = silent(nowMs - lagMs);
    runs.replaceAll(
        (writer, run) ->
            silent.contains(writer)
                ? new Run(GIVEN_UP, run.lastMs + lagMs, nowMs)
                : new Run(nowMs - (run.lastMs - run.firstMs), nowMs, nowMs));
    advanceTo(nowMs);
  }

  public void giveUpAll() {
    runs.clear();
  }

  /** One for each steady writer. A lost one's time goes on, but is not complete. */
  Stream<Watermark> watermarks(long clockMs, long lostUntilMs, long latenessMs) {
    return steadyRuns()
        .map(
            run ->
                new Watermark(
                    (isLost(run, clockMs, lostUntilMs) ? clockMs - patienceMs : run.reachedMs)
                        - latenessMs,
                    run.reachedMs - latenessMs));
  }

  /** Gives each steady writer, with the time that it has reached. */
  void forEach(ObjLongConsumer<String> action) {
    runs.forEach(
        (writer, run) -> {
          if (run.isSteady()) {
            action.accept(writer, run.reachedMs);
          }
        });
  }

  private Stream<Run> steadyRuns() {
    return runs.values().stream().filter(Run::isSteady);
  }

  List<String> silent(long nowMs) {
    return runs.entrySet().stream()
        .filter(it -> it.getValue().isSteady() && nowMs - it.getValue().lastMs > LONGEST_PAUSE_MS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The steady ones that have come clearly less far than this. */
  List<String> behind(long timeMs) {
    return runs.entrySet().stream()
        .filter(
            it -> it.getValue().isSteady() && timeMs - it.getValue().reachedMs > LONGEST_PAUSE_MS)
        .map(Map.Entry::getKey)
        .toList();
  }

  public void write(ByteWriter out) {
    out.writeVarint(runs.size());
    runs.forEach(
        (writer, run) -> {
          out.writeText(writer);
          run.write(out);
        });
  }

  /** Reads a seal's, after all entries. Changes that came after the seal are kept. */
  public void read(ByteReader in, long position) {
    lastChanges.values().removeIf(number -> number < position);
    runs.keySet().retainAll(lastChanges.keySet());
    for (int count = in.readCount(); count > 0; count--) {
      String writer = in.readText();
      Run run = Run.read(in);
      if (!lastChanges.containsKey(writer)) {
        runs.put(writer, run);
      }
    }
    lastChanges.clear();
  }

  public void writeChanges(ByteWriter out) {
    for (String writer : changed) {
      Run run = runs.get(writer);
      out.writeVarint(run == null ? FORGOTTEN : MOVED);
      out.writeText(writer);
      if (run != null) {
        run.write(out);
      }
    }
    changed.clear();
  }

  public void readChange(long tag, ByteReader in, long position) {
    String writer = in.readText();
    lastChanges.put(writer, position);
    if (tag == MOVED) {
      runs.put(writer, Run.read(in));
    } else {
      runs.remove(writer);
    }
  }
}

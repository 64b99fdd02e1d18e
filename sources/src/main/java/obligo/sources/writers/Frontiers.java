package obligo.sources.writers;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.settings.Source;

/**
 * How far a source's writers have come. A named writer has come to its greatest time so far, or to
 * when it last said that it was alive. Writers without names are taken to keep up with the node's
 * clock, unless a recent post shows that one is working through a backlog.
 */
public final class Frontiers {
  static final long SILENT_AFTER_MS = 10_000;

  private record Progress(long greatestMs, long aliveMs) {
    static final Progress NONE = new Progress(0, 0);

    Progress max(Progress other) {
      return new Progress(Math.max(greatestMs, other.greatestMs), Math.max(aliveMs, other.aliveMs));
    }
  }

  /** These hold back the clock, and what writers have said with {@code until}. */
  public final Backlogs backlogs;

  private final boolean isOfATopic;
  private final Map<String, Progress> writers = new LinkedHashMap<>();

  public Frontiers(Source source) {
    backlogs = new Backlogs(source.timing());
    isOfATopic = source.isOfATopic();
    keepOnly(source.timing().writers());
  }

  /** These are the writers from now on. */
  public void keepOnly(List<String> names) {
    writers.keySet().retainAll(new HashSet<>(names));
    names.forEach(name -> writers.putIfAbsent(name, Progress.NONE));
  }

  public List<String> names() {
    return List.copyOf(writers.keySet());
  }

  public void wrote(String writer, long timeMs) {
    writers.computeIfPresent(writer, (_, before) -> before.max(new Progress(timeMs, 0)));
  }

  public void isAlive(String writer, long timeMs) {
    writers.computeIfPresent(writer, (_, before) -> before.max(new Progress(0, timeMs)));
  }

  /** A post's newest event is older than the clock would let it be. More may follow it. */
  void hasBacklog(long reachedMs, long nowMs) {
    backlogs.add(reachedMs, nowMs);
  }

  /** The time that every writer has reached. No writer's fast clock takes it beyond the node's. */
  public long reachedByAll(long clockMs) {
    if (isOfATopic && writers.isEmpty()) {
      return 0;
    }
    long reached = writers.isEmpty() ? withoutBacklog(clockMs) : clockMs;
    for (String writer : writers.keySet()) {
      reached = reachedBy(writer, reached);
    }
    return reached;
  }

  /** The same of one writer. */
  long reachedBy(String writer, long clockMs) {
    Progress progress = writers.getOrDefault(writer, Progress.NONE);
    return Math.min(clockMs, Math.max(progress.greatestMs, withoutBacklog(progress.aliveMs)));
  }

  /** What one writer has claimed. An event's delay counts from this. */
  public long claimedBy(String writer, long clockMs) {
    Progress progress = writers.get(writer);
    return progress == null
        ? clockMs
        : Math.min(clockMs, Math.max(progress.greatestMs, progress.aliveMs));
  }

  /** The greatest time in a writer's records. */
  public long writtenBy(String writer) {
    return writers.getOrDefault(writer, Progress.NONE).greatestMs;
  }

  /** The named writers that have not reached a time. */
  public List<String> before(long timeMs) {
    return writers.keySet().stream().filter(name -> claimedBy(name, timeMs) < timeMs).toList();
  }

  public List<String> silent(long nowMs) {
    return before(nowMs - SILENT_AFTER_MS);
  }

  WriterPolicy.Waiting waiting(long nowMs) {
    List<String> silent = silent(nowMs);
    Optional<String> why =
        silent.isEmpty()
            ? Optional.of("a writer may be catching up").filter(_ -> !backlogs.isEmpty())
            : Optional.of(
                "these writers are silent or behind: %s. One with nothing to say must go on posting empty bodies with ?until="
                    .formatted(String.join(", ", silent)));
    return new WriterPolicy.Waiting(why, silent.size());
  }

  private long withoutBacklog(long timeMs) {
    return Math.min(timeMs, backlogs.earliestMs());
  }

  /** By name, since {@code sources.json} may list other writers by the time that this is read. */
  public void write(List<String> names, ByteWriter out) {
    out.writeVarint(names.size());
    for (String name : names) {
      Progress progress = writers.getOrDefault(name, Progress.NONE);
      out.writeText(name);
      out.writeVarint(progress.greatestMs);
      out.writeVarint(progress.aliveMs);
    }
  }

  public void read(ByteReader in) {
    for (int count = in.readCount(); count > 0; count--) {
      String name = in.readText();
      if (isOfATopic) {
        writers.putIfAbsent(name, Progress.NONE);
      }
      wrote(name, in.readVarint());
      isAlive(name, in.readVarint());
    }
  }
}

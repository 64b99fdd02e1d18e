package obligo.sources;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * How far a source's writers have come. A named writer has come to its greatest time so far, or to
 * when it last said that it was alive. Writers without names are taken to keep up with the node's
 * clock, unless a recent post shows that one is working through a backlog.
 */
final class Frontiers {
  private static final long BACKLOG_STEP_MS = 100;
  private static final long SILENT_AFTER_MS = 10_000;

  private record Progress(long greatestMs, long aliveMs) {
    static final Progress NONE = new Progress(0, 0);

    Progress max(Progress other) {
      return new Progress(Math.max(greatestMs, other.greatestMs), Math.max(aliveMs, other.aliveMs));
    }
  }

  /** Somebody had come only to {@code reachedMs}, and is waited for until {@code untilMs}. */
  private record Backlog(long reachedMs, long untilMs) {}

  private final long retryMs;
  private final boolean isOfATopic;
  private final Map<String, Progress> writers = new LinkedHashMap<>();

  /** Both times ascend, so the first is the one furthest behind. */
  private final Deque<Backlog> backlogs = new ArrayDeque<>();

  Frontiers(Source source) {
    retryMs = source.timing().retryMs();
    isOfATopic = source.isOfATopic();
    keepOnly(source.timing().writers());
  }

  /** These are the writers from now on. */
  void keepOnly(List<String> names) {
    writers.keySet().retainAll(new HashSet<>(names));
    names.forEach(name -> writers.putIfAbsent(name, Progress.NONE));
  }

  List<String> names() {
    return List.copyOf(writers.keySet());
  }

  void wrote(String writer, long timeMs) {
    writers.computeIfPresent(writer, (_, before) -> before.max(new Progress(timeMs, 0)));
  }

  void isAlive(String writer, long timeMs) {
    writers.computeIfPresent(writer, (_, before) -> before.max(new Progress(0, timeMs)));
  }

  /** A post's newest event is older than the clock would let it be. More may follow it. */
  void hasBacklog(long reachedMs, long nowMs) {
    if (isOfATopic) {
      return;
    }
    long untilMs = Math.ceilDiv(nowMs + retryMs, BACKLOG_STEP_MS) * BACKLOG_STEP_MS;
    while (!backlogs.isEmpty() && backlogs.getLast().reachedMs >= reachedMs) {
      backlogs.removeLast();
    }
    if (backlogs.isEmpty() || backlogs.getLast().untilMs < untilMs) {
      backlogs.add(new Backlog(reachedMs, untilMs));
    }
  }

  /** A backlog is waited for no longer because the clock has been set back. */
  void clockWasSetBack(long ms) {
    for (int left = backlogs.size(); left > 0; left--) {
      Backlog backlog = backlogs.removeFirst();
      backlogs.add(new Backlog(backlog.reachedMs, backlog.untilMs - ms));
    }
  }

  void advanceTo(long nowMs) {
    while (!backlogs.isEmpty() && backlogs.getFirst().untilMs <= nowMs) {
      backlogs.removeFirst();
    }
  }

  /** The time that every writer has reached. No writer's fast clock takes it beyond the node's. */
  long reachedByAll(long clockMs) {
    if (isOfATopic && writers.isEmpty()) {
      return 0;
    }
    long reached = writers.isEmpty() ? withoutBacklog(clockMs) : clockMs;
    for (Progress writer : writers.values()) {
      reached = Math.min(reached, Math.max(writer.greatestMs, withoutBacklog(writer.aliveMs)));
    }
    return reached;
  }

  /** What one writer has claimed. An event's delay counts from this. */
  long claimedBy(String writer, long clockMs) {
    Progress progress = writers.get(writer);
    return progress == null
        ? clockMs
        : Math.min(clockMs, Math.max(progress.greatestMs, progress.aliveMs));
  }

  /** The greatest time in a writer's records. */
  long writtenBy(String writer) {
    return writers.getOrDefault(writer, Progress.NONE).greatestMs;
  }

  /** The named writers that have not reached a time. */
  List<String> before(long timeMs) {
    return writers.keySet().stream().filter(name -> claimedBy(name, timeMs) < timeMs).toList();
  }

  List<String> silent(long nowMs) {
    return before(nowMs - SILENT_AFTER_MS);
  }

  Optional<String> whyBehind(long nowMs) {
    List<String> silent = silent(nowMs);
    if (!silent.isEmpty()) {
      return Optional.of(
          "these writers are silent or behind: %s. One with nothing to say must go on posting empty bodies with ?until="
              .formatted(String.join(", ", silent)));
    }
    return backlogs.isEmpty() ? Optional.empty() : Optional.of("a writer may be catching up");
  }

  private long withoutBacklog(long timeMs) {
    return backlogs.isEmpty() ? timeMs : Math.min(timeMs, backlogs.getFirst().reachedMs);
  }

  /** By name, since {@code sources.json} may list other writers by the time that this is read. */
  void write(List<String> names, ByteWriter out) {
    out.writeVarint(names.size());
    for (String name : names) {
      Progress progress = writers.getOrDefault(name, Progress.NONE);
      out.writeText(name);
      out.writeVarint(progress.greatestMs);
      out.writeVarint(progress.aliveMs);
    }
  }

  void read(ByteReader in) {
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

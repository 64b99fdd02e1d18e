package obligo.node.host;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import obligo.node.host.FolderOrigin.Kind;
import obligo.storage.Transport;

/**
 * What a process knows of time, for its sources.
 *
 * @param origin empty if it has no source
 * @param calls by which it asks when other folders began
 * @param processes says when one has fallen silent
 * @param copiesHeardOf the {@link #copyBeganMs} of each peer that it has asked
 */
record SourceTime(
    AgreedClock clock,
    Optional<FolderOrigin> origin,
    Transport calls,
    ProcessWatch processes,
    Map<String, CompletableFuture<Long>> copiesHeardOf) {
  private static final long MOST_SKEW_MS = 1000;

  SourceTime(
      AgreedClock clock, Optional<FolderOrigin> origin, Transport calls, ProcessWatch processes) {
    this(clock, origin, calls, processes, new ConcurrentHashMap<>());
  }

  /** Whether its clock has been checked against another, and has dated its folder. */
  boolean isKnown() {
    return clock.isChecked() && origin.map(it -> it.date(clock.laterMs())).orElse(true);
  }

  RelayWatch newRelayWatch() {
    return new RelayWatch(
        new ClockCalls(calls, clock::nowMs)::timeAt, () -> System.nanoTime() / 1_000_000);
  }

  /** See {@link FolderOrigin#beganMs}. */
  long folderBeganMs() {
    return origin.map(FolderOrigin::beganMs).orElse(Long.MAX_VALUE);
  }

  /** The same, or 0 if the folder is known to be no copy. */
  long copyBeganMs() {
    return origin.filter(it -> it.kind() != Kind.COPY).isPresent() ? 0 : folderBeganMs();
  }

  Kind folderSince(long timeMs) {
    Kind kind = origin.map(FolderOrigin::kind).orElse(Kind.UNKNOWN);
    return mayBeAfter(folderBeganMs(), timeMs) ? kind : Kind.KEPT;
  }

  /** Clocks that are still behind that time cannot show that a folder began before it. */
  boolean mayBeAfter(long beganMs, long timeMs) {
    return timeMs < beganMs || timeMs > clock.nowMs() + MOST_SKEW_MS;
  }
}

package obligo.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import obligo.node.host.FolderOrigin.Kind;
import obligo.storage.Transport;

/**
 * What a process knows of time, for its sources.
 *
 * @param origin empty if the cluster has no source
 * @param calls by which it asks when other folders began
 * @param processes says when one has fallen silent
 * @param isRevoked says that of the token with a fingerprint
 * @param copiesHeardOf the {@link #copyBeganMs} of each peer that it has asked
 */
record SourceTime(
    AgreedClock clock,
    Optional<FolderOrigin> origin,
    Transport calls,
    ProcessWatch processes,
    LongPredicate isRevoked,
    Map<String, CompletableFuture<Long>> copiesHeardOf) {
  private static final long MOST_SKEW_MS = 1000;

  /** Names this machine's present run, over which {@link System#nanoTime} never starts again. */
  static final String BOOT = readBoot();

  SourceTime(
      AgreedClock clock,
      Optional<FolderOrigin> origin,
      Transport calls,
      ProcessWatch processes,
      LongPredicate isRevoked) {
    this(clock, origin, calls, processes, isRevoked, new ConcurrentHashMap<>());
  }

  private static String readBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      // Only Linux says it. Elsewhere each start of a process counts as a reboot.
      return UUID.randomUUID().toString();
    }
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

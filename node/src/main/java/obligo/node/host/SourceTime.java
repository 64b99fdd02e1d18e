package obligo.node.host;

import java.util.Optional;
import obligo.node.host.FolderOrigin.Kind;
import obligo.storage.Transport;

/**
 * What a process knows of time, for its sources.
 *
 * @param origin empty if it has no source
 * @param calls by which it asks when other folders began
 */
record SourceTime(AgreedClock clock, Optional<FolderOrigin> origin, Transport calls) {
  private static final long MOST_SKEW_MS = 1000;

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

  /** Clocks that are still behind that time cannot show that the folder began before it. */
  Kind folderSince(long timeMs) {
    Kind kind = origin.map(FolderOrigin::kind).orElse(Kind.UNKNOWN);
    return timeMs < folderBeganMs() || timeMs > clock.nowMs() + MOST_SKEW_MS ? kind : Kind.KEPT;
  }
}

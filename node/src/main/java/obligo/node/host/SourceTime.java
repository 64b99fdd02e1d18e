package obligo.node.host;

import java.util.Optional;

/**
 * What a process knows of time, for its sources.
 *
 * @param origin empty if it has no source
 */
record SourceTime(AgreedClock clock, Optional<FolderOrigin> origin) {
  private static final long MOST_SKEW_MS = 1000;

  /** Whether its clock has been checked against another, which also dates a copy of its folder. */
  boolean isKnown() {
    boolean isChecked = clock.isChecked();
    if (isChecked) {
      var _ = copiedAtMs();
    }
    return isChecked;
  }

  /** See {@link FolderOrigin#copiedAtMs}. It is an error to ask before the time is known. */
  long copiedAtMs() {
    return origin.map(it -> it.copiedAtMs(clock.laterMs())).orElse(0L);
  }

  /** Clocks that are still behind that time cannot show that a copy came before it. */
  boolean mayBeCopiedSince(long timeMs) {
    return timeMs < copiedAtMs() || (copiedAtMs() > 0 && timeMs > clock.nowMs() + MOST_SKEW_MS);
  }
}

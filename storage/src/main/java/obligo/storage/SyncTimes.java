package obligo.storage;

import java.time.Duration;
import java.util.Arrays;

/** Judges from its latest syncs whether a disk is slow. One hiccup, either way, changes nothing. */
final class SyncTimes {
  /** A verdict waits for about four syncs of its leader, and is due within half a second. */
  private static final Duration SLOW = Duration.ofMillis(100);

  /** Each change of leader costs time, so a disk must prove itself before it leads again. */
  private static final int QUICK_SYNCS_TO_RECOVER = 20;

  private final long[] latestNanos = new long[7];
  private int next;
  private int quickSyncsOwed;

  synchronized void add(Duration sync) {
    latestNanos[next] = sync.toNanos();
    next = (next + 1) % latestNanos.length;
    quickSyncsOwed =
        median().compareTo(SLOW) >= 0 ? QUICK_SYNCS_TO_RECOVER : Math.max(0, quickSyncsOwed - 1);
  }

  synchronized Duration median() {
    return Duration.ofNanos(Arrays.stream(latestNanos).sorted().toArray()[latestNanos.length / 2]);
  }

  synchronized boolean isSlow() {
    return quickSyncsOwed > 0;
  }
}

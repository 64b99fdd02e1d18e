package obligo.monitor.settler;

import java.util.ArrayList;
import java.util.List;

/** Deferred watches that wait for the same thing. Nothing looks at them until it has happened. */
final class Waiters {
  private static final int LEAST_PURGED = 64;

  private List<Watch> watches = new ArrayList<>();
  private int purgeAt = LEAST_PURGED;

  boolean isEmpty() {
    return watches.isEmpty();
  }

  void add(Watch watch) {
    if (watches.size() >= purgeAt) {
      // Those that were cancelled count against no owner any more, so they must not pile up.
      watches.removeIf(each -> each.asked.isOver());
      purgeAt = 2 * watches.size() + LEAST_PURGED;
    }
    watches.add(watch);
  }

  List<Watch> takeAll() {
    List<Watch> all = watches;
    watches = new ArrayList<>();
    purgeAt = LEAST_PURGED;
    return all;
  }
}

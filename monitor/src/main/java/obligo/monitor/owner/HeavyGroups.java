package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the matches of a hub's own instances within their room. A group that does not fit drops its
 * obligations, and asks again later: the journals keep what it reads for as long as it is open. The
 * group that reads the oldest epoch goes first. Once it has decided what it can, it is no longer
 * that group, so all get their turn.
 */
final class HeavyGroups {
  /** A group's past takes a while to arrive, and only then is it known whether another fits. */
  private static final int REOPEN_EVERY_MS = 500;

  private static final Comparator<GlobalInstances> OLDEST_FIRST =
      Comparator.<GlobalInstances>comparingLong(InstanceGroup::firstRead)
          .thenComparingInt(group -> group.number);

  private final InstanceEvaluator evaluator;
  private final Collection<GlobalInstances> all;
  private final List<GlobalInstances> putAside = new ArrayList<>();
  private long reopenAtMs;

  /** {@code all} is a view of the hub's groups. */
  HeavyGroups(InstanceEvaluator evaluator, Collection<GlobalInstances> all) {
    this.evaluator = evaluator;
    this.all = all;
  }

  /** Puts groups aside while their matches take more than this, and lets the oldest come back. */
  void fitIn(long roomBytes, long nowMs) {
    if (evaluator.matchBytes() > roomBytes) {
      shed(roomBytes / 8 * 7);
    }
    if (!putAside.isEmpty() && nowMs >= reopenAtMs) {
      reopenAtMs = nowMs + REOPEN_EVERY_MS;
      GlobalInstances oldest = Collections.min(putAside, OLDEST_FIRST);
      if (bytesOfThoseOlderThan(oldest) <= roomBytes / 2) {
        putAside.remove(oldest);
        evaluator.open(oldest);
      }
    }
  }

  /** Light groups all stay, so that cheap rules are on time. */
  private void shed(long mostBytes) {
    List<GlobalInstances> live = new ArrayList<>(all);
    live.removeIf(group -> !group.isLive);
    live.sort(OLDEST_FIRST.reversed());
    long average = live.stream().mapToLong(InstanceGroup::matchBytes).sum() / (live.size() + 1);
    for (GlobalInstances group : live) {
      if (evaluator.matchBytes() > mostBytes && group.matchBytes() > average / 4) {
        evaluator.close(group);
        putAside.add(group);
      }
    }
  }

  private long bytesOfThoseOlderThan(GlobalInstances group) {
    long older =
        all.stream()
            .filter(each -> OLDEST_FIRST.compare(each, group) < 0)
            .mapToLong(InstanceGroup::matchBytes)
            .sum();
    // Groups that share an obligation have each counted it.
    return Math.min(older, evaluator.matchBytes());
  }
}

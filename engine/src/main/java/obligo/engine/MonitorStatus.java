package obligo.engine;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a monitor has come, and what it waits for. Taking one walks the open instances.
 *
 * @param recovered whether it holds its lease and knows what is open
 * @param progressedThrough the last epoch whose instances it has started, or -1
 * @param loggedThrough the last whose instances the log has acknowledged, or -1
 * @param unloggedMs how long its oldest record has waited for the log's acknowledgement, or 0
 * @param openInstances instances without a verdict
 * @param logged whether the log holds every instance and verdict that it has
 * @param waits the nodes that are behind, with what waits on each
 * @param costly the rules that are late because of what they cost, here or at a settler, each with
 *     the instances that are held up. If one is changed or removed, its open instances are
 *     undecided
 * @param need what it has all journals keep, if it says so
 */
public record MonitorStatus(
    boolean recovered,
    long progressedThrough,
    long loggedThrough,
    long unloggedMs,
    long openInstances,
    boolean logged,
    List<Wait> waits,
    Map<String, Long> costly,
    @Nullable JournalNeed need) {

  public MonitorStatus withWaitsOf(MonitorStatus other) {
    return new MonitorStatus(
        recovered,
        progressedThrough,
        loggedThrough,
        unloggedMs,
        openInstances,
        logged,
        other.waits,
        other.costly,
        need);
  }

  /**
   * Instances that wait for a node's answers, counted by the name of their rule.
   *
   * @param isAtLeast whether there may be more. To read all stored ones would stall the monitor
   */
  public record Wait(
      int node, long answeredThrough, Map<String, Long> instances, boolean isAtLeast) {}
}

package obligo.node.watch;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import obligo.node.report.Activity.Percentiles;
import obligo.node.report.ClusterStatus;
import obligo.sources.SourceStatus;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/overview}. What could not be found out is null.
 *
 * @param newestEpoch the last that any node has saved whose ledger is not ahead, or -1
 * @param down the processes that did not answer
 * @param recentCursor a little before the end of the verdict log
 * @param history oldest first. There are samples only from when someone asked this process
 */
public record Overview(
    String journal,
    long epochMs,
    long newestEpoch,
    int processes,
    List<String> down,
    List<Node> nodes,
    List<ClusterStatus.Partition> partitions,
    List<Wait> waits,
    List<ClusterStatus.CostlyRule> costly,
    @Nullable String recentCursor,
    List<Sample> history) {

  /**
   * A ledger node; see {@link ClusterStatus.Node}.
   *
   * @param waiting how many instances, of any owner, wait for it
   * @param waitingAtLeast whether all counts of those are only lower bounds
   * @param waitingRules the few rules with most of those
   */
  public record Node(
      String name,
      String site,
      @Nullable String servedBy,
      boolean closed,
      boolean silent,
      @Nullable Long savedThrough,
      @Nullable Long behindEpochs,
      long aheadEpochs,
      @Nullable Long openInstances,
      double eventsPerS,
      long waiting,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean waitingAtLeast,
      Map<String, Long> waitingRules,
      @Nullable SourceStatus source) {}

  /** Instances of a node or a hub that wait for a node which is late. */
  public record Wait(String owner, String node, long instances) {}

  /**
   * Rates between two looks at the cluster, over the processes that answered both times.
   *
   * @param centralBytesPerS an estimate, as is the lean figure
   * @param bareEventsPerS those whose payload it leaves out
   * @param delayMs an estimate, for the slowest partition
   */
  public record Sample(
      long atMs,
      double eventsPerS,
      double messagesPerS,
      double monitoringBytesPerS,
      double copyBytesPerS,
      double centralBytesPerS,
      double leanCentralBytesPerS,
      double bareEventsPerS,
      double metPerS,
      double brokenPerS,
      double undecidedPerS,
      @Nullable Percentiles delayMs) {}
}

package obligo.node.report;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import obligo.model.Position;
import obligo.sources.SourceStatus;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/status}. What could not be found out is null.
 *
 * @param settled whether every instance of every saved epoch has its verdict in the log
 * @param costly those with the most instances first
 * @param stopped the nodes and partitions whose monitors cannot do all their work, each with what
 *     to do
 * @param troubles all that stops or delays verdicts or pages
 * @param journalsKeptFor those who need more than the retention, the furthest back first
 */
public record ClusterStatus(
    boolean settled,
    List<Member> processes,
    List<Node> nodes,
    List<Partition> partitions,
    List<CostlyRule> costly,
    Map<String, String> stopped,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Trouble> troubles,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<KeptFor> journalsKeptFor) {
  /**
   * A node or a partition that holds back the trimming of every journal.
   *
   * @param fromEpoch the first that it needs, if its monitor answered
   */
  public record KeptFor(String owner, @Nullable Long fromEpoch, String why) {}

  /**
   * A rule that is late because of what it costs. A change of rules can abandon its open instances.
   *
   * @param owner the node or the partition whose instances are held up
   */
  public record CostlyRule(String rule, String owner, long instances) {}

  /**
   * A process.
   *
   * @param up whether it answered in time
   * @param replicas the phase of each of its replicas, by the name of the node or partition
   */
  public record Member(
      String name, String machine, String url, boolean up, Map<String, String> replicas) {}

  /**
   * A ledger node.
   *
   * @param servedBy the process that leads its journal
   * @param silent whether it is open, but its ledger has ended no epoch in the last seconds. When
   *     all ledgers stop, none falls behind the others, and only this shows it
   * @param openInstances those that it owns
   * @param behindEpochs how far its monitor is behind its own ledger or the present, which is the
   *     median epoch of the ledgers that are sending. Epochs that the log is overdue in taking
   *     count as not done
   * @param aheadEpochs how far its ledger is ahead of the present, if that is too far for jitter
   * @param waiting how many instances of each rule, of any owner, wait for this node
   * @param waitingAtLeast whether those counts are only lower bounds
   */
  public record Node(
      String name,
      @Nullable String servedBy,
      @Nullable Position position,
      boolean closed,
      boolean silent,
      @Nullable Long progressedThrough,
      @Nullable Long openInstances,
      @Nullable Long behindEpochs,
      long aheadEpochs,
      Map<String, Long> waiting,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean waitingAtLeast,
      @Nullable SourceStatus source) {}

  /**
   * A partition of the verdict log.
   *
   * @param openInstances of the rules that its hub owns
   * @param stopped why its hub cannot do all its work, or null if it can
   * @param missingBefore the epoch before which it may lack verdicts, if it has lost any
   */
  public record Partition(
      int partition,
      @Nullable String ledBy,
      @Nullable Long progressedThrough,
      @Nullable Long openInstances,
      @Nullable String stopped,
      @Nullable Long missingBefore) {}
}

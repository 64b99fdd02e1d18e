package obligo.node.report;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import obligo.formats.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * What a process adds to its report, so that shares and delay can be estimated.
 *
 * <p>No one process sees both ends of a delay. So each gives the time of what it does see, less the
 * length of all the epochs before it: its <b>origin</b>, in milliseconds since 1970. A verdict's
 * origin less the ledgers' is its delay.
 */
public record Activity(List<Intake> nodes, List<Output> partitions) {
  /**
   * What this process has taken from one node's ledger.
   *
   * @param centralBytes an estimate, as is the lean figure
   * @param bareEvents those whose payload it leaves out, because this process had seen none
   * @param originMs of the last epoch that the ledger ended, if this process leads the node
   */
  public record Intake(
      String node,
      long events,
      long centralBytes,
      long leanCentralBytes,
      long bareEvents,
      @Nullable Long originMs) {}

  /**
   * What a partition has logged. The counts are of this process's time as its leader.
   *
   * @param first the number of the oldest verdict that is kept
   * @param end the number of the next
   * @param recent a little before the end, where the console begins to read
   * @param origins of the last few seconds' verdicts, if any could be timed
   * @param lowerTiers the same of those that wait for none of the sources with the longest lateness
   */
  public record Output(
      int partition,
      long first,
      long end,
      LogPosition recent,
      Counts counts,
      @Nullable Percentiles origins,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Tier> lowerTiers) {}

  /** The origins of the verdicts of one of the {@link obligo.node.watch.Tiers}. */
  public record Tier(long tier, Percentiles origins) {}

  /** In milliseconds. There is no median: most verdicts that can be timed are local, and quick. */
  public record Percentiles(long p99, long max) {}
}

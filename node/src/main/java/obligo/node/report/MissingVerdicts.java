package obligo.node.report;

import java.util.List;
import java.util.Map;

/**
 * The answer to {@code POST /v1/accepted-loss}.
 *
 * @param missingBefore by partition that has lost verdicts, the epoch before which some may be
 *     missing
 */
public record MissingVerdicts(Map<Integer, Long> missingBefore) {
  /** A line for each partition, for people. */
  public List<String> lines() {
    return missingBefore.entrySet().stream().map(it -> lineOf(it.getKey(), it.getValue())).toList();
  }

  public static String lineOf(int partition, long epoch) {
    return "partition %d may lack verdicts of the epochs before %d".formatted(partition, epoch);
  }
}

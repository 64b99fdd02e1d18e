package obligo.control;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What the cluster has said when a loss is to be accepted.
 *
 * @param reached an epoch that none of the nodes that answered has ended
 * @param silentNodes those that did not say how far they are
 * @param outdatedProcesses those that may still hear a partition's old machines, and so have them
 *     log verdicts by later events
 * @param acknowledged by partition: each of its nodes has closed, or has a running monitor which
 *     remembers that all its epochs before this one were logged. Absent if that is not known
 */
public record LossSurvey(
    long reached,
    List<String> silentNodes,
    List<String> outdatedProcesses,
    Map<Integer, Long> acknowledged) {
  private static final int MOST_NAMES = 8;

  /** All have answered. */
  public LossSurvey(long reached, Map<Integer, Long> acknowledged) {
    this(reached, List.of(), List.of(), acknowledged);
  }

  /** An epoch that no node has ended, if all have answered. */
  public OptionalLong present() {
    return silentNodes.isEmpty() ? OptionalLong.of(reached) : OptionalLong.empty();
  }

  /** Whether no lost verdict can rest on an epoch after {@link #reached}. */
  boolean isWhole() {
    return silentNodes.isEmpty() && outdatedProcesses.isEmpty();
  }

  /**
   * Whether the monitors of a partition's nodes all remember more than its copy was granted. Then
   * the lost history had checked their journals, which have run ever since, so none has gone back.
   */
  boolean haveOutlived(int partition, long granted) {
    return acknowledged.getOrDefault(partition, 0L) > granted;
  }

  String whatIsAwaited() {
    return silentNodes.isEmpty()
        ? "these processes must run with the newest deployment file: " + some(outdatedProcesses)
        : "these nodes must say how far they are: " + some(silentNodes);
  }

  private static String some(List<String> names) {
    return String.join(", ", names.stream().limit(MOST_NAMES).toList())
        + (names.size() > MOST_NAMES ? " and more" : "");
  }
}

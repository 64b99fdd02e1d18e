package obligo.node.inquiry;

import java.util.List;
import java.util.Map;
import obligo.engine.explain.InstanceHistory;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/explain}: an instance, its {@link InstanceHistory}, and what the log
 * says.
 *
 * @param time when its epoch began, if epochs are times of day
 * @param epochMs the length of an epoch, if they are
 * @param owner the node or the partition that judges it
 * @param on the rule's trigger, as it is written
 * @param trigger the triggering event, if there is one and it can still be had
 * @param logged null if the log has no verdict near the epochs of its story
 */
public record Explanation(
    String rule,
    String description,
    int version,
    @Nullable String node,
    long epoch,
    @Nullable String time,
    @Nullable Long epochMs,
    @Nullable Integer index,
    String owner,
    String on,
    @Nullable Map<String, Object> trigger,
    String formula,
    String outcome,
    @Nullable Long decidedAt,
    @Nullable Logged logged,
    List<InstanceHistory.Obligation> obligations,
    List<InstanceHistory.Step> steps,
    long stepsLeftOut,
    List<String> notes) {

  /** A verdict of the log, with its evidence. */
  public record Logged(
      String rule,
      String verdict,
      @Nullable String reason,
      @Nullable Map<String, Object> trigger) {}
}

package obligo.engine.explain;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one instance came to its verdict, or what it still waits for, as the journals tell it.
 *
 * @param outcome {@code met}, {@code broken}, {@code undecided} or {@code open}; or {@code unknown}
 *     if epochs that matter could not be read, and then the notes say why
 * @param decidedAt the first epoch by whose end the saved events fixed the verdict
 * @param stepsLeftOut how many steps are missing from the middle of a long story
 */
public record InstanceHistory(
    String outcome,
    @Nullable Long decidedAt,
    List<Obligation> obligations,
    List<Step> steps,
    long stepsLeftOut,
    List<String> notes) {

  /** The story of an instance whose triggering event cannot be had. */
  public static InstanceHistory untold(String why) {
    return new InstanceHistory("unknown", null, List.of(), List.of(), 0, List.of(why));
  }

  /**
   * An atom that was asked of one node, with the answers up to the story's last step.
   *
   * @param to null if there is no deadline
   * @param answeredThrough null if the node did not answer
   * @param unread epochs that were not read, of which it says nothing, or null if there are none
   * @param matches the last hundred at most
   */
  public record Obligation(
      String node,
      String atom,
      long from,
      @Nullable Long to,
      @Nullable Long answeredThrough,
      JournalAnswer.@Nullable Span unread,
      List<JournalAnswer.Span> gaps,
      List<Match> matches) {}

  /** Either {@code count} events, of which the first is at {@code index}, or a state's change. */
  public record Match(
      long epoch,
      @Nullable Integer count,
      @Nullable Integer index,
      @Nullable Map<String, Object> event,
      @Nullable String state) {}

  /** What was left to prove at the end of {@code epoch}. Quiet epochs in a row make one step. */
  public record Step(long from, long epoch, List<String> news, String residual) {}
}

package obligo.node.inquiry;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import obligo.formats.VerdictJson;
import obligo.model.Evidence;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/instances}.
 *
 * @param events oldest first
 * @param notes what was not searched, and why
 */
public record Findings(String key, List<Event> events, List<String> notes) {
  private static final String UNKNOWN = "unknown";

  /** An event that has the value, with the instances that it triggers. */
  public record Event(
      String node, long epoch, int index, Map<String, Object> event, List<Instance> instances) {
    /**
     * Looks again for the verdicts that are unknown. An explanation works out when its instance was
     * decided, and so searches another part of the log.
     *
     * @param explain gives the verdict that the explanation of a rule's instance has found
     */
    public Event withLateVerdicts(Function<String, Optional<Explanation.Logged>> explain) {
      List<Instance> completed =
          instances.stream()
              .map(
                  each ->
                      UNKNOWN.equals(each.verdict)
                          ? explain.apply(each.rule).map(Instance::of).orElse(each)
                          : each)
              .toList();
      return new Event(node, epoch, index, event, completed);
    }
  }

  /**
   * The verdict is null if the log has none, and "unknown" if it has none where it was searched.
   */
  public record Instance(String rule, @Nullable String verdict, @Nullable String reason) {
    /** What a finished search has learnt of one rule's instance. */
    public static Instance of(String rule, LogSearch.@Nullable Entry logged, LogSearch search) {
      if (logged != null) {
        Evidence evidence = logged.evidence();
        return new Instance(
            rule, VerdictJson.word(logged.verdict()), evidence == null ? null : evidence.reason());
      }
      return search.hasReadAll()
          ? new Instance(rule, null, null)
          : new Instance(
              rule, UNKNOWN, "not in the part of the log that was searched; try explain");
    }

    /** For a rule that the event may not trigger. */
    public static Instance perhapsNone(String rule) {
      return new Instance(rule, UNKNOWN, "its trigger tests a text that is cut here; try explain");
    }

    private static Instance of(Explanation.Logged logged) {
      return new Instance(logged.rule(), logged.verdict(), logged.reason());
    }
  }
}

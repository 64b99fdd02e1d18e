package obligo.node.inquiry;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/instances}.
 *
 * @param events oldest first
 * @param notes what was not searched, and why
 */
public record Findings(String key, List<Event> events, List<String> notes) {
  /** An event that has the value, with the instances that it triggers. */
  public record Event(
      String node, long epoch, int index, Map<String, Object> event, List<Instance> instances) {}

  /** The verdict is null if the log has none near the instance's epoch. */
  public record Instance(String rule, @Nullable String verdict, @Nullable String reason) {}
}

package obligo.node.inquiry;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
      String node,
      long epoch,
      @Nullable String time,
      int index,
      Map<String, Object> event,
      List<Instance> instances) {
    /** With the verdicts that another search has found, which this one may have had no time for. */
    public Event knowing(List<Instance> logged) {
      Map<String, Instance> byRule = new LinkedHashMap<>();
      instances.forEach(each -> byRule.put(each.rule, each));
      logged.forEach(each -> byRule.put(each.rule, each));
      return new Event(node, epoch, time, index, event, List.copyOf(byRule.values()));
    }

    /** With the rules that a state store has open, unless the log has their verdicts by now. */
    public Event withOpen(List<String> rules) {
      Set<String> open = new LinkedHashSet<>(rules);
      instances.stream()
          .filter(each -> each.verdict != null && !each.verdict.equals(UNKNOWN))
          .forEach(each -> open.remove(each.rule));
      return knowing(open.stream().map(Instance::open).toList());
    }
  }

  /** The verdict is null if the log has none, and "unknown" if it may have had one. */
  public record Instance(String rule, @Nullable String verdict, @Nullable String reason) {
    static Instance of(String rule, LogSearch.Entry logged) {
      Evidence evidence = logged.evidence();
      return new Instance(
          rule, VerdictJson.word(logged.verdict()), evidence == null ? null : evidence.reason());
    }

    static Instance open(String rule) {
      return new Instance(rule, null, null);
    }

    /** For a rule that the event may not trigger. */
    static Instance perhapsNone(String rule) {
      return unknown(rule, "its trigger tests a text that is cut here; try explain");
    }

    static Instance unknown(String rule, String why) {
      return new Instance(rule, UNKNOWN, why);
    }
  }
}

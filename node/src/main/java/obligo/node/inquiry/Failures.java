package obligo.node.inquiry;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/failures}: the broken and undecided verdicts of some time.
 *
 * @param newest the latest instances first
 * @param rules the rules that have any, latest first
 * @param notes what was not counted or searched
 */
public record Failures(List<Instance> newest, List<Rule> rules, List<String> notes) {
  public static final Failures NONE = new Failures(List.of(), List.of(), List.of());

  private static final Comparator<Instance> NEWEST_FIRST =
      Comparator.comparingLong(Instance::epoch).reversed();

  /** One verdict, with the members that {@code GET /v1/verdicts} gives it. */
  public record Instance(
      String rule,
      @Nullable String node,
      long epoch,
      @Nullable String time,
      @Nullable Integer index,
      String verdict,
      int version,
      @Nullable Map<String, Object> trigger,
      @Nullable String reason) {}

  /** How many one rule has, and the epoch and the time of its latest. */
  public record Rule(String rule, long broken, long undecided, long epoch, @Nullable String time) {
    Rule plus(Rule other) {
      Rule later = epoch < other.epoch ? other : this;
      return new Rule(
          rule, broken + other.broken, undecided + other.undecided, later.epoch, later.time);
    }
  }

  /** Together with those of another partition. */
  public Failures plus(Failures other, int limit) {
    Map<String, Rule> byName = new HashMap<>();
    Stream.concat(rules.stream(), other.rules.stream())
        .forEach(each -> byName.merge(each.rule, each, Rule::plus));
    return new Failures(
        Stream.concat(newest.stream(), other.newest.stream())
            .sorted(NEWEST_FIRST)
            .limit(limit)
            .toList(),
        byName.values().stream()
            .sorted(Comparator.comparingLong(Rule::epoch).reversed().thenComparing(Rule::rule))
            .toList(),
        Stream.concat(notes.stream(), other.notes.stream()).distinct().toList());
  }
}

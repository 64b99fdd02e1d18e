package obligo.node.inquiry;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.model.BadInput;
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
      Comparator.comparing(Instance::place).reversed();

  /** Where an instance is in the list. One that no event triggers has an empty node and index 0. */
  public record Place(long rank, long epoch, String node, int index, String rule)
      implements Comparable<Place> {
    public static final Place AFTER_ALL = new Place(Long.MAX_VALUE, 0, "", 0, "");

    private static final Pattern TEXT =
        Pattern.compile("(\\d{1,18}),(\\d{1,18}),([^,]*),(\\d{1,9}),(.+)");
    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::rank)
            .thenComparingLong(Place::epoch)
            .thenComparing(Place::node)
            .thenComparingInt(Place::index)
            .thenComparing(Place::rule, Comparator.reverseOrder());

    /** Reads its five parts, separated by commas. */
    public static Place parse(String text) {
      Matcher parts = TEXT.matcher(text);
      if (!parts.matches()) {
        throw new BadInput("before must be an instance's rank,epoch,node,index,rule");
      }
      return new Place(
          Long.parseLong(parts.group(1)),
          Long.parseLong(parts.group(2)),
          parts.group(3),
          Integer.parseInt(parts.group(4)),
          parts.group(5));
    }

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  /**
   * One verdict, with the members that {@code GET /v1/verdicts} gives it.
   *
   * @param rank its epoch; or, by the log, the latest that is known to have come before it was
   *     logged
   */
  public record Instance(
      String rule,
      @Nullable String node,
      long epoch,
      @Nullable String time,
      @Nullable Integer index,
      String verdict,
      int version,
      @Nullable Map<String, Object> trigger,
      @Nullable String reason,
      long rank) {
    Place place() {
      return new Place(rank, epoch, node == null ? "" : node, index == null ? 0 : index, rule);
    }
  }

  /** How many one rule has, and the epoch, the time and the rank of its latest. */
  public record Rule(
      String rule, long broken, long undecided, long epoch, @Nullable String time, long rank) {
    Rule plus(Rule other) {
      Rule later = rank < other.rank ? other : this;
      return new Rule(
          rule,
          broken + other.broken,
          undecided + other.undecided,
          later.epoch,
          later.time,
          later.rank);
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
            .sorted(Comparator.comparingLong(Rule::rank).reversed().thenComparing(Rule::rule))
            .toList(),
        Stream.concat(notes.stream(), other.notes.stream()).distinct().toList());
  }
}

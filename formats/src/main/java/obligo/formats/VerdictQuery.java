package obligo.formats;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.model.VerdictSink;

/**
 * The query of {@code GET /v1/verdicts}. An empty set allows everything.
 *
 * @param partition the only partition to read; the others' counts in a cursor stay as they are
 */
public record VerdictQuery(
    Optional<Cursor> after,
    boolean follow,
    Set<Verdict> only,
    Set<String> rules,
    Set<String> nodes,
    OptionalInt partition,
    TimeRange times) {
  /** The header of an answer that says which verdicts an operator has accepted as lost. */
  public static final String LOSS_HEADER = "Obligo-Accepted-Loss";

  /** Every verdict that is in the log now. */
  public static final VerdictQuery ALL =
      new VerdictQuery(
          Optional.empty(),
          false,
          Set.of(),
          Set.of(),
          Set.of(),
          OptionalInt.empty(),
          TimeRange.ALL);

  /** Among {@link #nodes}, this stands for the instances that no event triggers. */
  public static final String NO_NODE = "-";

  private static final List<String> PARAMETERS =
      List.of("after", "follow", "only", "rule", "node", "partition", "since", "until");

  public VerdictQuery after(Cursor cursor) {
    return new VerdictQuery(Optional.of(cursor), follow, only, rules, nodes, partition, times);
  }

  public VerdictQuery following() {
    return new VerdictQuery(after, true, only, rules, nodes, partition, times);
  }

  public VerdictQuery withOnly(Verdict... verdicts) {
    return new VerdictQuery(
        after, follow, Set.copyOf(List.of(verdicts)), rules, nodes, partition, times);
  }

  public VerdictQuery withRules(String... names) {
    return new VerdictQuery(
        after, follow, only, Set.copyOf(List.of(names)), nodes, partition, times);
  }

  public VerdictQuery withNodes(String... names) {
    return new VerdictQuery(
        after, follow, only, rules, Set.copyOf(List.of(names)), partition, times);
  }

  public VerdictQuery withPartition(int number) {
    return new VerdictQuery(after, follow, only, rules, nodes, OptionalInt.of(number), times);
  }

  /** Only instances whose epochs end after this time. The cluster must have a timetable. */
  public VerdictQuery since(Instant time) {
    return within(new TimeRange(Optional.of(time), times.until()));
  }

  /** Only instances whose epochs begin before this time. */
  public VerdictQuery until(Instant time) {
    return within(new TimeRange(times.since(), Optional.of(time)));
  }

  private VerdictQuery within(TimeRange range) {
    return new VerdictQuery(after, follow, only, rules, nodes, partition, range);
  }

  /** Reads decoded parameters. Several values of one are separated by commas. */
  public static VerdictQuery parse(Map<String, String> parameters) {
    VerdictQuery query = ALL;
    for (var parameter : parameters.entrySet()) {
      if (!parameter.getValue().isEmpty()) {
        query = query.with(parameter.getKey(), parameter.getValue());
      }
    }
    return query;
  }

  private VerdictQuery with(String name, String value) {
    String[] values = value.split(",", -1);
    return switch (name) {
      case "after" -> after(Cursor.parse(value));
      case "follow" -> matching(name, value, "true|false").equals("true") ? following() : this;
      case "only" ->
          withOnly(Arrays.stream(values).map(VerdictQuery::verdict).toArray(Verdict[]::new));
      case "rule" -> withRules(values);
      case "node" -> withNodes(values);
      case "since" -> since(TimeRange.parse(name, value));
      case "until" -> until(TimeRange.parse(name, value));
      case "partition" -> withPartition(Integer.parseInt(matching(name, value, "[0-9]{1,5}")));
      default ->
          throw new BadInput("no parameter " + Json.quote(name) + "; there are " + PARAMETERS);
    };
  }

  /**
   * How long the process that answers may say nothing before another is tried. For a read that
   * follows, that is about as long as the log takes to replace a lost leader. Any other first waits
   * for a commit.
   */
  public int silenceMillis() {
    return (follow ? 3 : 6) * VerdictFrame.KEEP_ALIVE_MILLIS;
  }

  /** What follows the question mark in a URL. */
  public String toQueryString() {
    StringJoiner query = new StringJoiner("&").add("follow=" + follow);
    after.ifPresent(cursor -> query.add("after=" + cursor));
    add(query, "only", only.stream().map(VerdictJson::word).toList());
    add(query, "rule", List.copyOf(rules));
    add(query, "node", List.copyOf(nodes));
    partition.ifPresent(number -> query.add("partition=" + number));
    add(query, "since", times.since().map(Instant::toString).stream().toList());
    add(query, "until", times.until().map(Instant::toString).stream().toList());
    return query.toString();
  }

  /** Where to begin in a log of that many partitions, which the query must fit. */
  public Cursor start(int partitions) {
    Cursor start = after.orElse(Cursor.notBegun(partitions));
    if (start.partitions() != partitions) {
      throw new CursorRefused(
          "the cursor is not from this log, which has "
              + partitions
              + " partitions. It is cut short, or from another cluster");
    }
    if (partition.orElse(0) >= partitions) {
      throw new BadInput("partitions are numbered from 0 to " + (partitions - 1));
    }
    return start;
  }

  /** Where it asks to begin in one partition. */
  public LogPosition startIn(int number) {
    return after.map(cursor -> cursor.position(number)).orElse(LogPosition.NOT_BEGUN);
  }

  /**
   * The filter of {@code only}, {@code rule}, {@code node} and the times. It sees versions added
   * later.
   */
  public VerdictFilter filter(Vocabulary vocabulary, Versions versions) {
    if (only.isEmpty() && rules.isEmpty() && nodes.isEmpty() && times.equals(TimeRange.ALL)) {
      return VerdictFilter.ALL;
    }
    long firstEpoch = times.firstEpoch(vocabulary.timetable());
    long lastEpoch = times.lastEpoch(vocabulary.timetable());
    BitSet wanted = new BitSet();
    boolean wantsNoNode = nodes.contains(NO_NODE);
    for (String name : nodes.stream().filter(name -> !name.equals(NO_NODE)).toList()) {
      wanted.set(
          vocabulary
              .topology()
              .number(name)
              .orElseThrow(() -> new BadInput("there is no node " + Json.quote(name))));
    }
    return new VerdictFilter() {
      @Override
      public boolean test(int rule, int node, long epoch, Verdict verdict) {
        return passing(node, epoch, verdict) != Passing.NONE
            && (rules.isEmpty() || rules.contains(versions.ruleName(rule, epoch)));
      }

      @Override
      public Passing passing(int node, long epoch, Verdict verdict) {
        boolean some =
            (nodes.isEmpty() || (node == VerdictSink.NONE ? wantsNoNode : wanted.get(node)))
                && (only.isEmpty() || only.contains(verdict))
                && epoch >= firstEpoch
                && epoch <= lastEpoch;
        return !some ? Passing.NONE : rules.isEmpty() ? Passing.ALL : Passing.UNKNOWN;
      }
    };
  }

  private static void add(StringJoiner query, String name, List<String> values) {
    if (!values.isEmpty()) {
      query.add(
          values.stream()
              .sorted()
              .map(value -> URLEncoder.encode(value, StandardCharsets.UTF_8))
              .collect(Collectors.joining(",", name + "=", "")));
    }
  }

  private static String matching(String name, String value, String pattern) {
    if (!value.matches(pattern)) {
      throw new BadInput(name + " must match " + pattern + ", but is " + Json.quote(value));
    }
    return value;
  }

  private static Verdict verdict(String word) {
    return Arrays.stream(Verdict.values())
        .filter(verdict -> VerdictJson.word(verdict).equals(word))
        .findFirst()
        .orElseThrow(
            () -> new BadInput("only takes met, broken and undecided, not " + Json.quote(word)));
  }
}

package obligo.cli.traffic;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import obligo.cli.plan.RuleJoin;
import obligo.cli.traffic.TrafficPrediction.JoinCost;
import obligo.engine.session.SessionMeter;
import obligo.language.Place;
import obligo.model.Field;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.QueryName;
import obligo.planner.RulePlan;
import obligo.protocol.Feed;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Question;

/**
 * Counts what monitors send, by query. A frame's bytes are divided evenly among its rows. It is for
 * one thread at a time.
 */
final class QueryTraffic implements SessionMeter {
  /** What a message that spells no key can have beyond its frames. */
  private static final int MOST_ENVELOPE_BYTES = 8;

  /** A row tells no more than this of the rules that it serves. */
  private record Subject(QueryName query, boolean isAtAGroup) {}

  private static final class Usage {
    long obligations;
    long rowsToHubs;
    double bytes;

    void add(Usage other) {
      obligations += other.obligations;
      rowsToHubs += other.rowsToHubs;
      bytes += other.bytes;
    }
  }

  private final Map<Subject, Usage> usages = new HashMap<>();
  private long keyBytes;
  long recordBytes;

  /** By the queries that each feed serves. */
  private final Map<List<Question>, Long> fedBytes = new HashMap<>();

  @Override
  public void asked(Obligations batch) {
    for (int row = 0; row < batch.size(); row++) {
      usageOf(batch, row).obligations++;
    }
  }

  @Override
  public void wroteObligations(Obligations batch, boolean isToAHub, int bytes) {
    for (int row = 0; row < batch.size() && !Feed.isFeed(batch); row++) {
      Usage usage = usageOf(batch, row);
      usage.bytes += (double) bytes / batch.size();
      usage.rowsToHubs += isToAHub ? 1 : 0;
    }
  }

  @Override
  public void wroteAnswer(Obligations batch, Matches matches, int bytes) {
    if (Feed.isFeed(batch)) {
      fedBytes.merge(List.copyOf(batch.questions()), (long) bytes, Long::sum);
      return;
    }
    for (int row = 0; row < matches.size(); row++) {
      usageOf(batch, matches.obligation(row)).bytes += (double) bytes / matches.size();
    }
  }

  @Override
  public void exchangedKeys(int bytes) {
    keyBytes += bytes > MOST_ENVELOPE_BYTES ? bytes : 0;
  }

  @Override
  public void recordsSent(int bytes) {
    recordBytes += bytes;
  }

  private Usage usageOf(Obligations batch, int row) {
    QueryName query = batch.questions().get(batch.question(row)).query();
    return usageOf(new Subject(query, batch.nodesOf(row).length > 1));
  }

  private Usage usageOf(Subject subject) {
    return usages.computeIfAbsent(subject, _ -> new Usage());
  }

  /** Adds its counts to others, and starts again from zero. */
  void moveTo(QueryTraffic sum) {
    usages.forEach((subject, usage) -> sum.usageOf(subject).add(usage));
    fedBytes.forEach((feed, bytes) -> sum.fedBytes.merge(feed, bytes, Long::sum));
    sum.keyBytes += keyBytes;
    sum.recordBytes += recordBytes;
    usages.clear();
    fedBytes.clear();
    keyBytes = 0;
    recordBytes = 0;
  }

  /** The joins that caused any traffic. Those that share a query are listed as one. */
  List<JoinCost> costs(Plan plan) {
    Map<Subject, List<RuleJoin>> all = askersIn(plan);
    divide(keyBytes, all.keySet().stream().map(this::usageOf).toList());
    fedBytes.forEach(
        (feed, bytes) ->
            divide(
                bytes,
                feed.stream()
                    .flatMap(
                        each ->
                            Stream.of(
                                new Subject(each.query(), true), new Subject(each.query(), false)))
                    .filter(all::containsKey)
                    .map(this::usageOf)
                    .toList()));
    keyBytes = 0;
    fedBytes.clear();
    Map<Set<String>, Line> lines = new LinkedHashMap<>();
    all.forEach(
        (subject, askers) -> {
          Set<String> targets =
              askers.stream().map(each -> whoAsksWhom(each) + keyOf(each)).collect(toSet());
          Line line =
              lines.computeIfAbsent(
                  targets, _ -> new Line(new ArrayList<>(), new TreeSet<>(), new Usage()));
          line.askers.addAll(askers);
          line.subjects.add(requireNonNull(plan.query(subject.query)).subject());
          line.usage.add(usageOf(subject));
        });
    return lines.values().stream().filter(line -> line.usage.bytes > 0).map(Line::cost).toList();
  }

  /**
   * Keys and feeds are at hubs for the sake of the rows that are sent there, or else of hubs' own
   * rules.
   */
  private static void divide(long bytes, List<Usage> among) {
    long rows = among.stream().mapToLong(each -> each.rowsToHubs).sum();
    among.forEach(
        each ->
            each.bytes +=
                bytes * (rows == 0 ? 1.0 / among.size() : (double) each.rowsToHubs / rows));
  }

  private static Map<Subject, List<RuleJoin>> askersIn(Plan plan) {
    Map<Subject, List<RuleJoin>> askers = new LinkedHashMap<>();
    for (RulePlan rule : plan.rules()) {
      for (RuleJoin join : RuleJoin.of(rule)) {
        for (Lookup lookup : join.isLocal() ? List.<Lookup>of() : join.lookups()) {
          askers
              .computeIfAbsent(
                  new Subject(lookup.query().name(), join.nodes() > 1), _ -> new ArrayList<>())
              .add(join);
        }
      }
    }
    return askers;
  }

  private record Line(List<RuleJoin> askers, Set<String> subjects, Usage usage) {
    /** Its description is such as "hold asks its settle about capture, release by id". */
    JoinCost cost() {
      String who =
          askers.stream().map(QueryTraffic::whoAsksWhom).distinct().collect(joining(", and "));
      return new JoinCost(
          who + " about " + String.join(", ", subjects) + keyOf(askers.getFirst()),
          askers.stream().map(each -> each.rule().source().name()).distinct().toList(),
          usage.obligations,
          usage.bytes);
    }
  }

  private static String whoAsksWhom(RuleJoin join) {
    return join.target().asker()
        + " asks "
        + switch (join.target().place()) {
          case Place.Here() -> "its own node";
          case Place.Addressed(var field) -> "its " + field.name();
          case Place.OfBound(_, var field) -> "the " + field.name() + " of a further event";
          case Place.Named named -> named.name();
        };
  }

  private static String keyOf(RuleJoin join) {
    return join.keyFields().isEmpty()
        ? ""
        : join.keyFields().stream().map(Field::name).collect(joining(", ", " by ", ""));
  }
}

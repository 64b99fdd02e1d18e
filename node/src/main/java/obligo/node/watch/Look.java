package obligo.node.watch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.formats.Cursor;
import obligo.formats.LogPosition;
import obligo.node.report.Activity;
import obligo.node.report.Activity.Percentiles;
import obligo.node.report.Counts;
import obligo.node.report.ProcessReport;

/** The reports of the processes that answered at one time. */
public record Look(long atMs, List<ProcessReport> reports) {

  private record Pair(ProcessReport before, ProcessReport now) {}

  /** When a node ends its epochs. */
  private record Ending(long tier, long originMs) {}

  Overview.Sample since(Look earlier) {
    List<Pair> pairs = pairs(earlier);
    double seconds = (atMs - earlier.atMs) / 1000.0;
    return new Overview.Sample(
        atMs,
        rate(pairs, seconds, ProcessReport::events),
        rate(pairs, seconds, report -> report.monitoring().messages() + report.copy().messages()),
        rate(pairs, seconds, report -> report.monitoring().bytes()),
        rate(pairs, seconds, report -> report.copy().bytes()),
        rate(pairs, seconds, ofIntakes(Activity.Intake::centralBytes)),
        rate(pairs, seconds, ofIntakes(Activity.Intake::leanCentralBytes)),
        rate(pairs, seconds, ofIntakes(Activity.Intake::bareEvents)),
        rate(pairs, seconds, report -> counts(report).met()),
        rate(pairs, seconds, report -> counts(report).broken()),
        rate(pairs, seconds, report -> counts(report).undecided()),
        delayMs().orElse(null));
  }

  /** By node. */
  Map<String, Double> eventsPerS(Look earlier) {
    double perS = 1000.0 / (atMs - earlier.atMs);
    Map<String, Long> events = new HashMap<>();
    for (Pair pair : pairs(earlier)) {
      intakes(pair.now).forEach(node -> events.merge(node.node(), node.events(), Long::sum));
      intakes(pair.before).forEach(node -> events.merge(node.node(), -node.events(), Long::sum));
    }
    return events.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, node -> Math.max(0, node.getValue()) * perS));
  }

  List<Overview.Wait> waits() {
    return reports.stream()
        .flatMap(report -> report.replicas().stream())
        .flatMap(
            replica ->
                Stream.ofNullable(replica.lead())
                    .flatMap(lead -> lead.waits().stream())
                    .map(
                        wait ->
                            new Overview.Wait(replica.name(), wait.node(), sum(wait.instances()))))
        .toList();
  }

  /** Absent unless a replica of every partition has answered. */
  Optional<Cursor> recent(int partitions) {
    Map<Integer, LogPosition> furthest = new TreeMap<>();
    for (Activity.Output log : outputs()) {
      furthest.merge(log.partition(), log.recent(), LogPosition::orLater);
    }
    return furthest.size() == partitions
        ? Optional.of(Cursor.of(furthest.values().toArray(LogPosition[]::new)))
        : Optional.empty();
  }

  static long sum(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The worst of all verdicts, and of each of the lower {@link Tiers} by itself. */
  private Optional<Percentiles> delayMs() {
    List<Ending> endings = reports.stream().flatMap(Look::endings).toList();
    Map<Long, Optional<Long>> originsMs = new HashMap<>();
    return outputs().stream()
        .flatMap(Look::tiers)
        .flatMap(
            timed ->
                originsMs.computeIfAbsent(timed.tier(), tier -> originMs(endings, tier)).stream()
                    .map(ms -> delayOf(timed.origins(), ms)))
        .reduce(
            (one, other) ->
                new Percentiles(
                    Math.max(one.p99(), other.p99()), Math.max(one.max(), other.max())));
  }

  private static Percentiles delayOf(Percentiles origins, long originMs) {
    return new Percentiles(
        Math.max(0, origins.p99() - originMs), Math.max(0, origins.max() - originMs));
  }

  private static Stream<Activity.Tier> tiers(Activity.Output log) {
    return Stream.concat(
        Stream.ofNullable(log.origins()).map(all -> new Activity.Tier(Tiers.HIGHEST, all)),
        log.lowerTiers().stream());
  }

  /**
   * Of the nodes up to a tier. Epochs are taken to end when the median ledger ends them, so a few
   * late ones hide nothing. But a source ends them late by design, so the last of those counts.
   */
  private static Optional<Long> originMs(List<Ending> all, long tier) {
    List<Ending> read =
        all.stream()
            .filter(node -> node.tier <= tier)
            .sorted(Comparator.comparingLong(Ending::originMs))
            .toList();
    return Stream.concat(
            read.stream().skip(Math.max(0, read.size() - 1) / 2).limit(1),
            read.stream().filter(node -> node.tier != Tiers.OF_LEDGERS))
        .map(Ending::originMs)
        .max(Long::compare);
  }

  private static Stream<Ending> endings(ProcessReport report) {
    return intakes(report)
        .flatMap(
            node ->
                Stream.ofNullable(node.originMs())
                    .map(originMs -> new Ending(Tiers.ofNode(node.node(), report), originMs)));
  }

  /** A process that has started again counts from zero, and is left out. */
  private List<Pair> pairs(Look earlier) {
    Map<String, ProcessReport> before =
        earlier.reports.stream().collect(Collectors.toMap(ProcessReport::name, report -> report));
    return reports.stream()
        .flatMap(now -> Stream.ofNullable(before.get(now.name())).map(old -> new Pair(old, now)))
        .filter(pair -> pair.before.pid() == pair.now.pid())
        .filter(pair -> pair.before.cpuS() <= pair.now.cpuS())
        .toList();
  }

  private static double rate(
      List<Pair> pairs, double seconds, ToLongFunction<ProcessReport> counter) {
    long rise =
        pairs.stream()
            .mapToLong(pair -> counter.applyAsLong(pair.now) - counter.applyAsLong(pair.before))
            .map(change -> Math.max(0, change))
            .sum();
    return Math.rint(rise / seconds * 100) / 100;
  }

  private List<Activity.Output> outputs() {
    return reports.stream().flatMap(Look::outputs).toList();
  }

  private static Stream<Activity.Output> outputs(ProcessReport report) {
    return Stream.ofNullable(report.activity()).flatMap(each -> each.partitions().stream());
  }

  private static Stream<Activity.Intake> intakes(ProcessReport report) {
    return Stream.ofNullable(report.activity()).flatMap(each -> each.nodes().stream());
  }

  private static ToLongFunction<ProcessReport> ofIntakes(ToLongFunction<Activity.Intake> counter) {
    return report -> intakes(report).mapToLong(counter).sum();
  }

  private static Counts counts(ProcessReport report) {
    return outputs(report).map(Activity.Output::counts).reduce(Counts.ZERO, Counts::plus);
  }
}

package obligo.node.watch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /**
   * Epochs are taken to end when the median ledger ends them, so a few late ones hide nothing. But
   * a source ends them late by design, so the last of those counts.
   */
  private Optional<Percentiles> delayMs() {
    List<Long> ledgers =
        reports.stream()
            .flatMap(Look::intakes)
            .flatMap(node -> Stream.ofNullable(node.originMs()))
            .sorted()
            .toList();
    List<Percentiles> hubs =
        outputs().stream().map(Activity.Output::origins).filter(Objects::nonNull).toList();
    if (ledgers.isEmpty() || hubs.isEmpty()) {
      return Optional.empty();
    }
    long originMs =
        reports.stream()
            .flatMap(Look::originsOfSources)
            .reduce(ledgers.get((ledgers.size() - 1) / 2), Math::max);
    return Optional.of(
        new Percentiles(
            slowest(hubs, Percentiles::p99, originMs), slowest(hubs, Percentiles::max, originMs)));
  }

  private static Stream<Long> originsOfSources(ProcessReport report) {
    return report.replicas().stream()
        .filter(replica -> replica.lead() != null && replica.lead().source() != null)
        .flatMap(replica -> intakes(report).filter(node -> node.node().equals(replica.name())))
        .flatMap(node -> Stream.ofNullable(node.originMs()));
  }

  private static long slowest(
      List<Percentiles> hubs, ToLongFunction<Percentiles> which, long originMs) {
    return Math.max(0, hubs.stream().mapToLong(which).max().orElseThrow() - originMs);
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

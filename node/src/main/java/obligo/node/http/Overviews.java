package obligo.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.host.ControlReplica;
import obligo.node.host.Depth;
import obligo.node.host.Host;
import obligo.node.host.PartitionReplica;
import obligo.node.inquiry.Inquiry;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.node.watch.Look;
import obligo.node.watch.RuleCatalog;
import obligo.node.watch.RuleCounts;
import obligo.node.watch.Trends;

/** What the console and the alerts ask. However many ask, the cluster is asked only so often. */
final class Overviews {
  private static final Duration FRESH = Duration.ofSeconds(2);

  private final Host host;
  private final Directory directory;
  private final Peers peers;
  private final Leaders leaders;
  private final Status status;
  private final Trends history = new Trends();
  private final Recent overview = new Recent();
  private final Recent counts = new Recent();
  private final AnswerLimit catalogs = AnswerLimit.of("the catalog");
  private final AnswerLimit counting = AnswerLimit.of("a partition's counts");

  /** These ask nobody, so two processes that ask each other cannot both wait for a turn. */
  private final AnswerLimit relayed = AnswerLimit.of("this process's part of the rules");

  Overviews(Host host, Directory directory, Peers peers, Leaders leaders, Status status) {
    this.leaders = leaders;
    this.host = host;
    this.directory = directory;
    this.peers = peers;
    this.status = status;
  }

  void overview(Request request) throws IOException {
    request.json(overview.get(() -> look(request.token())));
  }

  void counts(Request request) throws IOException {
    request.json(counts.get(() -> allCounts(request.token())));
  }

  void countsOfAPartition(Request request) throws IOException {
    Inquiry.Counts asked = Records.parse(request, Inquiry.Counts.class);
    int partition = asked.partition();
    Records.requirePartition(partition, host.cluster());
    Optional<PartitionReplica> led =
        host.partition(partition).filter(PartitionReplica::confirmLead);
    if (led.isPresent()) {
      counting.json(request, () -> ReportJson.write(led.get().counts()));
    } else {
      int hub = host.cluster().layout().hub(partition);
      leaders.passOn(request, hub, ReportJson.write(asked), Leaders.INQUIRY_MS);
    }
  }

  /**
   * The control log has each version first. Any partition stands in while that has no leader, so
   * that alerts keep their labels.
   */
  void catalog(Request request) throws IOException {
    Confirmed led = confirmLeads();
    (request.relayed() ? relayed : catalogs)
        .json(request, () -> ReportJson.write(newestCatalog(request, led)));
  }

  /** The names in the catalog. */
  List<String> ruleNames(Request request) {
    Confirmed led = confirmLeads();
    return catalogs.inTurn(
        () -> newestCatalog(request, led).rules().stream().map(RuleCatalog.Entry::name).toList());
  }

  /** The rules of the logs that this process leads, and whether the control log is among those. */
  private record Confirmed(List<Rulebook> books, boolean areNewest) {}

  private Confirmed confirmLeads() {
    return host.controlLog()
        .flatMap(ControlReplica::confirmedRules)
        .map(book -> new Confirmed(List.of(book), true))
        .orElseGet(
            () ->
                new Confirmed(
                    partitions()
                        .filter(PartitionReplica::confirmLead)
                        .map(it -> it.log().rulebook())
                        .toList(),
                    false));
  }

  private RuleCatalog newestCatalog(Request request, Confirmed led) {
    boolean asksNobody = request.relayed() || led.areNewest();
    List<String> controlSeats = host.cluster().seats().roster().controlSeats();
    Function<String, Stream<RuleCatalog>> ask =
        process ->
            asksNobody || process.equals(host.name())
                ? Stream.empty()
                : peers.ask(process, "/v1/catalog", request.token(), RuleCatalog.class).stream();
    return Stream.concat(
            led.books().stream().map(RuleCatalog::of), controlSeats.stream().flatMap(ask))
        .max(Comparator.comparingInt(RuleCatalog::version))
        .or(() -> logProcesses().filter(it -> !controlSeats.contains(it)).flatMap(ask).findFirst())
        .orElseThrow(() -> Problem.unavailable("no leader of the verdict log answers"));
  }

  private Record look(String token) {
    Deployment deployment = directory.deployment();
    long atMs = System.currentTimeMillis();
    List<ProcessReport> reports = status.reports(deployment, Depth.GLANCE, token);
    return history.add(
        deployment,
        host.cluster().times().epochMs(),
        status.of(deployment, reports),
        new Look(atMs, reports));
  }

  private RuleCounts allCounts(String token) {
    Layout layout = host.cluster().layout();
    List<Integer> all = IntStream.range(0, layout.partitions()).boxed().toList();
    Map<Integer, RuleCounts> answers =
        leaders.askEach(
            all,
            partition ->
                leaders.ask(
                    layout.hub(partition),
                    Inquiry.Counts.PATH,
                    new Inquiry.Counts(partition),
                    token,
                    RuleCounts.class));
    return RuleCounts.sum(all.stream().map(it -> answers.getOrDefault(it, silent(it))).toList());
  }

  private static RuleCounts silent(int partition) {
    return new RuleCounts(
        0, Map.of(), List.of("partition " + partition + ", since no leader of it answers"));
  }

  private Stream<PartitionReplica> partitions() {
    return host.replicas().stream()
        .filter(PartitionReplica.class::isInstance)
        .map(PartitionReplica.class::cast);
  }

  private Stream<String> logProcesses() {
    return directory.deployment().partitions().stream()
        .flatMap(partition -> partition.seats().stream())
        .distinct();
  }

  /** An answer that is shared by all who ask while it is made, or soon after. */
  private static final class Recent {
    private String json = "";
    private long madeNanos;

    synchronized String get(Supplier<Record> make) {
      if (json.isEmpty() || System.nanoTime() - madeNanos > FRESH.toNanos()) {
        json = ReportJson.write(make.get());
        madeNanos = System.nanoTime();
      }
      return json;
    }
  }
}

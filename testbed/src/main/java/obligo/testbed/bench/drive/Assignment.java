package obligo.testbed.bench.drive;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.cli.cluster.Connection;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.VerdictQuery;
import obligo.language.Trigger;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.VerdictSink;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;

/** One driver's share of a cluster: some machines, with a ledger open to each of their nodes. */
public final class Assignment implements AutoCloseable {
  /** Processes may still be starting when a driver does. */
  private static final Duration OPENING_PATIENCE = Duration.ofMinutes(4);

  private static final Duration REPORT_PATIENCE = Duration.ofSeconds(2);

  private final Workload workload;
  private final Connection connection;
  private final Deployment deployment;
  private final List<String> machines;
  private final Map<Integer, Ledger> ledgers = new TreeMap<>();

  private Assignment(Workload workload, Connection connection, List<String> machines) {
    this.workload = workload;
    this.connection = connection;
    this.deployment = connection.deployment();
    this.machines = machines;
  }

  /** Returns once each of the nodes has a leader, and is known to be new. */
  public static Assignment open(Workload workload, Connection connection, List<String> machines) {
    Assignment assignment = new Assignment(workload, connection, machines);
    try {
      nodesOn(connection.deployment(), machines).forEach(assignment::openLedger);
      return assignment;
    } catch (RuntimeException e) {
      assignment.close();
      throw e;
    }
  }

  public static List<String> allMachines(Deployment deployment) {
    return deployment.processes().stream().map(ProcessSpec::machine).distinct().toList();
  }

  /** The nodes whose ledgers a driver of these machines plays. */
  public static List<String> nodesOn(Deployment deployment, List<String> machines) {
    for (String machine : machines) {
      if (deployment.processesOn(machine).isEmpty()) {
        throw new BadInput("the deployment puts no process on a machine called " + machine);
      }
    }
    return deployment.nodes().stream()
        .map(Deployment.Node::name)
        .filter(node -> machines.contains(deployment.process(node).machine()))
        .toList();
  }

  public Part.Run run(Instant start, List<String> named) {
    return new Part.Run(
        workload.description(),
        workload.phases(),
        deployment.settings(),
        start.toEpochMilli(),
        allMachines(deployment),
        named);
  }

  Connection connection() {
    return connection;
  }

  List<String> machines() {
    return machines;
  }

  Map<Integer, Ledger> ledgers() {
    return ledgers;
  }

  List<String> processes() {
    return machines.stream()
        .flatMap(machine -> deployment.processesOn(machine).stream())
        .map(ProcessSpec::name)
        .toList();
  }

  /** Its nodes, and {@link VerdictSink#NONE} if it checks the rules that no event triggers. */
  List<Integer> owners() {
    List<Integer> owners = new ArrayList<>(ledgers.keySet());
    if (takesGlobalRules()) {
      owners.add(VerdictSink.NONE);
    }
    return owners;
  }

  /** One for each partition that holds any of its verdicts. */
  List<Subscriber> subscribers() {
    Layout layout = deployment.layout();
    Set<Integer> globalHubs = takesGlobalRules() ? globalHubs(layout) : Set.of();
    List<Subscriber> subscribers = new ArrayList<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int hub = layout.hub(partition);
      String[] nodes =
          Stream.concat(
                  ledgers.keySet().stream()
                      .filter(node -> layout.hubOf(node) == hub)
                      .map(workload.rules().topology().nodes()::get),
                  Stream.of(VerdictQuery.NO_NODE).filter(_ -> globalHubs.contains(hub)))
              .toArray(String[]::new);
      VerdictQuery all = VerdictQuery.ALL.following().withPartition(partition);
      var replicas = connection.replicasOf(hub).withPatience(OPENING_PATIENCE);
      if (ledgers.size() == layout.nodes()) {
        subscribers.add(new Subscriber(replicas, all));
      } else if (nodes.length > 0) {
        subscribers.add(new Subscriber(replicas, all.withNodes(nodes)));
      }
    }
    return subscribers;
  }

  /**
   * Whether the log holds every verdict of its owners, whose ledgers must have closed. It asks only
   * their processes: the cluster's status would have every driver call on every process.
   */
  boolean ownersAreSettled() {
    Layout layout = deployment.layout();
    long lastEnded =
        ledgers.values().stream().mapToLong(it -> it.position().epoch() - 1).max().orElse(-1);
    IntStream hubs = IntStream.range(layout.nodes(), layout.participants());
    return Stream.concat(ledgers.keySet().stream(), hubs.boxed().filter(_ -> takesGlobalRules()))
        .allMatch(
            participant ->
                deployment.seats(participant).stream()
                    .flatMap(process -> leadOf(participant, process).stream())
                    .anyMatch(
                        it ->
                            it.settledThrough(it.judgesEpochs() ? lastEnded : it.savedThrough())));
  }

  private Optional<ProcessReport.Lead> leadOf(int participant, String process) {
    var endpoints = connection.only(deployment.process(process)).withPatience(REPORT_PATIENCE);
    try {
      return ReportJson.read(new Operator(endpoints).get("/v1/process"), ProcessReport.class)
          .replicas()
          .stream()
          .filter(replica -> replica.participant() == participant)
          .flatMap(replica -> Stream.ofNullable(replica.lead()))
          .findAny();
    } catch (Unavailable _) {
      return Optional.empty(); // It is asked again, until the driver gives up and reports that.
    }
  }

  @Override
  public void close() {
    ledgers.values().forEach(Ledger::abort);
  }

  private Set<Integer> globalHubs(Layout layout) {
    return workload.rules().rules().stream()
        .filter(rule -> !(rule.trigger() instanceof Trigger.OnEvent))
        .map(rule -> layout.ownerOfGlobalRule(rule.name()))
        .collect(Collectors.toSet());
  }

  /** Those go with the last machine. */
  private boolean takesGlobalRules() {
    return machines.contains(allMachines(deployment).getLast());
  }

  private void openLedger(String name) {
    int node =
        workload
            .rules()
            .topology()
            .number(name)
            .orElseThrow(() -> new BadInput("the workload has no node called " + name));
    // By sending acknowledged events again, a ledger would hide that a replicated journal lost
    // them.
    var options =
        deployment.seats(node).size() > 1
            ? Ledger.Options.DEFAULT.withKeepBytes(0)
            : Ledger.Options.DEFAULT;
    Ledger ledger =
        Ledger.open(connection.replicasOf(node).withPatience(OPENING_PATIENCE), name, options);
    ledgers.put(node, ledger);
    if (!ledger.position().equals(Position.START)) {
      throw new BadInput(name + " has events already; a run needs a cluster with no data");
    }
  }
}

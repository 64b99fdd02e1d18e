package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.Topology;

/**
 * The processes of a cluster, and which of them sit where. All processes read the same one, from a
 * {@link DeploymentFile}.
 *
 * @param rules the folder that holds {@code topology.json} and the rule files
 * @param secrets the folder that holds certificates and the hashes of tokens
 * @param digestSecret 16 hexadecimal digits that choose the hash functions for keys. It must stay
 *     the same for as long as the cluster lives, and ledgers should not know it
 * @param nodes in the order of the first topology
 * @param addedNodes in the order of their numbers. See {@link Layout}
 * @param controlSeats empty until a process has been moved. See {@link Seats#controlSeats}
 */
public record Deployment(
    String rules,
    String secrets,
    String digestSecret,
    Settings settings,
    List<ProcessSpec> processes,
    List<Node> nodes,
    List<Partition> partitions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Node> addedNodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> controlSeats) {
  public Deployment {
    processes = ProcessList.of(processes);
  }

  /** That of a new cluster. */
  public Deployment(
      String rules,
      String secrets,
      String digestSecret,
      Settings settings,
      List<ProcessSpec> processes,
      List<Node> nodes,
      List<Partition> partitions) {
    this(
        rules, secrets, digestSecret, settings, processes, nodes, partitions, List.of(), List.of());
  }

  /** What a process is for. Either kind may hold replicas of journals. */
  public enum Role {
    @JsonProperty("node")
    NODE,
    @JsonProperty("log")
    LOG
  }

  /**
   * A ledger node.
   *
   * @param partition the partition of the log that keeps its verdicts
   * @param seats the processes that hold its journal; the first has the node's name
   */
  public record Node(String name, int partition, List<String> seats) {
    public Node {
      name = name.intern();
      seats = seats.stream().map(String::intern).toList();
    }
  }

  /**
   * A partition of the verdict log.
   *
   * @param seats the processes that hold it; the first is its preferred leader
   */
  public record Partition(List<String> seats) {}

  /** Throws {@link BadInput} unless it has the nodes of a folder's topology. */
  public void requireNodesOf(WorkloadFolder folder) {
    if (!nodes.stream().map(Node::name).toList().equals(folder.topology().nodes())) {
      throw new BadInput(
          "the deployment must list the nodes of "
              + folder.path().resolve("topology.json")
              + ", in the same order");
    }
  }

  public Layout layout() {
    return new Layout(nodes.stream().map(Node::partition).toList(), partitions.size());
  }

  /** The processes that hold a participant's replicas, by seat. None, if it has yet to be added. */
  public List<String> seats(int participant) {
    int added = participant - nodes.size() - partitions.size();
    if (added >= 0) {
      return added < addedNodes.size() ? addedNodes.get(added).seats() : List.of();
    }
    return participant < nodes.size()
        ? nodes.get(participant).seats()
        : partitions.get(participant - nodes.size()).seats();
  }

  /** With the nodes that were added. */
  public int participants() {
    return nodes.size() + partitions.size() + addedNodes.size();
  }

  /** The names and numbers of all its nodes. It is made anew at each call. */
  public Topology names() {
    List<String> names = new ArrayList<>();
    nodes.forEach(node -> names.add(node.name()));
    names.addAll(
        Collections.nCopies(addedNodes.isEmpty() ? 0 : partitions.size(), Topology.NO_NODE));
    addedNodes.forEach(node -> names.add(node.name()));
    return new Topology(names, Map.of());
  }

  /** Without the seats of the nodes that were added. */
  public Deployment asFounded() {
    return new Deployment(
        rules,
        secrets,
        digestSecret,
        settings,
        processes,
        nodes,
        partitions,
        List.of(),
        controlSeats);
  }

  Deployment with(Node added, ProcessSpec process) {
    return new Deployment(
        rules,
        secrets,
        digestSecret,
        settings,
        Stream.concat(processes.stream(), Stream.of(process)).toList(),
        nodes,
        partitions,
        Stream.concat(addedNodes.stream(), Stream.of(added)).toList(),
        controlSeats);
  }

  public ProcessSpec process(String name) {
    return ProcessList.of(processes)
        .named(name)
        .orElseThrow(() -> new BadInput("the deployment has no process named " + name));
  }

  public List<ProcessSpec> processesOn(String machine) {
    return processes.stream().filter(process -> process.machine().equals(machine)).toList();
  }

  public List<Machine> machines() {
    return processes.stream()
        .map(process -> new Machine(process.machine(), process.site(), process.host()))
        .distinct()
        .toList();
  }

  /** Ports for one more process. */
  ProcessSpec.Ports freePortsAt(String host) {
    PortPlan plan = host.equals(Machine.LOCAL.host()) ? PortPlan.free() : PortPlan.counting();
    return Stream.generate(() -> plan.next(Machine.LOCAL))
        .filter(ports -> hasFree(ports, host))
        .findFirst()
        .orElseThrow();
  }

  boolean hasFree(ProcessSpec.Ports ports, String host) {
    return processes.stream()
        .filter(process -> process.host().equals(host))
        .allMatch(process -> Collections.disjoint(process.ports().all(), ports.all()));
  }

  /** How much of each partition a process keeps. A disk of unknown size, 0, sets no limit. */
  public long verdictBytesAt(String process, long diskBytes) {
    long mib = settings.verdictRetentionMib();
    if (mib == Settings.HALF_THE_DISK && diskBytes > 0) {
      String machine = process(process).machine();
      long replicas =
          partitions.stream()
              .flatMap(partition -> partition.seats().stream())
              .filter(seat -> process(seat).machine().equals(machine))
              .count();
      return diskBytes / 2 / Math.max(1, replicas);
    }
    return mib > 0 ? mib << 20 : Long.MAX_VALUE;
  }

  /** This deployment with successors to one machine's processes, of the same names and ports. */
  public Deployment replacing(String machine, String newMachine, String newHost) {
    if (processesOn(machine).isEmpty()) {
      throw new BadInput("the deployment has no machine named " + machine);
    }
    Deployment after =
        withProcesses(
            process ->
                process.machine().equals(machine)
                    ? process.on(newMachine, newHost).inNextGeneration()
                    : process);
    Checks.check(after);
    return after;
  }

  public Deployment withProcesses(UnaryOperator<ProcessSpec> change) {
    return new Deployment(
        rules,
        secrets,
        digestSecret,
        settings,
        processes.stream().map(change).toList(),
        nodes,
        partitions,
        addedNodes,
        controlSeats);
  }

  public Deployment withSettings(Settings other) {
    return new Deployment(
        rules,
        secrets,
        digestSecret,
        other,
        processes,
        nodes,
        partitions,
        addedNodes,
        controlSeats);
  }

  Deployment withPlacementOf(Deployment other) {
    return new Deployment(
        rules,
        secrets,
        digestSecret,
        settings,
        other.processes,
        nodes,
        partitions,
        other.addedNodes,
        other.controlSeats);
  }

  Deployment withControlSeats(List<String> seats) {
    return new Deployment(
        rules, secrets, digestSecret, settings, processes, nodes, partitions, addedNodes, seats);
  }

  Deployment withPaths(UnaryOperator<String> change) {
    return new Deployment(
            change.apply(rules),
            change.apply(secrets),
            digestSecret,
            settings,
            processes,
            nodes,
            partitions,
            addedNodes,
            controlSeats)
        .withProcesses(process -> process.withData(change.apply(process.data())));
  }
}

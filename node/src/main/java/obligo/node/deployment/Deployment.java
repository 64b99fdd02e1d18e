package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.function.UnaryOperator;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Layout;

/**
 * The processes of a cluster, and which of them sit where. All processes read the same one, from a
 * {@link DeploymentFile}.
 *
 * @param rules the folder that holds {@code topology.json} and the rule files
 * @param secrets the folder that holds certificates and the hashes of tokens
 * @param digestSecret 16 hexadecimal digits that choose the hash functions for keys. It must stay
 *     the same for as long as the cluster lives, and ledgers should not know it
 * @param nodes in the order of the topology
 */
public record Deployment(
    String rules,
    String secrets,
    String digestSecret,
    Settings settings,
    List<ProcessSpec> processes,
    List<Node> nodes,
    List<Partition> partitions) {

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

  /** The processes that hold a participant's replicas, by seat. */
  public List<String> seats(int participant) {
    return participant < nodes.size()
        ? nodes.get(participant).seats()
        : partitions.get(participant - nodes.size()).seats();
  }

  public ProcessSpec process(String name) {
    return processes.stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new BadInput("the deployment has no process named " + name));
  }

  public List<ProcessSpec> processesOn(String machine) {
    return processes.stream().filter(process -> process.machine().equals(machine)).toList();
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
    return withProcesses(
        process ->
            process.machine().equals(machine)
                ? process.on(newMachine, newHost).inNextGeneration()
                : process);
  }

  public Deployment withProcesses(UnaryOperator<ProcessSpec> change) {
    return new Deployment(
        rules,
        secrets,
        digestSecret,
        settings,
        processes.stream().map(change).toList(),
        nodes,
        partitions);
  }

  public Deployment withSettings(Settings other) {
    return new Deployment(rules, secrets, digestSecret, other, processes, nodes, partitions);
  }

  Deployment withPaths(UnaryOperator<String> change) {
    return new Deployment(
            change.apply(rules),
            change.apply(secrets),
            digestSecret,
            settings,
            processes,
            nodes,
            partitions)
        .withProcesses(process -> process.withData(change.apply(process.data())));
  }
}

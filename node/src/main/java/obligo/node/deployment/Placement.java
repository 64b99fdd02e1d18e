package obligo.node.deployment;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.monitor.Address;
import obligo.node.deployment.Deployment.Role;

/**
 * Makes a deployment, given the machine that each node runs on. Every site gets its own partitions
 * and log processes, so that no acknowledgement and no verdict waits for another site. Log
 * processes go to the machines with the fewest processes: list machines with no nodes to give them
 * their own.
 */
public final class Placement {
  private static final int NODES_PER_PARTITION = 50;

  /** A node, and the machine that its ledger sends to. */
  public record Home(String node, Machine machine, boolean busy) {}

  private final List<Machine> machines;
  private final PortPlan ports;
  private final List<ProcessSpec> processes = new ArrayList<>();
  private final Map<Machine, Integer> load = new HashMap<>();
  private final List<Deployment.Partition> partitions = new ArrayList<>();
  private final Map<String, Integer> partitionOfNode = new HashMap<>();

  private Placement(List<Machine> machines, PortPlan ports) {
    this.machines = machines;
    this.ports = ports;
  }

  /** Everything on this machine, on free ports of the loopback address. */
  public static Deployment onThisMachine(
      String rules, List<String> nodes, Set<String> busy, Settings settings) {
    List<Machine> machines = List.of(Machine.LOCAL);
    return plan(rules, spread(nodes, busy, machines), machines, settings, PortPlan.free());
  }

  /** Deals nodes out over machines, the busy ones first so that they do not meet. */
  public static List<Home> spread(List<String> nodes, Set<String> busy, List<Machine> machines) {
    List<String> order = nodes.stream().sorted(comparing(node -> !busy.contains(node))).toList();
    return nodes.stream()
        .map(
            node ->
                new Home(
                    node, machines.get(order.indexOf(node) % machines.size()), busy.contains(node)))
        .toList();
  }

  /**
   * Places the log and the replicas of journals. Secrets go in {@code secrets} and each process's
   * data in {@code data/NAME}, beside the deployment file.
   *
   * @param homes in the order of the topology
   */
  public static Deployment plan(
      String rules, List<Home> homes, List<Machine> machines, Settings settings, PortPlan ports) {
    if (homes.isEmpty() || machines.isEmpty()) {
      throw new BadInput("a deployment needs a node and a machine");
    }
    Placement placement = new Placement(machines, ports);
    homes.forEach(home -> placement.add(home.node(), Role.NODE, home.machine(), home.busy()));
    Map<String, List<Home>> sites =
        homes.stream()
            .collect(groupingBy(home -> home.machine().site(), LinkedHashMap::new, toList()));
    sites.forEach((site, members) -> placement.addLog(site, members, sites.size() == 1 ? 2 : 1));
    Journals journals = new Journals(placement.processes, settings.journal().seats());
    List<Deployment.Node> nodes =
        homes.stream()
            .map(Home::node)
            .map(
                node ->
                    new Deployment.Node(
                        node,
                        placement.partitionOfNode.getOrDefault(node, 0),
                        journals.seats(node)))
            .toList();
    return new Deployment(
        rules,
        "secrets",
        HexFormat.of().toHexDigits(new SecureRandom().nextLong()),
        settings,
        List.copyOf(placement.processes),
        nodes,
        List.copyOf(placement.partitions));
  }

  private void addLog(String site, List<Home> members, int leastPartitions) {
    int count = Math.max(leastPartitions, Math.round(members.size() / (float) NODES_PER_PARTITION));
    List<String> logs =
        addLogProcesses(
            site,
            Math.max(Address.SEATS, Math.min(count, machines.size())),
            members.stream().anyMatch(Home::busy));
    // Busy nodes are dealt out first, so that the partitions get equal shares of them.
    List<Home> order = members.stream().sorted(comparing(home -> !home.busy())).toList();
    for (int i = 0; i < order.size(); i++) {
      partitionOfNode.put(order.get(i).node(), partitions.size() + i % count);
    }
    for (int partition = 0; partition < count; partition++) {
      partitions.add(
          new Deployment.Partition(
              IntStream.range(partition, partition + Address.SEATS)
                  .mapToObj(seat -> logs.get(seat % logs.size()))
                  .toList()));
    }
  }

  private List<String> addLogProcesses(String site, int count, boolean busy) {
    List<Machine> taken = new ArrayList<>();
    List<String> names = new ArrayList<>();
    while (names.size() < count) {
      Machine machine =
          Collections.min(
              machines,
              comparingInt((Machine candidate) -> Collections.frequency(taken, candidate))
                  .thenComparing(candidate -> !candidate.site().equals(site))
                  .thenComparingInt(candidate -> load.getOrDefault(candidate, 0)));
      taken.add(machine);
      names.add(unusedLogName());
      add(names.getLast(), Role.LOG, machine, busy);
    }
    return names;
  }

  private String unusedLogName() {
    for (int number = 0; ; number++) {
      String name = "log-" + number;
      if (processes.stream().noneMatch(process -> process.name().equals(name))) {
        return name;
      }
    }
  }

  private void add(String name, Role role, Machine machine, boolean busy) {
    load.merge(machine, busy ? 4 : 1, Integer::sum);
    processes.add(
        new ProcessSpec(
            name,
            role,
            machine.name(),
            machine.site(),
            machine.host(),
            ports.next(machine),
            "data/" + name,
            busy));
  }
}

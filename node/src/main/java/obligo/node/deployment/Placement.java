package obligo.node.deployment;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment.Role;
import obligo.transport.Address;

/**
 * Makes a deployment, given the machine that each node runs on. Every site gets its own partitions
 * and log processes. A partition is led from its own site and copied to two others, so that no
 * verdict is lost with a site. Log processes go to the machines with the least load: list machines
 * with no nodes to give them their own.
 */
public final class Placement {
  private static final int NODES_PER_PARTITION = 50;

  /** Fewer than usual are given on request only above this, where pairs of hubs cost much. */
  private static final int PARTITIONS_NEVER_SPARED = 8;

  /** As a number of partitions: as many as the number of nodes calls for. */
  public static final int USUAL_PARTITIONS = 0;

  /** From this rate on, a node's process deserves a large heap and the optimising compiler. */
  public static final double BUSY_EVENTS_PER_SECOND = 10_000;

  /** From this rate in all, so do the log's processes, though no node does. */
  private static final double BUSY_CLUSTER_EVENTS_PER_SECOND = 100_000;

  /** What a process costs when idle, as the rate of events that would cost as much. */
  private static final double IDLE_EVENTS_PER_SECOND = 10_000;

  /** A quiet process has only the quick compiler, and small batches. */
  private static final double COST_OF_A_QUIET_EVENT = 1.6;

  private static final double COST_OF_A_FURTHER_EVENT = 0.45;

  /** The room kept for a partition's leader, as a share of what the partition's nodes cost. */
  private static final double HUB_SHARE = 0.12;

  /**
   * What that grows by if every event begins a search of a group, and the most that it comes to.
   */
  private static final double SEARCHING_SHARE = 0.5;

  private static final double LARGEST_HUB_SHARE = 0.35;

  /** The room for a log process that leads no partition until another fails. */
  private static final double FOLLOWER_SHARE = 0.045;

  /** A node, the machine that its ledger sends to, and its rate, which is 0 if it is not known. */
  public record Home(String node, Machine machine, double eventsPerSecond) {
    public boolean busy() {
      return eventsPerSecond >= BUSY_EVENTS_PER_SECOND;
    }
  }

  private final List<Machine> machines;
  private final PortPlan ports;

  /** Each hub routes for every site's nodes, so all of the log is sized for the whole cluster. */
  private final boolean isLogBusy;

  private final List<ProcessSpec> processes = new ArrayList<>();
  private final Map<Machine, Double> load = new HashMap<>();
  private final List<Deployment.Partition> partitions = new ArrayList<>();
  private final Map<String, Integer> partitionOfNode = new HashMap<>();

  private Placement(List<Home> homes, List<Machine> machines, PortPlan ports) {
    this.isLogBusy =
        homes.stream().anyMatch(Home::busy)
            || homes.stream().mapToDouble(Home::eventsPerSecond).sum()
                >= BUSY_CLUSTER_EVENTS_PER_SECOND;
    this.machines = machines;
    this.ports = ports;
  }

  /** Everything on this machine, on free ports of the loopback address. */
  public static Deployment onThisMachine(
      String rules, List<String> nodes, Set<String> busy, Settings settings) {
    List<Machine> machines = List.of(Machine.LOCAL);
    return plan(rules, spread(nodes, busy, machines), machines, settings, PortPlan.free());
  }

  /** For nodes of which it is known only whether they are busy. */
  public static List<Home> spread(List<String> nodes, Set<String> busy, List<Machine> machines) {
    return spread(
        nodes,
        node -> busy.contains(node) ? BUSY_EVENTS_PER_SECOND : 0,
        machines,
        USUAL_PARTITIONS);
  }

  /** The same as the next, where few events begin searches of groups. */
  public static List<Home> spread(
      List<String> nodes,
      ToDoubleFunction<String> eventsPerSecond,
      List<Machine> machines,
      int wantedPartitions) {
    return spread(nodes, eventsPerSecond, 0, machines, wantedPartitions);
  }

  /**
   * Deals nodes out from the busiest down, first over the sites and then over each site's machines.
   * Room is kept for the log's processes.
   *
   * @param searching the share of events that begin a search of a group, which is work for hubs
   */
  public static List<Home> spread(
      List<String> nodes,
      ToDoubleFunction<String> eventsPerSecond,
      double searching,
      List<Machine> machines,
      int wantedPartitions) {
    double hubShare = Math.min(LARGEST_HUB_SHARE, HUB_SHARE + SEARCHING_SHARE * searching);
    ToDoubleFunction<String> cost = node -> cost(eventsPerSecond.applyAsDouble(node));
    List<String> order = nodes.stream().sorted(comparingDouble(cost).reversed()).toList();
    Map<String, List<Machine>> sites =
        machines.stream().collect(groupingBy(Machine::site, LinkedHashMap::new, toList()));
    Map<String, List<String>> members = new LinkedHashMap<>();
    Map<String, Double> siteLoad = new HashMap<>();
    for (String node : order) {
      String site =
          Collections.min(sites.keySet(), comparingDouble(it -> siteLoad.getOrDefault(it, 0.0)));
      siteLoad.merge(
          site, cost.applyAsDouble(node) / sites.getOrDefault(site, machines).size(), Double::sum);
      members.computeIfAbsent(site, _ -> new ArrayList<>()).add(node);
    }
    Map<String, Home> homes = new HashMap<>();
    members.forEach(
        (site, ofSite) -> {
          List<Machine> here = sites.getOrDefault(site, machines);
          double[] costs = ofSite.stream().mapToDouble(cost).toArray();
          int[] chosen =
              deal(
                  costs,
                  here.size(),
                  partitionsFor(ofSite.size(), nodes.size(), members.size(), wantedPartitions),
                  hubShare);
          for (int i = 0; i < chosen.length; i++) {
            String node = ofSite.get(i);
            homes.put(
                node, new Home(node, here.get(chosen[i]), eventsPerSecond.applyAsDouble(node)));
          }
        });
    return nodes.stream().map(homes::get).toList();
  }

  /** Gives each node of a site, in turn, the number of the machine with the least load. */
  private static int[] deal(double[] costs, int machines, int partitions, double hubShare) {
    if (machines <= Address.REPLICAS) {
      // Every machine holds every journal, so each needs as many processes to hold them in.
      return IntStream.range(0, costs.length).map(node -> node % machines).toArray();
    }
    double partitionCost = Arrays.stream(costs).sum() / partitions;
    double[] load = new double[machines];
    int logs = logProcesses(partitions, machines, machines);
    for (int replica = 0; replica < Address.REPLICAS * partitions; replica++) {
      load[replica % logs] += (replica < partitions ? hubShare : FOLLOWER_SHARE) * partitionCost;
    }
    int[] chosen = new int[costs.length];
    for (int node = 0; node < costs.length; node++) {
      chosen[node] =
          IntStream.range(0, machines).boxed().min(comparingDouble(it -> load[it])).orElseThrow();
      load[chosen[node]] += costs[node];
    }
    return chosen;
  }

  /**
   * What a node's process costs, as a rate of events. The figures were fitted to a run at full
   * size: see journal/where-the-time-goes.md.
   */
  public static double cost(double eventsPerSecond) {
    double quiet = Math.min(eventsPerSecond, BUSY_EVENTS_PER_SECOND);
    return IDLE_EVENTS_PER_SECOND
        + COST_OF_A_QUIET_EVENT * quiet
        + COST_OF_A_FURTHER_EVENT * (eventsPerSecond - quiet);
  }

  private static int partitionsFor(int nodesOfSite, int nodes, int sites, int wanted) {
    float usual = nodesOfSite / (float) NODES_PER_PARTITION;
    float least = Math.min(usual, PARTITIONS_NEVER_SPARED * nodesOfSite / (float) nodes);
    float share =
        wanted == USUAL_PARTITIONS ? usual : Math.max(least, wanted * nodesOfSite / (float) nodes);
    return Math.max(sites == 1 ? 2 : 1, Math.round(share));
  }

  /** The same as the next, with the usual number of partitions. */
  public static Deployment plan(
      String rules, List<Home> homes, List<Machine> machines, Settings settings, PortPlan ports) {
    return plan(rules, homes, machines, USUAL_PARTITIONS, settings, ports);
  }

  /**
   * Places the log and the replicas of journals. Secrets go in {@code secrets} and each process's
   * data in {@code data/NAME}, beside the deployment file.
   *
   * @param homes in the order of the topology
   * @param wantedPartitions shared among the sites, each of which rounds its share
   */
  public static Deployment plan(
      String rules,
      List<Home> homes,
      List<Machine> machines,
      int wantedPartitions,
      Settings settings,
      PortPlan ports) {
    if (homes.isEmpty() || machines.isEmpty()) {
      throw new BadInput("a deployment needs a node and a machine");
    }
    if (settings.journal() == Settings.JournalMode.SITES
        && machines.stream().map(Machine::site).distinct().count() < Address.REPLICAS) {
      throw new BadInput(
          "a journal of the kind 'sites' needs machines in three sites. One may be a --witness");
    }
    Placement placement = new Placement(homes, machines, ports);
    for (Home home : homes) {
      placement.add(home.node(), Role.NODE, home.machine(), home.busy());
      placement.load.merge(home.machine(), cost(home.eventsPerSecond()), Double::sum);
    }
    Map<String, List<Home>> sites =
        homes.stream()
            .collect(groupingBy(home -> home.machine().site(), LinkedHashMap::new, toList()));
    sites.forEach(
        (site, members) ->
            placement.addLog(
                site,
                members,
                partitionsFor(members.size(), homes.size(), sites.size(), wantedPartitions)));
    placement.addWitnesses(sites.keySet());
    List<Deployment.Partition> partitions =
        PartitionSeats.acrossSites(placement.partitions, placement.processes);
    Journals journals = new Journals(placement.processes, settings.journal());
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
        partitions);
  }

  /** The seats that each node's journal would get among these processes. */
  public static Function<String, List<String>> journalSeats(
      List<ProcessSpec> processes, Settings.JournalMode journal) {
    return new Journals(processes, journal)::seats;
  }

  private void addLog(String site, List<Home> members, int count) {
    int wanted = logProcesses(count, machinesIn(site), machines.size());
    // With three sites, no site holds two copies of a partition, so none need borrow a machine.
    boolean borrows = machines.stream().map(Machine::site).distinct().count() < Address.REPLICAS;
    List<String> logs =
        addLogProcesses(site, borrows ? wanted : (int) Math.min(wanted, machinesIn(site)));
    int stride = logs.size() == Address.REPLICAS * count ? count : 1;
    // Busy nodes are dealt out first, so that the partitions get equal shares of them.
    List<Home> order =
        members.stream().sorted(comparingDouble(Home::eventsPerSecond).reversed()).toList();
    for (int i = 0; i < order.size(); i++) {
      partitionOfNode.put(order.get(i).node(), partitions.size() + i % count);
    }
    for (int partition = 0; partition < count; partition++) {
      partitions.add(
          new Deployment.Partition(
              IntStream.iterate(partition, seat -> seat + stride)
                  .limit(Address.REPLICAS)
                  .mapToObj(seat -> logs.get(seat % logs.size()))
                  .toList()));
    }
  }

  /** Sites with no nodes get log processes too, for as long as the log is in fewer than three. */
  private void addWitnesses(Set<String> sitesWithNodes) {
    machines.stream()
        .map(Machine::site)
        .distinct()
        .filter(site -> !sitesWithNodes.contains(site))
        .limit(Math.max(0, Address.REPLICAS - sitesWithNodes.size()))
        .forEach(
            site -> addLogProcesses(site, (int) Math.min(machinesIn(site), partitions.size())));
  }

  private long machinesIn(String site) {
    return machines.stream().filter(machine -> machine.site().equals(site)).count();
  }

  /** Every replica applies every record, so each gets a process of its own where there is room. */
  private static int logProcesses(int partitions, long machinesOfSite, int allMachines) {
    return machinesOfSite >= Address.REPLICAS * (partitions + 1L)
        ? Address.REPLICAS * partitions
        : Math.max(Address.REPLICAS, Math.min(partitions, allMachines));
  }

  private List<String> addLogProcesses(String site, int count) {
    List<Machine> taken = new ArrayList<>();
    List<String> names = new ArrayList<>();
    while (names.size() < count) {
      Machine machine =
          Collections.min(
              machines,
              comparingInt((Machine candidate) -> Collections.frequency(taken, candidate))
                  .thenComparing(candidate -> !candidate.site().equals(site))
                  .thenComparingDouble(candidate -> load.getOrDefault(candidate, 0.0)));
      taken.add(machine);
      load.merge(machine, cost(0), Double::sum);
      names.add(unusedLogName());
      add(names.getLast(), Role.LOG, machine, isLogBusy);
    }
    return names;
  }

  private String unusedLogName() {
    Set<String> used = processes.stream().map(ProcessSpec::name).collect(toSet());
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "log-" + number)
        .filter(name -> !used.contains(name))
        .findFirst()
        .orElseThrow();
  }

  private void add(String name, Role role, Machine machine, boolean busy) {
    processes.add(
        new ProcessSpec(
            name,
            role,
            machine.name(),
            machine.site(),
            machine.host(),
            ports.next(machine),
            "data/" + name,
            busy,
            0));
  }
}

package obligo.node.deployment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.control.Roster;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;

/** Who sits where, both ways round. Seats are only ever added. Any thread may call it. */
public final class Seats {
  private record Known(
      Deployment deployment,
      Topology names,
      Map<String, List<Address>> held,
      Map<String, List<Address>> withStandIns) {}

  private final Layout layout;
  private final Roster roster;
  private volatile Known known;

  public Seats(Deployment deployment) {
    layout = deployment.layout();
    known = index(deployment, layout);
    roster =
        new Roster(
            deployment.nodes().stream().map(Deployment.Node::name).toList(),
            IntStream.range(0, layout.participants()).mapToObj(deployment::seats).toList(),
            controlSeats(deployment));
  }

  private static Known index(Deployment deployment, Layout layout) {
    Map<String, List<Address>> held = new HashMap<>();
    for (int participant = 0; participant < deployment.participants(); participant++) {
      List<String> seats = deployment.seats(participant);
      for (int seat = 0; seat < seats.size(); seat++) {
        held.computeIfAbsent(seats.get(seat), _ -> new ArrayList<>())
            .add(new Address(participant, seat));
      }
    }
    Topology names = deployment.names();
    Map<String, List<Address>> withStandIns = new HashMap<>();
    for (int node : names.numbers().toArray()) {
      List<String> ofItsHub = deployment.seats(layout.hubOf(node));
      for (int seat = 0; seat < ofItsHub.size(); seat++) {
        withStandIns
            .computeIfAbsent(
                ofItsHub.get(seat),
                process -> new ArrayList<>(held.getOrDefault(process, List.of())))
            .add(new Address(node, seat));
      }
    }
    held.replaceAll((_, addresses) -> List.copyOf(addresses));
    return new Known(deployment, names, held, withStandIns);
  }

  /** Learns of the nodes that have been added, and of the processes that have moved. */
  public synchronized void follow(Deployment deployment) {
    if (deployment.participants() > known.deployment.participants()) {
      known = index(deployment, layout);
    } else if (deployment.participants() == known.deployment.participants()) {
      known = new Known(deployment, known.names, known.held, known.withStandIns);
    }
  }

  /** The newest that it has followed. */
  public Deployment deployment() {
    return known.deployment;
  }

  /** The nodes that have seats, whether or not the rules have them yet. */
  public Topology names() {
    return known.names;
  }

  /** See {@link Deployment#seats}. */
  public List<String> of(int participant) {
    return known.deployment.seats(participant);
  }

  /** The processes that stand in for a node once its journal is lost: those of its partition. */
  public List<String> ofStandIn(int node) {
    return of(layout.hubOf(node));
  }

  /** As {@link #heldBy}, followed by the addresses under which the process may stand in. */
  public List<Address> heldOrStoodInForBy(String process) {
    return known.withStandIns.getOrDefault(process, heldBy(process));
  }

  /** What the control log records of the cluster. */
  public Roster roster() {
    return roster;
  }

  /**
   * The processes that hold the control log: of those that hold partitions, the first three that
   * are in different sites, and with fewer sites the first others too. A process keeps its site
   * when its machine is replaced, so these stay the same. A move writes them into the deployment.
   */
  public static List<String> controlSeats(Deployment deployment) {
    if (!deployment.controlSeats().isEmpty()) {
      return deployment.controlSeats();
    }
    List<String> logs =
        deployment.partitions().stream().flatMap(it -> it.seats().stream()).distinct().toList();
    Map<String, String> firstOfSite = new LinkedHashMap<>();
    logs.forEach(process -> firstOfSite.putIfAbsent(deployment.process(process).site(), process));
    return Stream.concat(firstOfSite.values().stream(), logs.stream())
        .distinct()
        .limit(Address.REPLICAS)
        .toList();
  }

  /** Those of the control log, and then of each partition. */
  public static List<List<String>> ofTheLog(Deployment deployment) {
    return Stream.concat(
            Stream.of(controlSeats(deployment)),
            deployment.partitions().stream().map(Deployment.Partition::seats))
        .toList();
  }

  public static List<List<String>> ofJournals(Deployment deployment) {
    return deployment.names().numbers().mapToObj(deployment::seats).toList();
  }

  /** Those of the log and of each journal. */
  public static List<List<String>> ofAllGroups(Deployment deployment) {
    return Stream.concat(
            Stream.of(controlSeats(deployment)),
            IntStream.range(0, deployment.participants()).mapToObj(deployment::seats))
        .toList();
  }

  /** The seats of one process, in an order that all processes agree on. */
  public List<Address> heldBy(String process) {
    return known.held.getOrDefault(process, List.of());
  }
}

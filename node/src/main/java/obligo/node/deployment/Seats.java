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
import obligo.transport.Address;

/** Who sits where, both ways round. It stays the same for the life of a cluster. */
public final class Seats {
  private final Deployment deployment;
  private final Roster roster;
  private final Map<String, List<Address>> held = new HashMap<>();
  private final Map<String, List<Address>> withStandIns = new HashMap<>();

  public Seats(Deployment deployment) {
    this.deployment = deployment;
    int participants = deployment.layout().participants();
    for (int participant = 0; participant < participants; participant++) {
      List<String> seats = deployment.seats(participant);
      for (int seat = 0; seat < seats.size(); seat++) {
        held.computeIfAbsent(seats.get(seat), _ -> new ArrayList<>())
            .add(new Address(participant, seat));
      }
    }
    Layout layout = deployment.layout();
    for (int node = 0; node < layout.nodes(); node++) {
      List<String> ofItsHub = deployment.seats(layout.hubOf(node));
      for (int seat = 0; seat < ofItsHub.size(); seat++) {
        withStandIns
            .computeIfAbsent(ofItsHub.get(seat), process -> new ArrayList<>(heldBy(process)))
            .add(new Address(node, seat));
      }
    }
    held.replaceAll((_, addresses) -> List.copyOf(addresses));
    roster =
        new Roster(
            deployment.nodes().stream().map(Deployment.Node::name).toList(),
            IntStream.range(0, participants).mapToObj(deployment::seats).toList(),
            controlSeats(deployment));
  }

  /** The processes that hold a participant's replicas, by seat. */
  public List<String> of(int participant) {
    return deployment.seats(participant);
  }

  /** The processes that stand in for a node once its journal is lost: those of its partition. */
  public List<String> ofStandIn(int node) {
    return deployment.partitions().get(deployment.nodes().get(node).partition()).seats();
  }

  /** As {@link #heldBy}, followed by the addresses under which the process may stand in. */
  public List<Address> heldOrStoodInForBy(String process) {
    return withStandIns.getOrDefault(process, heldBy(process));
  }

  /** What the control log records of the cluster. */
  public Roster roster() {
    return roster;
  }

  /**
   * The processes that hold the control log: of those that hold partitions, the first three that
   * are in different sites, and with fewer sites the first others too. A process keeps its site
   * when its machine is replaced, so these stay the same.
   */
  public static List<String> controlSeats(Deployment deployment) {
    List<String> logs =
        deployment.partitions().stream().flatMap(it -> it.seats().stream()).distinct().toList();
    Map<String, String> firstOfSite = new LinkedHashMap<>();
    logs.forEach(process -> firstOfSite.putIfAbsent(deployment.process(process).site(), process));
    return Stream.concat(firstOfSite.values().stream(), logs.stream())
        .distinct()
        .limit(Address.REPLICAS)
        .toList();
  }

  /** The seats of one process, in an order that all processes agree on. */
  public List<Address> heldBy(String process) {
    return held.getOrDefault(process, List.of());
  }
}

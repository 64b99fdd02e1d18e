package obligo.node.deployment;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import obligo.node.deployment.Deployment.Role;
import obligo.transport.Address;

/** Moves the followers of each partition to other sites, so that no one site holds a majority. */
final class PartitionSeats {
  /** A leader also runs the hub, which costs about as much as so many followers. */
  private static final int LOAD_OF_A_LEADER = 5;

  private final List<ProcessSpec> logs;
  private final List<String> sites;
  private final Map<String, Integer> load = new HashMap<>();

  private PartitionSeats(List<ProcessSpec> logs) {
    this.logs = logs;
    this.sites = logs.stream().map(ProcessSpec::site).distinct().toList();
  }

  /** Each partition keeps its first seat. If the log is in a single site, it keeps all three. */
  static List<Deployment.Partition> acrossSites(
      List<Deployment.Partition> partitions, List<ProcessSpec> processes) {
    var seats = new PartitionSeats(processes.stream().filter(it -> it.role() == Role.LOG).toList());
    if (seats.sites.size() == 1) {
      return List.copyOf(partitions);
    }
    List<String> leaders = partitions.stream().map(it -> it.seats().getFirst()).toList();
    leaders.forEach(leader -> seats.load.merge(leader, LOAD_OF_A_LEADER, Integer::sum));
    return leaders.stream().map(seats::ledBy).toList();
  }

  private Deployment.Partition ledBy(String name) {
    ProcessSpec leader = logs.stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
    List<ProcessSpec> seated = new ArrayList<>(List.of(leader));
    // With two sites the third seat goes beside the leader, where it spares commits the round trip.
    Comparator<ProcessSpec> best =
        comparing((ProcessSpec other) -> shares(other, seated, ProcessSpec::site))
            .thenComparing(other -> shares(other, seated, ProcessSpec::machine))
            .thenComparing(other -> !other.site().equals(leader.site()))
            .thenComparingInt(other -> load.getOrDefault(other.name(), 0))
            .thenComparingInt(other -> sitesBetween(leader, other));
    while (seated.size() < Address.REPLICAS) {
      seated.add(logs.stream().filter(other -> !seated.contains(other)).min(best).orElseThrow());
      load.merge(seated.getLast().name(), 1, Integer::sum);
    }
    return new Deployment.Partition(seated.stream().map(ProcessSpec::name).toList());
  }

  /**
   * Sites form a ring. If each prefers the next ones, equal sites get equal numbers of followers.
   */
  private int sitesBetween(ProcessSpec from, ProcessSpec to) {
    return Math.floorMod(sites.indexOf(to.site()) - sites.indexOf(from.site()), sites.size());
  }

  private static boolean shares(
      ProcessSpec process, List<ProcessSpec> others, Function<ProcessSpec, String> place) {
    return others.stream().map(place).anyMatch(place.apply(process)::equals);
  }
}

package obligo.node.deployment;

import static java.util.Comparator.comparing;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.model.BadInput;
import obligo.transport.Address;

/**
 * Chooses machines for the log's processes, so that each partition and the control log are in three
 * sites. Once some of those moves are made, it chooses the same sites for the rest.
 */
public final class LogSpread {
  /** Where there is no way, the search would otherwise try all the other partitions' ways. */
  private static final int MOST_ATTEMPTS = 100_000;

  private final Deployment deployment;
  private final List<List<String>> groups;
  private final List<String> processes;
  private final List<String> sites;
  private final Map<String, String> chosen = new HashMap<>();
  private final List<Machine> machines;

  /** The seats of the journals that must not be weakened, each with the node's own first. */
  private final List<List<String>> journals;

  private int attempts;

  private LogSpread(Deployment deployment, List<Machine> machines, List<List<String>> journals) {
    this.machines = machines;
    this.journals = journals;
    this.deployment = deployment;
    groups = Seats.ofTheLog(deployment);
    processes = groups.stream().flatMap(List::stream).distinct().toList();
    sites = sitesOf(machines);
  }

  /** The processes that must move, each with one of these machines. */
  public static Map<String, Machine> over(List<Machine> machines, Deployment deployment) {
    for (var spared : List.of(Seats.ofJournals(deployment), List.<List<String>>of())) {
      var spread = new LogSpread(deployment, machines, spared);
      if (spread.sites.size() >= Address.REPLICAS && spread.chooseSitesFrom(0)) {
        return spread.chooseMachines();
      }
    }
    throw new BadInput(
        ("the log's processes cannot be shared among the sites %s so that every partition is in"
                + " three. Give a machine in one more site with --to NAME,SITE,HOST")
            .formatted(sitesOf(machines)));
  }

  private static List<String> sitesOf(List<Machine> machines) {
    return machines.stream().map(Machine::site).distinct().sorted().toList();
  }

  private boolean chooseSitesFrom(int index) {
    if (index == processes.size()) {
      return true;
    }
    String process = processes.get(index);
    for (String site : sitesOpenTo(process)) {
      chosen.put(process, site);
      if (++attempts < MOST_ATTEMPTS && chooseSitesFrom(index + 1)) {
        return true;
      }
    }
    chosen.remove(process);
    return false;
  }

  private List<String> sitesOpenTo(String process) {
    List<String> taken =
        groups.stream()
            .filter(seats -> seats.contains(process))
            .flatMap(List::stream)
            .map(chosen::get)
            .toList();
    String own = deployment.process(process).site();
    return sites.stream()
        .filter(site -> !taken.contains(site))
        .filter(site -> journals.stream().noneMatch(seats -> wouldWeaken(seats, process, site)))
        .sorted(
            comparing((String site) -> !site.equals(own))
                .thenComparingInt(site -> Collections.frequency(chosen.values(), site)))
        .toList();
  }

  private boolean wouldWeaken(List<String> journal, String process, String site) {
    if (!journal.contains(process)) {
      return false;
    }
    long others =
        journal.stream()
            .filter(seat -> !seat.equals(process))
            .map(
                seat ->
                    processes.contains(seat) ? chosen.get(seat) : deployment.process(seat).site())
            .filter(site::equals)
            .count();
    return site.equals(deployment.process(journal.getFirst()).site())
        ? others >= machines.stream().distinct().filter(it -> it.site().equals(site)).count()
        : others > 0;
  }

  /** Whether it has, or will get, another copy of something that the process holds. */
  private boolean hasAPeer(Machine machine, String process, Map<String, Machine> moves) {
    return Seats.ofAllGroups(deployment).stream()
        .filter(seats -> seats.contains(process))
        .flatMap(List::stream)
        .anyMatch(
            peer ->
                machine.equals(moves.get(peer))
                    || machine.name().equals(deployment.process(peer).machine()));
  }

  private Map<String, Machine> chooseMachines() {
    Map<String, Machine> moves = new HashMap<>();
    for (String process : processes) {
      if (!stays(deployment.process(process))) {
        moves.put(
            process,
            machines.stream()
                .filter(machine -> machine.site().equals(chosen.get(process)))
                .min(
                    comparing((Machine it) -> hasAPeer(it, process, moves))
                        .thenComparingLong(
                            it -> staying(it) + Collections.frequency(moves.values(), it)))
                .orElseThrow());
      }
    }
    return moves;
  }

  private long staying(Machine machine) {
    return deployment.processesOn(machine.name()).stream().filter(this::stays).count();
  }

  private boolean stays(ProcessSpec process) {
    return process.site().equals(chosen.getOrDefault(process.name(), process.site()));
  }
}

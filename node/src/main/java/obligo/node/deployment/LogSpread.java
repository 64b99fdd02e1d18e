package obligo.node.deployment;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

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
  private int attempts;

  private LogSpread(Deployment deployment, List<Machine> machines) {
    this.deployment = deployment;
    groups = Seats.ofTheLog(deployment);
    processes = groups.stream().flatMap(List::stream).distinct().toList();
    sites = machines.stream().map(Machine::site).distinct().sorted().toList();
  }

  /** The processes that must move, each with one of these machines. */
  public static Map<String, Machine> over(List<Machine> machines, Deployment deployment) {
    var spread = new LogSpread(deployment, machines);
    if (spread.sites.size() < Address.REPLICAS || !spread.chooseSitesFrom(0)) {
      throw new BadInput(
          ("the log's processes cannot be shared among the sites %s so that every partition is in"
                  + " three. Give a machine in one more site with --to NAME,SITE,HOST")
              .formatted(spread.sites));
    }
    return spread.chooseAmong(machines);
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
        .sorted(
            comparing((String site) -> !site.equals(own))
                .thenComparingInt(site -> Collections.frequency(chosen.values(), site)))
        .toList();
  }

  private Map<String, Machine> chooseAmong(List<Machine> machines) {
    Map<String, Machine> moves = new HashMap<>();
    for (String process : processes) {
      if (!stays(deployment.process(process))) {
        moves.put(
            process,
            machines.stream()
                .filter(machine -> machine.site().equals(chosen.get(process)))
                .min(comparingLong(it -> staying(it) + Collections.frequency(moves.values(), it)))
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

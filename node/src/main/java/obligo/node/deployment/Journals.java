package obligo.node.deployment;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.node.deployment.Deployment.Role;
import obligo.node.deployment.Settings.JournalMode;

/**
 * Chooses the seats of journals. Nodes form threes that hold each other's journals, so a process
 * copies to only two others, and whoever takes over from a busy node is sized for it.
 */
final class Journals {
  private final List<ProcessSpec> processes;
  private final boolean spansSites;
  private final Map<String, List<String>> seats = new HashMap<>();
  private final Map<String, Integer> replicas = new HashMap<>();
  private final Map<String, Integer> unseatedOnMachine = new HashMap<>();

  Journals(List<ProcessSpec> processes, JournalMode mode) {
    this.processes = processes;
    spansSites = mode == JournalMode.SITES;
    List<ProcessSpec> nodes = processes.stream().filter(this::isUnseated).toList();
    nodes.forEach(node -> unseatedOnMachine.merge(node.machine(), 1, Integer::sum));
    for (ProcessSpec node : nodes.stream().sorted(comparing(node -> !node.busy())).toList()) {
      if (isUnseated(node)) {
        seatTogether(companyFor(node, mode.seats()));
      }
    }
  }

  List<String> seats(String node) {
    return Objects.requireNonNull(seats.get(node));
  }

  private boolean isUnseated(ProcessSpec process) {
    return process.role() == Role.NODE && !seats.containsKey(process.name());
  }

  private List<ProcessSpec> companyFor(ProcessSpec node, int size) {
    List<ProcessSpec> company = new ArrayList<>(List.of(node));
    Comparator<ProcessSpec> best =
        comparing(
                (ProcessSpec other) ->
                    company.stream().anyMatch(seated -> seated.machine().equals(other.machine())))
            .thenComparing(bySite(company, spansSites))
            .thenComparing(other -> other.role() != Role.NODE)
            .thenComparing(other -> other.busy() != node.busy())
            .thenComparingInt(other -> replicas.getOrDefault(other.name(), 0))
            .thenComparingInt(other -> -unseatedOnMachine.getOrDefault(other.machine(), 0));
    while (company.size() < size) {
      company.add(
          processes.stream().filter(other -> !company.contains(other)).min(best).orElseThrow());
    }
    return company;
  }

  /**
   * The order for the next copy after those, of which the first is the node's own. No other site
   * gets two while there is a choice, since the node would be lost with it.
   */
  static Comparator<ProcessSpec> bySite(List<ProcessSpec> seated, boolean spansSites) {
    return comparing((ProcessSpec it) -> spansSites || !it.site().equals(seated.getFirst().site()))
        .thenComparing(it -> seated.stream().map(ProcessSpec::site).anyMatch(it.site()::equals));
  }

  /** Seats the first process's journal on the company, and those of its like that have no seats. */
  private void seatTogether(List<ProcessSpec> company) {
    ProcessSpec first = company.getFirst();
    List<String> order = new ArrayList<>(company.stream().map(ProcessSpec::name).toList());
    for (ProcessSpec member : company) {
      if (isUnseated(member) && (spansSites || member.site().equals(first.site()))) {
        seats.put(member.name(), List.copyOf(order));
        order.forEach(process -> replicas.merge(process, 1, Integer::sum));
        unseatedOnMachine.merge(member.machine(), -1, Integer::sum);
      }
      order.add(order.removeFirst());
    }
  }
}

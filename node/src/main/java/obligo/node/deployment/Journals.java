package obligo.node.deployment;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.node.deployment.Deployment.Role;
import obligo.node.deployment.Settings.JournalMode;

/**
 * Chooses the seats of journals. Nodes form threes that hold each other's journals, so a process
 * copies to only two others, and whoever takes over from a busy node is sized for it.
 */
final class Journals {
  private final boolean spansSites;
  private final Map<String, List<String>> seats = new HashMap<>();
  private final Map<String, Integer> replicas = new HashMap<>();
  private final Map<String, Integer> unseatedOnMachine = new HashMap<>();
  private final Map<String, Integer> places = new HashMap<>();

  /** Processes of one kind differ only in their machines, and in how many replicas they hold. */
  private record Kind(String site, Role role, boolean busy) {
    static Kind of(ProcessSpec process) {
      return new Kind(process.site(), process.role(), process.busy());
    }
  }

  /** Of each kind, the best first. A process must be taken out while its counts change. */
  private final Map<Kind, SortedSet<ProcessSpec>> byKind = new HashMap<>();

  private final Map<String, List<ProcessSpec>> byMachine;
  private final Comparator<ProcessSpec> byLoad =
      comparingInt((ProcessSpec it) -> replicas.getOrDefault(it.name(), 0))
          .thenComparingInt(it -> -unseatedOnMachine.getOrDefault(it.machine(), 0))
          .thenComparingInt(it -> places.getOrDefault(it.name(), 0));

  Journals(List<ProcessSpec> processes, JournalMode mode) {
    byMachine = processes.stream().collect(groupingBy(ProcessSpec::machine));
    processes.forEach(process -> places.put(process.name(), places.size()));
    spansSites = mode == JournalMode.SITES;
    List<ProcessSpec> nodes = processes.stream().filter(this::isUnseated).toList();
    nodes.forEach(node -> unseatedOnMachine.merge(node.machine(), 1, Integer::sum));
    processes.forEach(process -> kindOf(process).add(process));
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
    Predicate<ProcessSpec> sharesAMachine =
        other -> company.stream().anyMatch(seated -> seated.machine().equals(other.machine()));
    Comparator<ProcessSpec> best =
        comparing(sharesAMachine::test)
            .thenComparing(bySite(company, spansSites))
            .thenComparing(other -> other.role() != Role.NODE)
            .thenComparing(other -> other.busy() != node.busy())
            .thenComparing(byLoad);
    while (company.size() < size) {
      company.add(
          firstOfEachKind(sharesAMachine.negate())
              .min(best)
              .or(() -> firstOfEachKind(other -> !company.contains(other)).min(best))
              .orElseThrow());
    }
    return company;
  }

  private Stream<ProcessSpec> firstOfEachKind(Predicate<ProcessSpec> fits) {
    return byKind.values().stream().flatMap(kind -> kind.stream().filter(fits).limit(1));
  }

  private SortedSet<ProcessSpec> kindOf(ProcessSpec process) {
    return byKind.computeIfAbsent(Kind.of(process), _ -> new TreeSet<>(byLoad));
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
    List<ProcessSpec> neighbours =
        company.stream()
            .flatMap(it -> byMachine.getOrDefault(it.machine(), List.of()).stream())
            .toList();
    neighbours.forEach(process -> kindOf(process).remove(process));
    for (ProcessSpec member : company) {
      if (isUnseated(member) && (spansSites || member.site().equals(first.site()))) {
        seats.put(member.name(), List.copyOf(order));
        order.forEach(process -> replicas.merge(process, 1, Integer::sum));
        unseatedOnMachine.merge(member.machine(), -1, Integer::sum);
      }
      order.add(order.removeFirst());
    }
    neighbours.forEach(process -> kindOf(process).add(process));
  }
}

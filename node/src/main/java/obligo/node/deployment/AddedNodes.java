package obligo.node.deployment;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.Topology;

/** Gives a node that joins a running cluster its number, its process and its seats. */
public final class AddedNodes {
  private AddedNodes() {}

  /** The deployment with one more node, whose process runs on one of its machines. */
  public static Deployment place(String name, String machine, Deployment before) {
    return place(name, machine, before, Set.of());
  }

  /**
   * The same while some processes are down. A new journal cannot start without all its replicas.
   */
  public static Deployment place(String name, String machine, Deployment before, Set<String> down) {
    Deployment after = placeAvoiding(name, machine, before, down);
    for (String seat : after.addedNodes().getLast().seats()) {
      if (down.contains(seat)) {
        throw new BadInput(
            "the journal of '%s' needs a replica at %s, which is down. Start that process, and apply again"
                .formatted(name, seat));
      }
    }
    return after;
  }

  /** The same where they are lost with their site. A journal may need one, but waits for none. */
  public static Deployment placeAvoiding(
      String name, String machine, Deployment before, Set<String> down) {
    ProcessSpec beside =
        before.processesOn(machine).stream()
            .findFirst()
            .orElseThrow(() -> new BadInput("the deployment has no machine named " + machine));
    var process =
        new ProcessSpec(
            name,
            Deployment.Role.NODE,
            machine,
            beside.site(),
            beside.host(),
            before.freePortsAt(beside.host()),
            "data/" + name,
            false,
            0);
    Layout layout = before.layout();
    int partition = layout.partitionOf(layout.participants() + before.addedNodes().size());
    List<String> seats = seatsFor(process, before, down);
    Deployment after = before.with(new Deployment.Node(name, partition, seats), process);
    Checks.check(after);
    return after;
  }

  /** The topology that an operator has written, with the numbers that its nodes have here. */
  public static Topology number(Topology written, Topology base, Deployment deployment) {
    Topology placed = deployment.names();
    int end = Math.min(base.nodes().size(), placed.nodes().size());
    for (String name : written.nodes()) {
      int number =
          placed
              .number(name)
              .orElseThrow(
                  () ->
                      new BadInput(
                          "the node '%s' is new, and the deployment file of the control log's leader has no process for it. Run './obligo rules apply' with --data, which adds one"
                              .formatted(name)));
      end = Math.max(end, number + 1);
    }
    return written.numberedAs(placed.nodes().subList(0, end));
  }

  /** Copies go to other machines, in the sites that the journal's kind asks for, to the idlest. */
  private static List<String> seatsFor(ProcessSpec own, Deployment deployment, Set<String> down) {
    Settings.JournalMode mode = deployment.settings().journal();
    boolean spansSites = mode == Settings.JournalMode.SITES;
    var seats = new Seats(deployment);
    List<ProcessSpec> chosen = new ArrayList<>(List.of(own));
    Comparator<ProcessSpec> best =
        comparing(
                (ProcessSpec it) ->
                    chosen.stream().map(ProcessSpec::machine).anyMatch(it.machine()::equals))
            .thenComparing(Journals.bySite(chosen, spansSites))
            .thenComparing(it -> down.contains(it.name()))
            .thenComparing(ProcessSpec::role)
            .thenComparingInt(it -> seats.heldBy(it.name()).size());
    while (chosen.size() < mode.seats()) {
      chosen.add(
          deployment.processes().stream()
              .filter(it -> !chosen.contains(it))
              .min(best)
              .orElseThrow());
    }
    return chosen.stream().map(ProcessSpec::name).toList();
  }
}

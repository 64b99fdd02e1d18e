package obligo.node.deployment;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import obligo.transport.Address;

/** Finds the journals that one fault would stop, though the cluster has room to avoid that. */
public record WeakJournals(Deployment deployment) {
  public List<String> warnings() {
    boolean spansSites = deployment.settings().journal() == Settings.JournalMode.SITES;
    boolean hasMachines = hasThree(ProcessSpec::machine);
    boolean hasSites = hasThree(ProcessSpec::site);
    List<String> warnings = new ArrayList<>();
    for (List<String> seats : Seats.ofJournals(deployment)) {
      ProcessSpec own = deployment.process(seats.getFirst());
      placeOfMost(seats, ProcessSpec::machine)
          .filter(_ -> hasMachines)
          .map(machine -> "on the machine " + machine)
          .or(
              () ->
                  placeOfMost(seats, ProcessSpec::site)
                      .filter(site -> hasSites && (spansSites || !site.equals(own.site())))
                      .map(site -> "in the site " + site))
          .ifPresent(
              place ->
                  warnings.add(
                      "%s has most copies of its journal %s, and would be lost with it. Move one of %s with ./obligo move"
                          .formatted(own.name(), place, seats)));
    }
    return warnings;
  }

  private boolean hasThree(Function<ProcessSpec, String> place) {
    return deployment.processes().stream().map(place).distinct().count() >= Address.REPLICAS;
  }

  private Optional<String> placeOfMost(List<String> seats, Function<ProcessSpec, String> place) {
    return SiteLoss.placeOfMost(seats, deployment, place).filter(_ -> seats.size() > 1);
  }
}

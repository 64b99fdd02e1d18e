package obligo.node.deployment;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Names what a deployment's placement takes for granted, beyond that one disk fails at a time. */
public record StorageAssumptions(Deployment deployment) {
  private static final int NAMES_TO_SHOW = 3;

  /** Sentences for an operator. There are none if every replica set is in three sites. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    if (deployment.settings().journal() == Settings.JournalMode.LOCAL) {
      lines.add("Assumed by --journal local: no node's disk is lost, since it has the only copy.");
    }
    Map<String, List<String>> byPlace = new LinkedHashMap<>();
    groups()
        .forEach(
            (name, seats) ->
                placeOfMost(seats)
                    .ifPresent(
                        place -> byPlace.computeIfAbsent(place, _ -> new ArrayList<>()).add(name)));
    byPlace.forEach(
        (place, names) ->
            lines.add(
                "Assumed: %s is never lost, since it has most copies of %s."
                    .formatted(place, some(names))));
    return lines;
  }

  private Map<String, List<String>> groups() {
    Map<String, List<String>> groups = new LinkedHashMap<>();
    groups.put("the control log", Seats.controlSeats(deployment));
    for (int number = 0; number < deployment.partitions().size(); number++) {
      groups.put("partition " + number, deployment.partitions().get(number).seats());
    }
    for (List<String> seats : Seats.ofJournals(deployment)) {
      groups.put("the journal of " + seats.getFirst(), seats);
    }
    return groups;
  }

  private Optional<String> placeOfMost(List<String> seats) {
    return mostOf(seats, ProcessSpec::machine)
        .filter(_ -> seats.size() > 1)
        .map(machine -> "the machine " + machine)
        .or(() -> mostOf(seats, ProcessSpec::site).map(site -> "the site " + site));
  }

  private Optional<String> mostOf(List<String> seats, Function<ProcessSpec, String> place) {
    return SiteLoss.placeOfMost(seats, deployment, place);
  }

  private static String some(List<String> names) {
    return names.size() <= NAMES_TO_SHOW
        ? String.join(", ", names)
        : "%s and %d more"
            .formatted(
                String.join(", ", names.subList(0, NAMES_TO_SHOW)), names.size() - NAMES_TO_SHOW);
  }
}

package obligo.cli.deploy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import obligo.cli.cluster.Connection;
import obligo.model.BadInput;
import obligo.node.deployment.Seats;
import obligo.node.report.ProcessReport;

/** Checks that the groups of some processes can do without those for a while. */
final class OtherReplicas {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int MOST_AT_ONCE = 32;
  private static final Set<String> SOUND = Set.of("following", "leading");

  private OtherReplicas() {}

  /** Throws {@link BadInput} unless all who share a group with them run, and have caught up. */
  static void requireSound(List<String> leaving, Connection cluster) {
    var reports = new Reports(cluster, PATIENCE);
    List<String> complaints =
        Seats.ofAllGroups(cluster.deployment()).stream()
            .filter(seats -> !Collections.disjoint(seats, leaving))
            .flatMap(List::stream)
            .filter(process -> !leaving.contains(process))
            .distinct()
            .map(cluster.deployment()::process)
            .gather(
                Gatherers.mapConcurrent(
                    MOST_AT_ONCE, it -> reports.complaintAbout(it, OtherReplicas::complaintIn)))
            .flatMap(Optional::stream)
            .toList();
    if (!complaints.isEmpty()) {
      throw new BadInput(
          "nothing was moved, since the other copies must all be sound: "
              + String.join("; ", complaints));
    }
  }

  private static Optional<String> complaintIn(ProcessReport report) {
    for (ProcessReport.Replica replica : report.replicas()) {
      if (replica.stopped() != null) {
        return Optional.of(replica.name() + " has stopped: " + replica.stopped());
      } else if (!SOUND.contains(replica.phase())) {
        return Optional.of(replica.name() + " is " + replica.phase());
      }
    }
    return Optional.ofNullable(report.controlLog())
        .filter(phase -> !SOUND.contains(phase))
        .map(phase -> "the control log is " + phase);
  }
}

package obligo.cli.deploy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import obligo.cli.cluster.Connection;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Seats;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;

/** Checks that the groups of some processes can do without those for a while. */
final class OtherReplicas {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int MOST_AT_ONCE = 32;
  private static final Set<String> SOUND = Set.of("following", "leading");

  private OtherReplicas() {}

  /** Throws {@link BadInput} unless all who share a group with them run, and have caught up. */
  static void requireSound(List<String> leaving, Connection cluster) {
    List<String> complaints =
        Seats.ofAllGroups(cluster.deployment()).stream()
            .filter(seats -> !Collections.disjoint(seats, leaving))
            .flatMap(List::stream)
            .filter(process -> !leaving.contains(process))
            .distinct()
            .map(cluster.deployment()::process)
            .gather(Gatherers.mapConcurrent(MOST_AT_ONCE, it -> complaintAbout(it, cluster)))
            .flatMap(Optional::stream)
            .toList();
    if (!complaints.isEmpty()) {
      throw new BadInput(
          "nothing was moved, since the other copies must all be sound: "
              + String.join("; ", complaints));
    }
  }

  private static Optional<String> complaintAbout(ProcessSpec process, Connection cluster) {
    try {
      var operator = new Operator(cluster.only(process).withPatience(PATIENCE));
      var report = ReportJson.read(operator.get("/v1/process?counters=true"), ProcessReport.class);
      return report.name().equals(process.name())
          ? complaintIn(report).map(what -> "at " + process.name() + ", " + what)
          : Optional.of(report.name() + " answers at the address of " + process.name());
    } catch (Unavailable e) {
      return Optional.of(process.name() + " does not answer (" + e.getMessage() + ")");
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

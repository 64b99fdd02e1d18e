package obligo.testbed.bench;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.cli.cluster.LocalCluster;
import obligo.model.BadInput;
import obligo.testbed.bench.drive.Assignment;
import obligo.testbed.bench.drive.Driver;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.drive.Progress;
import obligo.testbed.bench.drive.Workload;
import obligo.testbed.bench.plan.Schedule;

/**
 * A run with one driver, against a cluster on this machine.
 *
 * @param start when epoch 0 begins. If it is empty, that is as soon as it can
 */
record LocalRun(Workload workload, LocalCluster cluster, Optional<Instant> start) {
  /** Long enough to prepare the first epochs, on a JVM that has not yet compiled anything. */
  private static final Duration LEAD = Duration.ofSeconds(2);

  Part drive(List<String> named, Duration patience, Consumer<Progress> progress)
      throws IOException, InterruptedException {
    List<String> machines = Assignment.allMachines(cluster.deployment());
    try (var assignment = Assignment.open(workload, cluster.connection(), machines)) {
      workload.prepare(assignment);
      start.ifPresent(LocalRun::requireTimeUntil);
      Instant begin = start.orElse(Instant.now().plus(LEAD));
      try (var driver =
          new Driver(workload, assignment, assignment.run(begin, named), new Schedule(begin))) {
        return driver.drive(patience, progress);
      }
    }
  }

  private static void requireTimeUntil(Instant start) {
    long spare = start.getEpochSecond() - Instant.now().getEpochSecond();
    if (spare < LEAD.toSeconds()) {
      throw new BadInput(
          "--start must be at least %d s later, for the cluster to serve"
              .formatted(LEAD.toSeconds() - spare));
    }
    System.err.println("ready, " + spare + " s before the start");
  }
}

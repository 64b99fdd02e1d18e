package obligo.testbed.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import obligo.cli.cluster.LocalCluster;
import obligo.testbed.bench.drive.Assignment;
import obligo.testbed.bench.drive.Driver;
import obligo.testbed.bench.drive.Progress;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.bench.results.Results;
import obligo.testbed.workload.Meridian;

/** A run with one driver, against a cluster on this machine. */
record LocalRun(Plan plan, Meridian workload, LocalCluster cluster, Instant start) {
  /** Long enough to prepare the first epochs, on a JVM that has not yet compiled anything. */
  private static final Duration LEAD = Duration.ofSeconds(2);

  /** A run that starts as soon as it can. */
  LocalRun(Plan plan, Meridian workload, LocalCluster cluster) {
    this(plan, workload, cluster, Instant.now().plus(LEAD));
  }

  Results drive(List<String> named, Duration patience, Consumer<Progress> progress)
      throws InterruptedException {
    List<String> machines = Assignment.allMachines(cluster.deployment());
    try (var assignment = Assignment.open(workload, cluster.connection(), machines);
        var driver =
            new Driver(
                workload, assignment, assignment.run(plan, start, named), new Schedule(start))) {
      return new Results(List.of(driver.drive(patience, progress)));
    }
  }
}

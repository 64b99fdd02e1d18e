package obligo.cli.deploy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.cli.cluster.Connection;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;

/** Has processes that are to be moved hand all that they have saved to the other replicas. */
record Departures(Connection cluster) {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Throws {@link BadInput}, and has all take part again, unless each that runs stands aside. */
  void begin(List<String> leaving) {
    List<ProcessSpec> asked = new ArrayList<>();
    for (String name : leaving) {
      ProcessSpec process = cluster.deployment().process(name);
      Optional<String> absence =
          new Reports(cluster, PATIENCE).complaintAbout(process, _ -> Optional.empty());
      if (absence.isPresent()) {
        System.err.printf(
            "%s. So it hands nothing over, and its disk counts as lost, as with replace.%n",
            absence.get());
        continue;
      }
      asked.add(process);
      try {
        post(process, true);
      } catch (Refused | Unavailable e) {
        asked.forEach(this::cancel);
        throw new BadInput(
            "nothing was moved, since %s could not hand over: %s".formatted(name, e.getMessage()),
            e);
      }
    }
  }

  private void cancel(ProcessSpec process) {
    try {
      post(process, false);
    } catch (Refused | Unavailable e) {
      System.err.printf(
          "%s may stand aside until this command has been repeated: %s%n",
          process.name(), e.getMessage());
    }
  }

  private void post(ProcessSpec process, boolean isMoving) {
    var _ =
        new Operator(cluster.only(process).withPatience(PATIENCE))
            .post("/v1/process/moving", "{\"moving\": " + isMoving + "}");
  }
}

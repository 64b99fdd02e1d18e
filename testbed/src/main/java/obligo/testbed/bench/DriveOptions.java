package obligo.testbed.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import obligo.model.Topology;
import picocli.CommandLine.Option;

/** The options of the commands that drive a run. */
final class DriveOptions {
  @Option(
      names = "--split",
      paramLabel = "PLACE",
      split = ",",
      description = "Report delays apart for the instances that read these nodes or groups.")
  List<String> places = new ArrayList<>();

  @Option(
      names = "--give-up",
      paramLabel = "SECONDS",
      description =
          "After the last epoch, how long no verdict may come; all must come in four times that. Default: ${DEFAULT-VALUE}.")
  int giveUpSeconds = 30;

  Duration patience() {
    return Duration.ofSeconds(giveUpSeconds);
  }

  List<String> named(Topology topology) {
    return places.stream()
        .flatMap(
            place ->
                topology
                    .members(place)
                    .orElseThrow(() -> new BadInput("--split: no node or group is called " + place))
                    .stream())
        .distinct()
        .sorted()
        .map(topology.nodes()::get)
        .toList();
  }
}

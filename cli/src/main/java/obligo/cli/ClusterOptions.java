package obligo.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Topology;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.deployment.Timetable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that make a cluster. */
public final class ClusterOptions {
  /**
   * What local gains, why it is off and when to use it: {@link Settings#journal}, and
   * journal/delay-tail.md.
   */
  @Option(
      names = "--journal",
      paramLabel = "MODE",
      description =
          "replicated, sites or local. Default: sites with three or more sites, else replicated.")
  @Nullable JournalMode journal;

  /**
   * What it gains, why it is off and when to use it: {@link Settings#undeclaredTypes}, and
   * journal/changing-rules.md.
   */
  @Option(
      names = "--allow-undeclared",
      description = "Let events of undeclared types through, as payload.")
  boolean undeclaredTypes;

  /**
   * Spares the links their UDP sockets and handshakes: their thread took 259 ms a second at 40
   * nodes, against 274 to 290. It is off because a packet then costs 129 bytes beyond its payload,
   * and not 47 (journal/datagrams.md). Turn it on where UDP is forbidden or often lost.
   */
  @Option(names = "--no-datagrams", description = "Send all packets between monitors by TCP.")
  boolean noDatagrams;

  /**
   * What it gains, why it is off and when to use it: {@link
   * obligo.node.deployment.ProcessSpec#busy}, and journal/cold-start.md.
   */
  @Option(
      names = "--busy",
      paramLabel = "PLACE",
      description = "A node or group under heavy load, to be given a larger JVM.")
  List<String> busy = new ArrayList<>();

  @Option(
      names = "--limit",
      paramLabel = "NAME=N",
      description = "Change a limit on what a ledger may send, such as max_epoch_events=1000000.")
  Map<String, Long> limits = new LinkedHashMap<>();

  @Mixin FirstEpochOption firstEpoch = new FirstEpochOption();

  public LocalCluster start(WorkloadFolder workload, Path data)
      throws IOException, InterruptedException {
    var folder = new DataFolder(data);
    Settings base = folder.settingsOrDefault();
    Settings settings = settings(base, workload);
    if (folder.holdsCluster()) {
      Timetable born = base.timetable();
      settings =
          settings.withTimetable(born.with(firstEpoch.resuming(born.offset(), workload.ruleSet())));
    }
    return LocalCluster.start(workload, data, settings, busyNodes(workload.topology()));
  }

  public Settings settings(Settings base, WorkloadFolder workload) {
    IngestLimits changed = base.limits();
    for (var limit : limits.entrySet()) {
      changed = changed.with(IngestLimits.Limit.named(limit.getKey()), limit.getValue());
    }

    return base.withLimits(changed.check())
        .withTimetable(firstEpoch.ofANewCluster(workload))
        .withJournal(journal == null ? base.journal() : journal)
        .withUndeclaredTypes(undeclaredTypes || base.undeclaredTypes())
        .withDatagrams(!noDatagrams && base.datagrams());
  }

  public Set<String> busyNodes(Topology topology) {
    return busy.stream()
        .flatMap(
            place ->
                topology
                    .members(place)
                    .orElseThrow(() -> new BadInput("--busy: no node or group is called " + place))
                    .stream())
        .map(topology.nodes()::get)
        .collect(Collectors.toSet());
  }
}

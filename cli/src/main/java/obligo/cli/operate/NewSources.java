package obligo.cli.operate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.formats.DurableFiles;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.KafkaDuties;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleHistory;
import obligo.node.security.Secrets;
import obligo.sources.SourceStatus;
import obligo.sources.settings.SourceChange;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.Sources;
import obligo.sources.settings.Topic;

/** What {@code rules apply} does for a change of the sources, besides having it logged. */
record NewSources(WorkloadFolder workload, Optional<DataFolder> folder, Operator operator) {
  private static final Duration BETWEEN_REMINDERS = Duration.ofSeconds(30);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  static String lineOf(SourceChange change) {
    return change.addsTheNode()
        ? "+ source at %s (the time before it is a gap)".formatted(change.node())
        : "~ source at %s: %s%s"
            .formatted(
                change.node(),
                String.join(", ", change.members()),
                change.gap() ? " (its open epochs end as gaps)" : "");
  }

  /** The files of Kafka's settings that added nodes need, each of which has been checked. */
  List<Path> settingsOfAddedTopics(List<SourceChange> changes) {
    List<String> added =
        changes.stream().filter(SourceChange::addsTheNode).map(SourceChange::node).toList();
    if (added.isEmpty()) {
      return List.of();
    }
    Sources given = Sources.ofListedNodes(workload);
    List<Path> files =
        new Sources(
                added.stream()
                    .flatMap(it -> given.at(workload.topology().number(it).orElseThrow()).stream())
                    .toList(),
                List.of())
            .settingsFilesIn(workload.path());
    if (!files.isEmpty() && folder.isEmpty()) {
      throw new BadInput(
          "a new node reads a topic; give --data, with which its reader gets a token and Kafka's settings");
    }
    return files;
  }

  /** A file that the cluster has already is left as it is, since other topics may use it. */
  void keep(List<Path> settings) throws IOException {
    for (Path file : settings) {
      Path copy = Path.of(folder.orElseThrow().deployment().rules()).resolve(file.getFileName());
      if (!Files.exists(copy)) {
        DurableFiles.replaceSecret(copy, Files.readString(file));
      } else if (Files.mismatch(file, copy) >= 0) {
        throw new BadInput(
            "%s differs from %s, which other topics may use; make them alike, or give the new one another name"
                .formatted(file, copy));
      }
    }
  }

  /** Brings the cluster's folder up to date. It can be run again. */
  void saveInTheFolder() throws IOException {
    if (folder.isEmpty() || workload.sourcesJson().isEmpty()) {
      return;
    }
    Deployment deployment = folder.get().deployment();
    var own = WorkloadFolder.loadStored(Path.of(deployment.rules()));
    List<Integer> hadTopics = AppliedRules.sourcesOf(deployment, own).sources().nodesWithTopics();
    var history = ReportJson.read(operator.get(RuleHistory.PATH), RuleHistory.class);
    DataFolder.saveAppliedRules(history.state(Rulebook.of(own.ruleSet())), deployment);
    SourceHistory now = AppliedRules.sourcesOf(deployment, own);
    for (int node : now.sources().nodesWithTopics()) {
      List<String> machines =
          deployment.seats(node).stream()
              .map(deployment::process)
              .map(ProcessSpec::machine)
              .distinct()
              .toList();
      if (!hadTopics.contains(node) && machines.size() > 1) {
        Topic topic = now.at(node).orElseThrow().source().requireKafka().topic();
        System.err.printf(
            "Copy %s to every machine, and then %s and %s to %s.%n",
            Secrets.of(deployment).tokens().file(),
            new KafkaDuties(deployment, now.sources()).tokenOf(node),
            Path.of(deployment.rules(), topic.properties()),
            String.join(", ", machines));
      }
    }
  }

  /** Goes on with the wait of an {@code apply} that was interrupted. */
  void awaitTheLastChange() throws IOException, InterruptedException {
    if (folder.isEmpty() || workload.sourcesJson().isEmpty()) {
      return;
    }
    Deployment deployment = folder.get().deployment();
    var own = WorkloadFolder.loadStored(Path.of(deployment.rules()));
    Rulebook.Version last = AppliedRules.sourcesOf(deployment, own).rulebook().versions().getLast();
    awaitInForce(
        last.details().sources().nodes().stream().map(deployment.names()::name).toList(),
        last.number());
  }

  /**
   * Waits until the nodes go by that version, however long that takes. Their writers then rely on
   * it, and the old settings might pass their new records over.
   */
  void awaitInForce(List<String> nodes, int version) throws InterruptedException {
    List<String> behind = new ArrayList<>(nodes);
    long toldNanos = System.nanoTime();
    while (!behind.isEmpty()) {
      if (System.nanoTime() - toldNanos > BETWEEN_REMINDERS.toNanos()) {
        toldNanos = System.nanoTime();
        System.err.printf(
            "waiting for these nodes, which go by their old sources until they have a leader that hears of version %d: %s%n",
            version, String.join(", ", behind));
      }
      Thread.sleep(BETWEEN_LOOKS);
      for (ClusterStatus.Node node :
          ReportJson.read(operator.get("/v1/status"), ClusterStatus.class).nodes()) {
        SourceStatus source = node.source();
        if (node.closed() || (source != null && source.settingsVersion() >= version)) {
          behind.remove(node.name());
        }
      }
    }
  }
}

package obligo.cli.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Unavailable;
import obligo.control.ControlState;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.formats.PrivateFiles;
import obligo.formats.TopologyJson;
import obligo.language.FolderListing;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochTimes;
import obligo.model.EventType;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.report.RuleHistory;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.sources.settings.SourceChange;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.Sources;
import obligo.sources.topics.OffsetsAtBirth;
import tools.jackson.databind.json.JsonMapper;

/**
 * The {@code DIR} of {@code --data DIR}.
 *
 * <pre>
 * deployment.json   secrets/   data/NAME/   logs/NAME.log
 * workload/         a copy of the topology and of the rules that the cluster began with
 * rule-history.json all versions of the rules, as of the last change that was made from here
 * token             an operator's token, and
 * processes.json    the running processes: both appear once all serve, and go when they are stopped
 * </pre>
 */
public record DataFolder(Path path) {
  /** Where a deployment in this folder finds its rules. */
  public static final String WORKLOAD = "workload";

  /** The files of a workload folder that a cluster's processes read. */
  public static List<Path> filesOfWorkload(Path folder) {
    List<Path> files = new ArrayList<>();
    files.add(FolderListing.entry(folder, "topology.json"));
    files.addAll(WorkloadFolder.ruleFiles(folder));
    Stream.of(
            FolderListing.entry(folder, Sources.FILE),
            folder.resolve(OffsetsAtBirth.FILE),
            folder.resolve(AppliedRules.FILE))
        .filter(Files::exists)
        .forEach(files::add);
    return files;
  }

  public Path deploymentFile() {
    return path.resolve("deployment.json");
  }

  public Path tokenFile() {
    return path.resolve("token");
  }

  public Path processesFile() {
    return path.resolve("processes.json");
  }

  public Path ruleHistoryFile() {
    return path.resolve("rule-history.json");
  }

  /**
   * Keeps the versions of the rules where a restore finds them, though all machines be lost. A
   * failure is only reported, since the rules have changed all the same.
   */
  public void saveRuleHistory(Operator cluster) {
    try {
      DurableFiles.replaceSecret(ruleHistoryFile(), cluster.get(RuleHistory.PATH));
    } catch (IOException | Refused | Unavailable e) {
      System.err.printf(
          "%s is out of date, so a restore may miss this version. Run this command again, or make a backup: %s%n",
          ruleHistoryFile(), e.getMessage());
    }
  }

  /**
   * Keeps the versions beside the cluster's own {@code sources.json}, if it has one, with the
   * tokens that its added topics need.
   */
  public static void saveAppliedRules(ControlState control, Deployment deployment)
      throws IOException {
    Path workload = Path.of(deployment.rules());
    if (Files.exists(FolderListing.entry(workload, Sources.FILE))) {
      new AppliedRules(control.position().incarnation(), control.rulebook()).saveIn(workload);
    }
    new KafkaSetUp(deployment).issueTokens();
  }

  /** What a restore calls the deployment file until all else is written. */
  public Path draftOfDeployment() {
    return path.resolve("deployment.draft");
  }

  /** Throws for half a restore, in which a new cluster would be taken for the restored one. */
  public boolean holdsCluster() {
    try {
      if (Files.isRegularFile(path)) {
        return false;
      } else if (DurableFiles.exists(draftOfDeployment())) {
        throw new BadInput(
            path
                + " holds a restore that is under way or was cut short; if that has ended, delete the folder and restore again");
      }
      return DurableFiles.exists(deploymentFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Deployment deployment() {
    if (!holdsCluster()) {
      throw new BadInput(path + " holds no cluster; start one: ./obligo up FOLDER --data " + path);
    }
    return DeploymentFile.read(deploymentFile());
  }

  /** {@code up} withholds the token file while its cluster has halted, and needs an operator. */
  public String token() throws IOException {
    Path file = Files.exists(tokenFile()) ? tokenFile() : keptToken(deployment());
    if (!Files.exists(file)) {
      throw new BadInput(
          tokenFile() + " is not there; ./obligo up writes it once the cluster serves");
    }
    return Files.readString(file);
  }

  /** Makes the files of a new cluster, or checks that those here are for the same one. */
  Deployment prepare(WorkloadFolder workload, Settings settings, Set<String> busy)
      throws IOException {
    if (!holdsCluster()) {
      return create(
          workload, Placement.onThisMachine(WORKLOAD, workload.topology().nodes(), busy, settings));
    }
    requireSameCluster(workload.ruleSet(), settings);
    updateSources(workload);
    Deployment written = DeploymentFile.readAsWritten(deploymentFile());
    Settings wanted = written.settings().withLimits(settings.limits());
    if (!written.settings().equals(wanted)) {
      DeploymentFile.write(written.withSettings(wanted), deploymentFile());
    }
    return certified();
  }

  /**
   * Writes the files of a cluster, and returns its deployment with absolute paths. Its first epoch
   * begins now, unless its timetable has another than 0.
   */
  public Deployment create(WorkloadFolder workload, Deployment placed) throws IOException {
    Sources sources = Sources.of(workload);
    Timetable asked = placed.settings().timetable();
    long nowMs = System.currentTimeMillis();
    Settings settings = placed.settings();
    if (!sources.isEmpty()) {
      settings =
          settings.withTimetable(asked.forSources(nowMs, Sources.timesOf(workload.ruleSet())));
    } else if (asked.firstEpoch() == 0) {
      settings = settings.withTimetable(asked.beginningAt(nowMs, workload.ruleSet().epochMillis()));
    }
    settings.requireFitFor(sources);
    copy(workload);
    if (asked.firstEpoch() == 0 && !sources.nodesWithTopics().isEmpty()) {
      EpochTimes times = Sources.timesOf(workload.ruleSet());
      long bornMs = BirthTime.afterASurveyMs(path.resolve(WORKLOAD));
      settings = settings.withTimetable(asked.forSources(bornMs, times));
    }
    DeploymentFile.write(placed.withSettings(settings), deploymentFile());
    return certified();
  }

  private Deployment certified() throws IOException {
    Deployment deployment = deployment();
    Secrets.of(deployment).certifyMissing(deployment.processes());
    new KafkaSetUp(deployment).issueTokens();
    return deployment;
  }

  /** Those of the cluster that it holds, or else those of a new one. */
  public Settings settingsOrDefault() {
    return holdsCluster() ? deployment().settings() : Settings.DEFAULT;
  }

  public void writeToken(String token) throws IOException {
    DurableFiles.replaceSecret(tokenFile(), token);
  }

  /** The same token for every run, so that clients outlive a restart of the whole cluster. */
  public String operatorToken(Deployment deployment) throws IOException {
    Secrets secrets = Secrets.of(deployment);
    Path kept = keptToken(deployment);
    if (!Files.exists(kept) || secrets.tokens().check(Files.readString(kept)).isEmpty()) {
      DurableFiles.replaceSecret(kept, secrets.tokens().issue(new Grant.Operator()));
    }
    return Files.readString(kept);
  }

  private static Path keptToken(Deployment deployment) {
    return Secrets.of(deployment).folder().resolve("operator.token");
  }

  /** Clients wait for these files, so each appears whole, and the list of processes last. */
  void announce(String token, Deployment deployment, List<Processes.Child> children)
      throws IOException {
    var json = JsonMapper.shared();
    var list = json.createArrayNode();
    for (Processes.Child child : children) {
      list.addObject()
          .put("name", child.spec().name())
          .put("role", child.spec().role().name().toLowerCase(Locale.ROOT))
          .put("pid", child.process().pid())
          .put("url", child.spec().url(deployment.settings()).toString())
          .put("data", child.spec().data())
          .putPOJO("command", child.command());
    }
    writeToken(token);
    DurableFiles.replace(
        processesFile(), json.writerWithDefaultPrettyPrinter().writeValueAsString(list) + "\n");
  }

  /** So that nobody takes the files of an earlier run for a sign that this one serves. */
  void withdraw() {
    try {
      Files.deleteIfExists(processesFile());
      Files.deleteIfExists(tokenFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void delete() {
    try {
      Folders.delete(path);
    } catch (IOException e) {
      System.err.println("could not delete " + path + ": " + e.getMessage());
    }
  }

  private void copy(WorkloadFolder workload) throws IOException {
    Path copy = PrivateFiles.createFolders(path.resolve(WORKLOAD));
    DurableFiles.replace(copy.resolve("topology.json"), TopologyJson.toText(workload.topology()));
    DurableFiles.replace(
        copy.resolve("rules.obl"),
        workload.sources().stream().map(RuleFile::text).collect(joining("\n", "", "\n")));
    copySources(workload, Sources.of(workload));
  }

  private void copySources(WorkloadFolder workload, Sources sources) throws IOException {
    Path copy = path.resolve(WORKLOAD).resolve(Sources.FILE);
    Optional<String> text = workload.sourcesJson();
    copyKafkaSettings(sources.settingsFilesIn(workload.path()));
    if (text.isPresent()) {
      DurableFiles.replace(copy, text.get());
    } else {
      Files.deleteIfExists(copy);
    }
  }

  private void copyKafkaSettings(List<Path> files) throws IOException {
    for (Path file : files) {
      DurableFiles.replaceSecret(
          path.resolve(WORKLOAD).resolve(file.getFileName()), Files.readString(file));
    }
  }

  /**
   * Until sources have been applied, {@code sources.json} may change from one run to the next, as
   * far as {@link SourceChange#editThatNeedsApply} allows.
   */
  private void updateSources(WorkloadFolder given) throws IOException {
    WorkloadFolder own = WorkloadFolder.loadStored(Path.of(deployment().rules()));
    SourceHistory applied = AppliedRules.sourcesOf(deployment(), own);
    if (applied.rulebook().versions().stream().anyMatch(it -> !it.details().sources().isEmpty())) {
      keepSources(applied, given);
      return;
    }
    Sources wanted = asProcessesRead(given, own);
    Sources kept = Sources.of(own);
    if (!wanted.nodes().equals(kept.nodes())
        || !wanted.nodesWithTopics().equals(kept.nodesWithTopics())) {
      throw new BadInput(
          path
              + " holds a cluster in which other nodes have sources, or of other kinds; keep those, or use another --data");
    }
    if (kept.isEmpty()
        || SourceChange.editThatNeedsApply(
                applied.text(), given.sourcesJson().orElseThrow(), applied)
            .isEmpty()) {
      copySources(given, wanted);
    } else {
      keepSources(applied, given);
    }
  }

  private void keepSources(SourceHistory own, WorkloadFolder given) throws IOException {
    if (!given.sourcesJson().equals(Optional.of(own.text()))) {
      System.err.println(
          "resuming with the cluster's own sources; change them with ./obligo rules apply");
    }
    copyKafkaSettings(
        own.sources().topics().stream()
            .map(it -> given.path().resolve(it.properties()))
            .filter(Files::exists)
            .toList());
  }

  /** Processes read the file by the first rules, so later nodes and groups mean nothing in it. */
  private static Sources asProcessesRead(WorkloadFolder given, WorkloadFolder own) {
    try {
      return given
          .sourcesJson()
          .map(it -> Sources.fromText(it, own.ruleSet()))
          .orElse(Sources.NONE);
    } catch (BadInput e) {
      throw new BadInput(
          "%s must fit the cluster's first nodes, groups and events, in %s: %s"
              .formatted(given.path().resolve(Sources.FILE), own.path(), e.getMessage()),
          e);
    }
  }

  private static boolean isDeclared(EventType event, RuleSet rules) {
    return rules
        .schema()
        .type(event.name())
        .filter(
            now ->
                event.fields().stream()
                    .allMatch(
                        field ->
                            now.field(field.name())
                                .filter(it -> it.declared().equals(field.declared()))
                                .isPresent()))
        .isPresent();
  }

  private void requireSameCluster(RuleSet given, Settings settings) {
    Deployment deployment = deployment();
    RuleSet first = WorkloadFolder.loadStored(Path.of(deployment.rules())).ruleSet();
    if (given.topology().nodes().stream().noneMatch(deployment.names().nodes()::contains)
        || !first.schema().types().stream().allMatch(event -> isDeclared(event, given))) {
      throw new BadInput(path + " holds a cluster with other nodes or events; use another --data");
    }
    if (deployment.settings().journal() != settings.journal()) {
      String mode = deployment.settings().journal().name().toLowerCase(Locale.ROOT);
      throw new BadInput(path + " holds " + mode + " journals; keep that, or use another --data");
    }

    long firstEpoch = deployment.settings().timetable().firstEpoch();
    if (firstEpoch != settings.timetable().firstEpoch()) {
      throw new BadInput(
          path
              + " holds a cluster whose first epoch is "
              + firstEpoch
              + "; keep that, or use another --data");
    }
    if (!first.rules().equals(given.rules())
        || !first.topology().nodes().equals(given.topology().nodes())) {
      System.err.println(
          "resuming with the cluster's own rules; change them with ./obligo rules apply");
    }
  }
}

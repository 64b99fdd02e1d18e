package obligo.node.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import obligo.control.LossSurvey;
import obligo.model.Epochs;
import obligo.node.deployment.ChangingFiles;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.Depth;
import obligo.node.host.Host;
import obligo.node.report.Census;
import obligo.node.report.ClusterStatus;
import obligo.node.report.MissingVerdicts;
import obligo.node.report.ProcessReport.Lead;
import obligo.node.report.ReportJson;

/** Serves {@code accept-loss}, and asks the cluster what the lost verdicts can have rested on. */
final class LossRequests {
  private final Host host;
  private final Directory directory;
  private final Status status;

  LossRequests(Host host, Directory directory, Status status) {
    this.host = host;
    this.directory = directory;
    this.status = status;
  }

  void accept(Request request) throws IOException {
    String token = request.token();
    boolean givesUp = "true".equals(request.parameters().get("give_up"));
    // The log comes first, since a journal learns of its own loss from it.
    Optional<String> ofTheLog =
        host.acceptLossOfVerdicts(() -> survey(token).present())
            .or(
                () ->
                    host.controlLog().flatMap(log -> log.acceptLoss(() -> survey(token), givesUp)));
    // The log may be waiting for one of these to say how far it is.
    Optional<String> ofJournals = host.acceptLoss();
    Optional<String> refusal = ofTheLog.or(() -> ofJournals);
    if (refusal.isPresent()) {
      throw Problem.unavailable(refusal.get());
    }
    request.json(ReportJson.write(new MissingVerdicts(host.verdictsMissingBefore())));
  }

  /** The order matters: no verdict can be lost any more once the old machines are shut out. */
  private LossSurvey survey(String token) {
    List<String> outdated = mayHearReplacedMachines(token);
    List<String> silent = new ArrayList<>();
    long reached = 0;
    Map<Integer, Long> acknowledged = new HashMap<>();
    Deployment deployment = directory.deployment();
    var census = new Census(deployment, status.reports(deployment, Depth.GLANCE, token));
    for (ClusterStatus.Node node : census.status(Map.of()).nodes()) {
      int number = deployment.names().number(node.name()).orElseThrow();
      acknowledged.merge(
          deployment.layout().partitionOf(number),
          census.lead(number).filter(_ -> !host.isLost(number)).map(this::acknowledged).orElse(0L),
          Math::min);
      OptionalLong end = endOf(node, number);
      if (end.isEmpty()) {
        silent.add(node.name());
      } else {
        reached = Math.max(reached, host.cluster().offset().internal(end.getAsLong()));
      }
    }
    return new LossSurvey(reached, silent, outdated, acknowledged);
  }

  /** See {@link LossSurvey#acknowledged}. A journal that lacks logged epochs has gone back. */
  private long acknowledged(Lead lead) {
    if (lead.closed()) {
      return Epochs.FOREVER;
    }
    return lead.recovered() && lead.loggedThrough() <= lead.savedThrough()
        ? host.cluster().offset().internal(lead.loggedThrough()) + 1
        : 0;
  }

  /** A lost node's stand-in does not run while its partition has halted. */
  private OptionalLong endOf(ClusterStatus.Node node, int number) {
    OptionalLong told =
        node.position() == null ? OptionalLong.empty() : OptionalLong.of(node.position().epoch());
    return host.isLost(number)
        ? host.endOfLostJournal(number).stream().map(end -> Math.max(end, told.orElse(0))).findAny()
        : told;
  }

  /** Only a partition that has had other machines can still be logging verdicts somewhere else. */
  private List<String> mayHearReplacedMachines(String token) {
    Deployment deployment = directory.deployment();
    if (deployment.partitions().stream()
        .flatMap(partition -> partition.seats().stream())
        .allMatch(seat -> deployment.process(seat).generation() == 0)) {
      return List.of();
    }
    Set<String> upToDate = new HashSet<>(host.lostProcesses());
    status.reports(deployment, Depth.COUNTERS, token).stream()
        .filter(it -> Objects.equals(it.revision(), ChangingFiles.revision(deployment)))
        .forEach(it -> upToDate.add(it.name()));
    return deployment.processes().stream()
        .map(ProcessSpec::name)
        .filter(name -> !upToDate.contains(name))
        .toList();
  }
}

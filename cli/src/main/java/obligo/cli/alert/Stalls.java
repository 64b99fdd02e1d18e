package obligo.cli.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.node.report.ClusterStatus;
import obligo.node.watch.Overview;

/**
 * What is stalled, as one alert for each cause, however many instances and rules wait for it. A
 * cause must be there at two looks running, since one look may fall within a failover.
 */
final class Stalls {
  /** If this program dies, Alertmanager resolves these by itself after that long. */
  private static final long LASTS_MS = 120_000;

  private static final Map<String, String> UNREACHABLE = Map.of("alertname", "ObligoUnreachable");

  private final long mostBehindEpochs;

  /** The keys are labels. */
  private Map<Map<String, String>, Alert> seen = Map.of();

  private final Map<Map<String, String>, Alert> firing = new HashMap<>();

  Stalls(long mostBehindEpochs) {
    this.mostBehindEpochs = mostBehindEpochs;
  }

  /** What to send after this look: all that fire, and those that have just ended. */
  List<Alert> look(Overview overview, long nowMs) {
    Map<Map<String, String>, Map<String, String>> causes = new HashMap<>();
    for (Overview.Node node : overview.nodes()) {
      trouble(node)
          .ifPresent(
              trouble ->
                  causes.put(
                      Map.of("alertname", "ObligoNodeStalled", "node", node.name()),
                      annotations(node, trouble)));
    }
    for (Overview.Node node : overview.nodes()) {
      if (node.aheadEpochs() > mostBehindEpochs) {
        causes.put(
            Map.of("alertname", "ObligoLedgerAhead", "node", node.name()),
            Map.of(
                "summary",
                "The ledger of %s is %d epochs ahead of the others"
                    .formatted(node.name(), node.aheadEpochs())));
      }
    }
    for (Overview.Node node : overview.nodes()) {
      if (node.source() != null && node.source().late() != null) {
        causes.put(
            Map.of("alertname", "ObligoEventsLate", "node", node.name()),
            Map.of("summary", "At " + node.name() + ", " + node.source().late()));
      }
    }
    // When all ledgers stop together, no node falls behind another.
    List<Overview.Node> open = overview.nodes().stream().filter(node -> !node.closed()).toList();
    if (open.stream().anyMatch(Overview.Node::silent)
        && open.stream().allMatch(node -> node.silent() || trouble(node).isPresent())) {
      causes.put(
          Map.of("alertname", "ObligoLedgersSilent"),
          Map.of("summary", "No ledger is sending, so no deadline passes"));
    }
    for (var partition : overview.partitions()) {
      String number = String.valueOf(partition.partition());
      trouble(partition)
          .ifPresent(
              trouble ->
                  causes.put(
                      Map.of("alertname", "ObligoLogStalled", "partition", number),
                      Map.of("summary", "Partition " + number + " of the log has " + trouble)));
    }
    return update(causes, nowMs);
  }

  /** The same for a look that failed. What was stalled is not known to have recovered. */
  List<Alert> blind(String why, long nowMs) {
    Map<Map<String, String>, Map<String, String>> causes = new HashMap<>();
    firing.forEach((labels, alert) -> causes.put(labels, alert.annotations()));
    causes.put(UNREACHABLE, Map.of("summary", "No process answers", "description", why));
    return update(causes, nowMs);
  }

  private List<Alert> update(Map<Map<String, String>, Map<String, String>> causes, long nowMs) {
    List<Alert> alerts = new ArrayList<>();
    firing.values().stream()
        .filter(alert -> !causes.containsKey(alert.labels()))
        .forEach(alert -> alerts.add(alert.endingAt(nowMs)));
    firing.clear();
    Map<Map<String, String>, Alert> before = seen;
    seen = new HashMap<>();
    causes.forEach(
        (labels, annotations) -> {
          Alert old = before.get(labels);
          long startsMs = old == null ? nowMs : old.startsMs();
          Alert alert = new Alert(labels, annotations, startsMs, nowMs + LASTS_MS);
          seen.put(labels, alert);
          if (old != null) {
            firing.put(labels, alert);
          }
        });
    alerts.addAll(firing.values());
    return alerts;
  }

  private Optional<String> trouble(Overview.Node node) {
    Long behind = node.behindEpochs();
    if (node.servedBy() == null) {
      return Optional.of("no process serves it");
    } else if (behind == null) {
      return Optional.of("its monitor does not answer");
    }
    return behind > mostBehindEpochs
        ? Optional.of("it is " + behind + " epochs behind")
        : Optional.empty();
  }

  private static Optional<String> trouble(ClusterStatus.Partition partition) {
    if (partition.ledBy() == null) {
      return Optional.of("no leader");
    } else if (partition.progressedThrough() == null) {
      return Optional.of("no monitor that answers");
    }
    return Optional.ofNullable(partition.stopped()).map(why -> "work that waits: " + why);
  }

  private static Map<String, String> annotations(Overview.Node node, String trouble) {
    String rules = String.join(", ", node.waitingRules().keySet());
    return Map.of(
        "summary",
        node.name() + " is stalled: " + trouble,
        "waiting",
        String.valueOf(node.waiting()),
        "description",
        rules.isEmpty() ? "Nothing waits for it yet" : "Most that waits for it is of " + rules);
  }
}

package obligo.backtest;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.engine.MonitorStatus;
import obligo.language.Trigger;
import obligo.model.Layout;

/** Tells whether a cluster has logged the verdict of every instance that it will ever have. */
public final class Completion {
  private final VirtualCluster cluster;
  private final Layout layout;

  public Completion(VirtualCluster cluster) {
    this.cluster = cluster;
    this.layout = cluster.plan().layout();
  }

  public boolean reached() {
    return IntStream.range(0, layout.nodes()).allMatch(node -> cluster.journal(node).closed())
        && IntStream.range(0, layout.participants()).allMatch(this::done);
  }

  /** One line for each participant that is not done. */
  public String whatIsLeft() {
    return IntStream.range(0, layout.participants())
        .filter(participant -> !done(participant))
        .mapToObj(
            participant ->
                "%s, which must progress through epoch %d: %s"
                    .formatted(
                        cluster.nameOf(participant),
                        lastEpochOf(participant),
                        statusOf(participant).map(String::valueOf).orElse("no leader")))
        .collect(Collectors.joining("\n"));
  }

  private boolean done(int participant) {
    return statusOf(participant)
        .filter(status -> status.recovered() && status.logged() && status.openInstances() == 0)
        .filter(status -> status.progressedThrough() >= lastEpochOf(participant))
        .isPresent();
  }

  private Optional<MonitorStatus> statusOf(int participant) {
    return cluster.leader(participant).map(leader -> leader.monitor().status());
  }

  private long lastEpochOf(int participant) {
    if (!layout.isHub(participant)) {
      return cluster.offset().internal(cluster.journal(participant).wholeEpochs()) - 1;
    }
    long lastEnded =
        IntStream.range(0, layout.nodes())
            .mapToLong(
                node -> cluster.offset().internal(cluster.journal(node).position().epoch()) - 1)
            .max()
            .orElse(-1);
    boolean judgesEpochs =
        cluster.rulebook(0).versions().stream()
            .filter(version -> version.start() <= lastEnded)
            .flatMap(version -> version.ruleSet().rules().stream())
            .anyMatch(
                rule ->
                    rule.trigger() instanceof Trigger.OnEpoch
                        && layout.ownerOfGlobalRule(rule.name()) == participant);
    return judgesEpochs ? lastEnded : -1;
  }
}

package obligo.node.watch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import obligo.formats.Cursor;
import obligo.model.Position;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ClusterStatus;
import org.jspecify.annotations.Nullable;

/** Turns one look at the cluster after another into overviews. For one thread at a time. */
public final class Trends {
  private static final long KEPT_MS = 15 * 60_000;
  private static final int KEPT_SAMPLES = 600;
  private static final int RULES_NAMED = 5;

  private final Deque<Overview.Sample> samples = new ArrayDeque<>();
  private @Nullable Look last;

  public Overview add(Deployment deployment, long epochMs, ClusterStatus status, Look look) {
    Look before = last;
    last = look;
    Map<String, Double> eventsPerS = Map.of();
    if (before != null && before.atMs() < look.atMs()) {
      samples.add(look.since(before));
      eventsPerS = look.eventsPerS(before);
    }
    samples.removeIf(sample -> look.atMs() - sample.atMs() > KEPT_MS);
    if (samples.size() > KEPT_SAMPLES) {
      samples.remove();
    }
    List<Overview.Node> nodes = nodes(deployment, status, eventsPerS);
    return new Overview(
        deployment.settings().journal().name().toLowerCase(Locale.ROOT),
        epochMs,
        nodes.stream()
            .filter(node -> node.aheadEpochs() == 0)
            .map(Overview.Node::savedThrough)
            .mapToLong(Trends::orNone)
            .max()
            .orElse(-1),
        status.processes().size(),
        status.processes().stream().filter(p -> !p.up()).map(ClusterStatus.Member::name).toList(),
        nodes,
        status.partitions(),
        look.waits(),
        status.costly(),
        look.recent(status.partitions().size()).map(Cursor::toString).orElse(null),
        List.copyOf(samples));
  }

  private static long orNone(@Nullable Long epoch) {
    return epoch == null ? -1 : epoch;
  }

  private static List<Overview.Node> nodes(
      Deployment deployment, ClusterStatus status, Map<String, Double> eventsPerS) {
    Map<String, String> sites =
        deployment.processes().stream()
            .collect(Collectors.toMap(ProcessSpec::name, ProcessSpec::site));
    return status.nodes().stream()
        .map(
            node ->
                node(
                    node,
                    sites.getOrDefault(node.name(), ""),
                    eventsPerS.getOrDefault(node.name(), 0.0)))
        .toList();
  }

  private static Overview.Node node(ClusterStatus.Node node, String site, double eventsPerS) {
    Map<String, Long> rules = new LinkedHashMap<>();
    node.waiting().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(RULES_NAMED)
        .forEachOrdered(rule -> rules.put(rule.getKey(), rule.getValue()));
    Position next = node.position();
    return new Overview.Node(
        node.name(),
        site,
        node.servedBy(),
        node.closed(),
        node.silent(),
        next == null ? null : Long.valueOf(next.epoch() - 1),
        node.behindEpochs(),
        node.aheadEpochs(),
        node.openInstances(),
        Math.rint(eventsPerS * 10) / 10,
        Look.sum(node.waiting()),
        node.waitingAtLeast(),
        rules,
        node.source());
  }
}

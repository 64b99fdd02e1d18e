package obligo.node.http;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.formats.AddedTypes;
import obligo.language.Amendment;
import obligo.language.FieldsRead;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.node.deployment.Cluster;
import obligo.node.host.Depth;
import obligo.node.report.ProcessReport;

/**
 * Refuses a rule that would take a field for absent in epochs in which a node dropped it as
 * payload, because it had not heard of its declaration.
 */
record AddedFields(Cluster cluster, Status status, String token) {
  /**
   * Throws a {@link Problem} unless every node has saved all that the new and changed rules read.
   */
  void requireSavedSinceRead(Amendment change) {
    Set<String> fresh = new HashSet<>(change.difference().added());
    fresh.addAll(change.difference().changed());
    List<Rule> rules = change.next().rules();
    List<Rule> readers =
        rules.stream()
            .filter(it -> fresh.contains(it.name()) && FieldsRead.includeAnAddedOne(it))
            .toList();
    if (readers.isEmpty()) {
      return;
    } else if (!change.difference().fields().isEmpty()) {
      throw Problem.badRequest(
          "nothing was changed: nodes take '%s' for payload until they have heard of it, and the rule %s reads added fields. Apply the declaration first, and then the rule"
              .formatted(change.difference().fields().getFirst(), readers.getFirst().name()));
    }
    long savedFrom = savedEverywhereFrom(change.next());
    long earliest = AddedEvents.earliestStart(status.glance(token).nodes(), cluster);
    long[] lookBacks = cluster.lookBacksOf(change.next());
    for (Rule rule : readers) {
      long firstRead =
          Math.max(cluster.offset().firstEpoch(), earliest - lookBacks[rules.indexOf(rule)]);
      if (firstRead < savedFrom) {
        throw Problem.badRequest(
            "nothing was changed: the rule %s would read an added field before epoch %d, when a node may still have dropped it. Apply it %d epochs from now"
                .formatted(rule.name(), savedFrom, savedFrom - firstRead));
      }
    }
  }

  private long savedEverywhereFrom(RuleSet rules) {
    long digest = AddedTypes.digestOfFields(rules.schema());
    Map<Integer, Long> byNode = new HashMap<>();
    for (ProcessReport report : status.reports(cluster.seats().deployment(), Depth.GLANCE, token)) {
      for (ProcessReport.Replica replica : report.replicas()) {
        ProcessReport.Lead lead = replica.lead();
        if (lead != null && lead.knownFields().digest() == digest) {
          byNode.merge(replica.participant(), lead.knownFields().fromEpoch(), Math::max);
        }
      }
    }
    long savedFrom = 0;
    // Only a dry run has nodes without seats. They get their processes once it has passed.
    for (int node :
        rules.topology().numbers().filter(it -> !cluster.seats().of(it).isEmpty()).toArray()) {
      Long epoch = byNode.get(node);
      if (epoch == null) {
        throw Problem.unavailable(
            "nothing was changed: "
                + cluster.nameOf(node)
                + " has not said that it saves the added fields");
      }
      savedFrom = Math.max(savedFrom, epoch);
    }
    return savedFrom;
  }
}

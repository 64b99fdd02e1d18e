package obligo.node.http;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.AddedTypes;
import obligo.language.Amendment;
import obligo.language.FieldsRead;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Topology;
import obligo.node.deployment.Cluster;
import obligo.node.report.ProcessReport;
import obligo.sources.SourceStatus;
import obligo.sources.settings.Source;
import obligo.storage.KnownFields;

/**
 * Refuses a rule that would take a field for absent in epochs in which a node dropped it as
 * payload, because it had not heard of its declaration.
 */
record AddedFields(
    Cluster cluster,
    Rulebook rulebook,
    LongSupplier earliestStart,
    Supplier<List<ProcessReport>> reports) {
  /** Throws a {@link Problem} unless the new and changed rules read only what has been saved. */
  void requireSavedSinceRead(Amendment change) {
    Set<String> fresh = new HashSet<>(change.difference().added());
    fresh.addAll(change.difference().changed());
    List<Rule> rules = change.next().rules();
    List<Rule> readers =
        rules.stream()
            .filter(
                it ->
                    fresh.contains(it.name())
                        && FieldsRead.includeOneAddedAfter(rulebook.firstSchema(), it))
            .toList();
    if (readers.isEmpty()) {
      return;
    }
    for (Rule rule : readers) {
      if (FieldsRead.includeOneAddedAfter(rulebook.newest().schema(), rule)) {
        throw Problem.badRequest(
            "nothing was changed: the rule %s reads a new field, which nodes take for payload until they have heard of it. Apply the declaration first, and then the rule"
                .formatted(rule.name()));
      }
    }
    Map<Integer, KnownFields> notes = notesOfLeaders();
    long earliest = earliestStart.getAsLong();
    long[] lookBacks = cluster.lookBacksOf(change.next());
    for (Rule rule : readers) {
      long savedFrom = savedFrom(rule, change.next(), notes);
      long firstRead =
          Math.max(cluster.offset().firstEpoch(), earliest - lookBacks[rules.indexOf(rule)]);
      if (firstRead < savedFrom) {
        throw Problem.badRequest(
            "nothing was changed: the rule %s would read an added field before epoch %d, when a node may still have dropped it. Apply it %d epochs from now"
                .formatted(rule.name(), savedFrom, savedFrom - firstRead));
      }
    }
  }

  /**
   * Throws a {@link Problem} if the change adds a field while a source might take a record that
   * differs only in that for a repeat of one that an earlier release saved.
   */
  void requireThatRepeatsCanBeTold(Amendment change) {
    List<Integer> nodes =
        cluster.sources().all().stream()
            .filter(Source::tellsRecordsApartByFields)
            .flatMap(source -> source.nodes().stream())
            .toList();
    if (nodes.isEmpty()
        || change.next().schema().addedFields() == rulebook.newest().schema().addedFields()) {
      return;
    }
    Map<Integer, Boolean> hasOldIds = new HashMap<>();
    for (ProcessReport report : reports.get()) {
      for (ProcessReport.Replica replica : report.replicas()) {
        ProcessReport.Lead lead = replica.lead();
        SourceStatus source = lead == null ? null : lead.source();
        if (source != null || (lead != null && lead.closed())) {
          hasOldIds.merge(
              replica.participant(), source != null && source.hasOldIds(), Boolean::logicalOr);
        }
      }
    }
    for (int node : nodes) {
      if (!hasOldIds.containsKey(node)) {
        throw Problem.unavailable(
            "nothing was changed: %s has not said that it can tell records apart by a new field"
                .formatted(cluster.nameOf(node)));
      } else if (hasOldIds.get(node)) {
        throw Problem.badRequest(
            "nothing was changed: %s still knows ids from before the upgrade, and might drop a record that differs from one of those only in the new field. Apply it once that source has sealed for its \"repeats_within\""
                .formatted(cluster.nameOf(node)));
      }
    }
  }

  private Map<Integer, KnownFields> notesOfLeaders() {
    Map<Integer, KnownFields> byNode = new HashMap<>();
    for (ProcessReport report : reports.get()) {
      for (ProcessReport.Replica replica : report.replicas()) {
        ProcessReport.Lead lead = replica.lead();
        if (lead != null) {
          byNode.merge(
              replica.participant(),
              lead.knownFields(),
              (one, other) -> one.steps().size() > other.steps().size() ? one : other);
        }
      }
    }
    return byNode;
  }

  /** A node that a rule neither starts at nor looks at may be away. */
  private static IntStream nodesReadBy(Rule rule, Topology topology) {
    Stream<Place> ofTrigger =
        rule.trigger() instanceof Trigger.OnEvent on ? Stream.of(on.place()) : Stream.empty();
    return Stream.concat(ofTrigger, rule.formula().atoms().map(Formula.Atom::place))
        .flatMapToInt(
            place ->
                switch (place) {
                  case Place.Named named -> named.members().stream().mapToInt(it -> it);
                  case Place.Here _ -> IntStream.empty();
                  case Place.Addressed _, Place.OfBound _ -> topology.numbers();
                })
        .distinct();
  }

  private long savedFrom(Rule rule, RuleSet rules, Map<Integer, KnownFields> notes) {
    Set<Long> enough =
        rulebook.versions().stream()
            .map(version -> version.summary().schema())
            .filter(schema -> !FieldsRead.includeOneAddedAfter(schema, rule))
            .map(AddedTypes::digestOfFields)
            .collect(Collectors.toSet());
    long savedFrom = 0;
    // Only a dry run has nodes without seats. They get their processes once it has passed.
    for (int node :
        nodesReadBy(rule, rules.topology())
            .filter(it -> !cluster.seats().of(it).isEmpty())
            .toArray()) {
      OptionalLong epoch = notes.getOrDefault(node, KnownFields.NONE).heldFrom(enough::contains);
      if (epoch.isEmpty()) {
        throw Problem.unavailable(
            "nothing was changed: "
                + cluster.nameOf(node)
                + " has not said that it saves the added fields");
      }
      savedFrom = Math.max(savedFrom, epoch.getAsLong());
    }
    return savedFrom;
  }
}

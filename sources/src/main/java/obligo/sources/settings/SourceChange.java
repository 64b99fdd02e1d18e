package obligo.sources.settings;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import obligo.formats.Json;
import obligo.language.Amendment;
import obligo.language.ChangedSources;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.model.Topology;

/**
 * What a change of the rules does to one node's source.
 *
 * @param members those that differ, or none if the node is added
 * @param gap whether its open epochs end as gaps, since they may lack what the new settings would
 *     have saved
 */
public record SourceChange(String node, List<String> members, boolean gap) {
  private static final String REPEATS = "a record that was sent again could be saved twice";

  /** The members that a node keeps for life, and why. */
  private static final Map<String, String> FIXED =
      Map.of(
          "from", "its journal says how far it has come in the terms of that kind",
          "topic", "its offsets are those of its topic",
          "topics", "its offsets are those of its topics",
          "properties",
              "its offsets are those of its brokers, whose settings are changed in that file",
          "format", "each machine's reader would go over to it at another time",
          "id", REPEATS,
          "exact", REPEATS);

  /** These say nothing of what has been saved. Any member that is not named here leaves a gap. */
  private static final Set<String> HARMLESS =
      Set.of(
          "at",
          "bad",
          "forget_after",
          "idle",
          "lost_until",
          "max_ahead",
          "max_lateness",
          "max_outage",
          "max_pause",
          "registry",
          "repeats_within",
          "retry",
          "ticks");

  /**
   * What a {@code sources.json} changes, if it comes with a change of the rules.
   *
   * @param base as of the version that is changed
   * @throws BadInput if it is wrong, or a running cluster cannot go over to it
   */
  public static List<SourceChange> between(SourceHistory base, String text, Amendment change) {
    Topology topology = change.next().topology();
    Json document = Json.parse(text);
    boolean isSameText =
        !base.text().isEmpty() && document.plain().equals(Json.parse(base.text()).plain());
    if (isSameText
        && change.difference().nodes().joining().isEmpty()
        && change.difference().states().isEmpty()) {
      return List.of();
    }
    Map<Integer, SourceSettings> given = SourceHistory.read(text, change.next());
    if (!isSameText) {
      requireSameSinks(base.atBirth().text(), document);
    }
    List<SourceChange> changes = new ArrayList<>();
    for (int node : topology.members("all").orElseThrow()) {
      String name = topology.name(node);
      SourceSettings old = base.at(node).orElse(null);
      SourceSettings next = given.get(node);
      if (old != null && next != null) {
        between(name, old, next)
            .filter(it -> !isSameText || it.members.equals(List.of("at")))
            .ifPresent(changes::add);
      } else if (next != null && !base.rulebook().hasListed(name)) {
        if (base.sources().isEmpty()) {
          throw new BadInput(
              "the node '%s' cannot have a source, since this cluster began with none, and so its epochs are not tied to the clock"
                  .formatted(name));
        }
        changes.add(new SourceChange(name, List.of(), true));
      } else if (!isSameText && (old != null || next != null)) {
        throw new BadInput(
            "the node '%s' %s, and that is fixed for its life, since its %s; add a node of another name, and retire this one"
                .formatted(
                    name,
                    old == null ? "takes batches" : "has a source",
                    old == null
                        ? "ledger numbers its epochs"
                        : "open epochs hold acknowledged records"));
      }
    }
    return changes;
  }

  /**
   * Names a way in which the cluster's own file may not go from one text to another. Journals would
   * not notice an edit, so only what needs no gap may differ, or a topic, since offsets name that.
   * Once a source has been applied, the file counts only for a topic's older messages.
   */
  public static Optional<String> editThatNeedsApply(
      String earlierText, String text, SourceHistory history) {
    RuleSet first = history.atBirth().rulebook().newest();
    Map<Integer, SourceSettings> given = SourceHistory.read(text, first);
    for (var earlier : SourceHistory.read(earlierText, first).entrySet()) {
      int node = earlier.getKey();
      SourceSettings old = earlier.getValue();
      boolean counts =
          old.source().isOfATopic() || history.at(node).filter(it -> it.version() > 1).isEmpty();
      Optional<String> member =
          Optional.ofNullable(given.get(node))
              .filter(_ -> counts)
              .flatMap(next -> memberThatNeedsApply(old, next));
      if (member.isPresent()) {
        return Optional.of(
            "\"%s\" in the source of %s".formatted(member.get(), first.topology().name(node)));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> memberThatNeedsApply(SourceSettings old, SourceSettings next) {
    return membersThatDiffer(old, next).stream()
        .filter(it -> !Set.of("topic", "topics", "properties").contains(it))
        .filter(it -> leavesAGap(it, old.source(), next.source()))
        .findFirst();
  }

  /** The changes as they are logged. */
  public static ChangedSources toLog(List<SourceChange> changes, String text, Topology topology) {
    return changes.isEmpty()
        ? ChangedSources.NONE
        : new ChangedSources(
            text,
            changes.stream().map(it -> topology.number(it.node).orElseThrow()).toList(),
            changes.stream()
                .filter(it -> it.gap && !it.addsTheNode())
                .map(it -> topology.number(it.node).orElseThrow())
                .toList());
  }

  public boolean addsTheNode() {
    return members.isEmpty();
  }

  private static void requireSameSinks(String ownFile, Json given) {
    if (!sinksIn(given).equals(ownFile.isEmpty() ? List.of() : sinksIn(Json.parse(ownFile)))) {
      throw new BadInput(
          "the sinks differ from those in the cluster's workload/sources.json, which alone counts for them; change them there first, on every machine, and restart the machines one at a time");
    }
  }

  private static Object sinksIn(Json document) {
    return document.find("sinks").map(Json::plain).orElse(List.of());
  }

  private static Optional<SourceChange> between(
      String node, SourceSettings old, SourceSettings next) {
    Set<String> members = membersThatDiffer(old, next);
    for (String member : members) {
      boolean changesIds =
          old.source().tellsRecordsApartByFields() && Set.of("type", "fields").contains(member);
      if (changesIds || FIXED.containsKey(member)) {
        throw new BadInput(
            "\"%s\" cannot change in the source of %s, since %s%s; add a node with the new source, and retire this one"
                .formatted(
                    member,
                    node,
                    changesIds ? "its \"id\" is one pointer, so " : "",
                    FIXED.getOrDefault(member, REPEATS)));
      }
    }
    if (old.source().shape().id() != null && members.contains("events")) {
      requireSameOrder(node, old.written(), next.written());
    }
    boolean leavesAGap =
        members.stream().anyMatch(it -> leavesAGap(it, old.source(), next.source()));
    return Optional.of(new SourceChange(node, List.copyOf(members), leavesAGap))
        .filter(_ -> !members.isEmpty());
  }

  private static Set<String> membersThatDiffer(SourceSettings old, SourceSettings next) {
    Set<String> members = new TreeSet<>(old.written().members().keySet());
    members.addAll(next.written().members().keySet());
    members.removeIf(member -> isSame(member, old, next));
    return members;
  }

  /** Several events of one type from one record are told apart by their order. */
  private static void requireSameOrder(String node, Json old, Json next) {
    Map<String, List<Selection>> before = selectionsIn(old);
    selectionsIn(next)
        .forEach(
            (type, after) -> {
              List<Selection> earlier = before.getOrDefault(type, List.of());
              int common = Math.min(earlier.size(), after.size());
              boolean givesSeveral = after.size() > 1 || after.getFirst().each.isPresent();
              if (givesSeveral && !earlier.subList(0, common).equals(after.subList(0, common))) {
                throw new BadInput(
                    "the entries of '%s' in the source of %s must keep their order, \"when\" and \"each\", or %s; add a new entry after them"
                        .formatted(type, node, REPEATS));
              }
            });
  }

  /** What decides how many events an entry of {@code events} makes of a record. */
  private record Selection(Optional<Object> when, Optional<Object> each) {}

  private static Map<String, List<Selection>> selectionsIn(Json source) {
    return source.find("events").map(Json::elements).orElse(List.of()).stream()
        .collect(
            Collectors.groupingBy(
                entry -> entry.get("type").text(),
                Collectors.mapping(
                    entry ->
                        new Selection(
                            entry.find("when").map(Json::plain),
                            entry.find("each").map(Json::plain)),
                    Collectors.toList())));
  }

  private static boolean isSame(String member, SourceSettings old, SourceSettings next) {
    Source before = old.source();
    Source after = next.source();
    return switch (member) {
      // Only a source whose records name their nodes cares who else it serves.
      case "at" -> after.shape().node() == null || before.nodes().containsAll(after.nodes());
      case "exact" -> before.isExact() == after.isExact();
      default ->
          old.written()
              .find(member)
              .map(Json::plain)
              .equals(next.written().find(member).map(Json::plain));
    };
  }

  private static boolean leavesAGap(String member, Source before, Source after) {
    List<String> writers = before.timing().writers();
    return switch (member) {
      // An exact writer is waited for until it ends or is skipped, listed or not.
      case "writers" ->
          !before.isExact()
              && (writers.isEmpty() || !after.timing().writers().containsAll(writers));
      case "lateness" -> after.timing().latenessMs() < before.timing().latenessMs();
      case "states" -> before.shape().restatingType() != null;
      default -> !HARMLESS.contains(member);
    };
  }
}

package obligo.language;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import obligo.model.BadInput;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * What a change from one rule set to another comes to. The lists hold names, mostly of rules.
 *
 * @param declared the events that are new
 * @param fields those that are new, each after its event and a dot
 * @param states those that are new
 * @param changed those that ask something else, or ask it of other nodes
 * @param reworded those of which only the description or the labels differ
 * @param abandoned see {@link Rulebook.Version#abandoned}
 */
public record Difference(
    List<String> declared,
    List<String> fields,
    List<String> states,
    List<String> added,
    List<String> changed,
    List<String> reworded,
    List<String> removed,
    List<Group> groups,
    List<String> abandoned) {

  /** A group whose members differ. */
  public record Group(String name, List<String> joining, List<String> leaving) {}

  /**
   * Compares two rule sets.
   *
   * @throws BadInput if a running cluster cannot go from the one to the other
   */
  public static Difference between(RuleSet before, RuleSet after) {
    if (before.epochMillis() != after.epochMillis()) {
      throw new BadInput(
          "this cluster's epochs last %1$dms, and that is fixed for its life; declare: epoch %1$dms"
              .formatted(before.epochMillis()));
    }
    requireSameNumbers(before.topology(), after.topology());
    List<String> declared = newEvents(before.schema(), after.schema());
    Map<String, Rule> left = new LinkedHashMap<>();
    before.rules().forEach(rule -> left.put(rule.name(), rule));
    List<String> added = new ArrayList<>();
    List<String> changed = new ArrayList<>();
    List<String> reworded = new ArrayList<>();
    for (Rule rule : after.rules()) {
      Rule old = left.remove(rule.name());
      if (old == null) {
        added.add(rule.name());
      } else if (!old.equals(rule)) {
        (old.meansTheSameAs(rule) ? reworded : changed).add(rule.name());
      }
    }
    return new Difference(
        declared,
        newFields(before.schema(), after.schema()),
        newStates(before.states(), after.states()),
        added,
        changed,
        reworded,
        List.copyOf(left.keySet()),
        groups(before.topology(), after.topology()),
        List.of());
  }

  /** The names are sorted, so that a request that is made again has the same bytes. */
  Difference abandoning(List<String> names) {
    return new Difference(
        declared,
        fields,
        states,
        added,
        changed,
        reworded,
        removed,
        groups,
        List.copyOf(new TreeSet<>(names)));
  }

  /** The nodes that are added and retired. */
  public Group nodes() {
    return groups.stream()
        .filter(it -> it.name.equals("all"))
        .findAny()
        .orElse(new Group("all", List.of(), List.of()));
  }

  public boolean changesNothing() {
    return List.of(declared, fields, states, added, changed, reworded, removed, groups, abandoned)
        .stream()
        .allMatch(List::isEmpty);
  }

  private static List<Group> groups(Topology before, Topology after) {
    var names = new TreeSet<>(before.groups().keySet());
    names.addAll(after.groups().keySet());
    return names.stream()
        .map(name -> new Group(name, onlyIn(after, before, name), onlyIn(before, after, name)))
        .filter(group -> !group.joining.isEmpty() || !group.leaving.isEmpty())
        .toList();
  }

  private static List<String> onlyIn(Topology one, Topology other, String group) {
    Set<Integer> ofOther = new HashSet<>(other.groups().getOrDefault(group, List.of()));
    return one.groups().getOrDefault(group, List.of()).stream()
        .filter(node -> !ofOther.contains(node))
        .map(one.nodes()::get)
        .toList();
  }

  /** Journals hold events by number, and nothing of a field that was not declared. */
  private static List<String> newEvents(Schema before, Schema after) {
    for (EventType old : before.types()) {
      if (after.type(old.name()).filter(it -> it.hasAllOf(old)).isEmpty()) {
        throw new BadInput(
            ("the event '%s' is changed or missing, but journals hold it as it was declared; keep"
                    + " that, and declare the new form under another name")
                .formatted(old.name()));
      }
    }
    return after.types().stream().skip(before.types().size()).map(EventType::name).toList();
  }

  private static List<String> newFields(Schema before, Schema after) {
    List<String> names = new ArrayList<>();
    for (EventType old : before.types()) {
      List<Field> all = after.type(old.id()).fields();
      for (Field field : all.subList(old.fields().size(), all.size())) {
        if (!field.isOptional()) {
          throw new BadInput(
              "the event '%s' is changed: its saved events lack '%s', so put a ? after that field's type"
                  .formatted(old.name(), field.name()));
        }
        names.add(old.name() + "." + field.name());
      }
    }
    return names;
  }

  /** Checkpoints hold the values of a state under its name. */
  private static List<String> newStates(List<State> before, List<State> after) {
    for (State old : before) {
      if (!after.contains(old)) {
        throw new BadInput(
            ("the state '%s' is changed or missing, but nodes hold its values as it was declared; keep"
                    + " that, and declare the new form under another name")
                .formatted(old.name()));
      }
    }
    return after.stream().skip(before.size()).map(State::name).toList();
  }

  private static void requireSameNumbers(Topology before, Topology after) {
    for (int node : before.numbers().toArray()) {
      if (!after.name(node).equals(before.name(node))) {
        throw new BadInput(
            "the node '%s' has lost its number, by which it is stored; use the cluster's own deployment file"
                .formatted(before.name(node)));
      }
    }
  }
}

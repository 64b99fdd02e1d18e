package obligo.language;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import obligo.model.BadInput;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * What a change from one rule set to another comes to. The lists hold names, mostly of rules.
 *
 * @param declared the events that are new
 * @param changed those that ask something else, or ask it of other nodes
 * @param reworded those of which only the description or the labels differ
 * @param abandoned see {@link Rulebook.Version#abandoned}
 */
public record Difference(
    List<String> declared,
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
    requireSame("node", before.topology().nodes(), after.topology().nodes(), name -> name);
    List<String> declared = newEvents(before.schema(), after.schema());
    requireSame("state", before.states(), after.states(), State::name);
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
        declared, added, changed, reworded, removed, groups, List.copyOf(new TreeSet<>(names)));
  }

  public boolean changesNothing() {
    return List.of(declared, added, changed, reworded, removed, groups, abandoned).stream()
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
    return one.groups().getOrDefault(group, List.of()).stream()
        .filter(node -> !other.groups().getOrDefault(group, List.of()).contains(node))
        .map(one.nodes()::get)
        .toList();
  }

  /** Journals hold events by number, and nothing of a field that was not declared. */
  private static List<String> newEvents(Schema before, Schema after) {
    for (EventType old : before.types()) {
      if (!after.type(old.name()).equals(Optional.of(old))) {
        throw new BadInput(
            ("the event '%s' is changed or missing, but journals hold it as it was declared; keep"
                    + " that, and declare the new form under another name")
                .formatted(old.name()));
      }
    }
    return after.types().stream().skip(before.types().size()).map(EventType::name).toList();
  }

  /** Nodes travel by number, and a new state would need a past that journals have forgotten. */
  private static <T> void requireSame(
      String kind, List<T> before, List<T> after, Function<T, String> nameOf) {
    int at = 0;
    while (at < before.size() && at < after.size() && before.get(at).equals(after.get(at))) {
      at++;
    }
    if (at == before.size() && at == after.size()) {
      return;
    }
    List<String> oldNames = before.stream().map(nameOf).toList();
    boolean isNew = at < after.size() && !oldNames.contains(nameOf.apply(after.get(at)));
    throw new BadInput(
        ("the %s '%s' %s, but a running cluster keeps its %ss as they were first listed;"
                + " start another cluster for that")
            .formatted(
                kind,
                nameOf.apply((isNew ? after : before).get(at)),
                isNew ? "is new" : "is changed, moved or missing",
                kind));
  }
}

package obligo.model;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The nodes and their groups. A node's number is its place in {@link #nodes}. */
public final class Topology {
  private final List<String> nodes;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final SortedMap<String, List<Integer>> groups = new TreeMap<>();

  /** Takes names that have been checked. The group {@code all} is added. */
  public Topology(List<String> nodes, Map<String, List<String>> groups) {
    this.nodes = List.copyOf(nodes);
    nodes.forEach(node -> numbers.put(node, numbers.size()));
    groups.forEach(
        (group, members) ->
            this.groups.put(
                group, members.stream().map(node -> number(node).orElseThrow()).sorted().toList()));
    this.groups.put("all", IntStream.range(0, nodes.size()).boxed().toList());
  }

  public List<String> nodes() {
    return nodes;
  }

  public OptionalInt number(String node) {
    Integer number = numbers.get(node);
    return number == null ? OptionalInt.empty() : OptionalInt.of(number);
  }

  /** Every group's members, in ascending order. */
  public SortedMap<String, List<Integer>> groups() {
    return Collections.unmodifiableSortedMap(groups);
  }

  /** The nodes that the name of a node or of a group stands for. */
  public Optional<List<Integer>> members(String place) {
    Integer node = numbers.get(place);
    return Optional.ofNullable(node == null ? groups.get(place) : List.of(node));
  }
}

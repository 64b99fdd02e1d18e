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
  /** Stands in {@link #nodes} for the numbers that hubs have. See {@link Layout}. */
  public static final String NO_NODE = "";

  private final List<String> nodes;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final SortedMap<String, List<Integer>> groups = new TreeMap<>();

  /**
   * Takes names that have been checked. Unless the group {@code all} is given, it has every node.
   */
  public Topology(List<String> nodes, Map<String, List<String>> groups) {
    this.nodes = List.copyOf(nodes);
    numbers().forEach(node -> numbers.put(nodes.get(node), node));
    groups.forEach(
        (group, members) ->
            this.groups.put(
                group, members.stream().map(node -> number(node).orElseThrow()).sorted().toList()));
    this.groups.putIfAbsent("all", numbers().boxed().toList());
  }

  /**
   * The same nodes and groups under other numbers. Any further names are those of retired nodes.
   */
  public Topology numberedAs(List<String> names) {
    Map<String, List<String>> named = new HashMap<>();
    groups.forEach((group, members) -> named.put(group, members.stream().map(nodes::get).toList()));
    return new Topology(names, named);
  }

  /** By number, so with retired nodes and {@link #NO_NODE}. */
  public List<String> nodes() {
    return nodes;
  }

  /** Those of retired nodes too. */
  public IntStream numbers() {
    return IntStream.range(0, nodes.size()).filter(node -> !nodes.get(node).equals(NO_NODE));
  }

  /** The names of a group's members, or none if there is no such group. */
  public List<String> namesIn(String group) {
    return groups.getOrDefault(group, List.of()).stream().map(nodes::get).toList();
  }

  public String name(int node) {
    return nameAmong(nodes, node);
  }

  /** An event may name a node in an epoch whose rules are from before that node was added. */
  public static String nameAmong(List<String> nodes, int node) {
    return node < nodes.size() ? nodes.get(node) : "node " + node;
  }

  public OptionalInt number(String node) {
    Integer number = numbers.get(node);
    return number == null ? OptionalInt.empty() : OptionalInt.of(number);
  }

  /** Every group's members, in ascending order. */
  public SortedMap<String, List<Integer>> groups() {
    return Collections.unmodifiableSortedMap(groups);
  }

  /** The nodes that the name of a node or of a group stands for. Empty for a retired node. */
  public Optional<List<Integer>> members(String place) {
    Integer node = numbers.get(place);
    return node == null
        ? Optional.ofNullable(groups.get(place))
        : Optional.of(List.of(node)).filter(groups.getOrDefault("all", List.of())::containsAll);
  }
}

package obligo.sources.settings;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.Formula;
import obligo.language.Formula.EventAtom;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.language.Window;
import obligo.model.Epochs;

/**
 * Finds the windows that stop right at one event's time, and look for another whose time a
 * different clock wrote. If those clocks differ, an effect can seem to come before its cause.
 */
public final class ClockWarnings {
  /** A bound event, from whose time windows count. */
  private record Anchor(String type, List<Integer> nodes) {}

  /** Epochs, relative to an anchor's. */
  private record Reach(long from, long to) {
    static final Reach SAME_EPOCH = new Reach(0, 0);

    Reach ahead(Window window) {
      return new Reach(sum(from, window.from()), sum(to, window.to()));
    }

    Reach back(Window window) {
      return new Reach(sum(from, -window.to()), sum(to, -window.from()));
    }

    Reach with(Reach other) {
      return new Reach(Math.min(from, other.from), Math.max(to, other.to));
    }

    private static long sum(long one, long other) {
      return Math.abs(one) == Epochs.FOREVER
          ? one
          : Math.clamp(one + other, -Epochs.FOREVER, Epochs.FOREVER);
    }
  }

  private record Lookup(Anchor anchor, EventAtom atom) {}

  private final Sources sources;
  private final RuleSet rules;
  private final Anchor trigger;
  private final Map<Lookup, Reach> lookups = new LinkedHashMap<>();

  private ClockWarnings(Sources sources, RuleSet rules, Anchor trigger) {
    this.sources = sources;
    this.rules = rules;
    this.trigger = trigger;
  }

  /** A sentence for each such window, in the order of the rules. */
  public static List<String> of(Sources sources, RuleSet rules) {
    return rules.rules().stream().flatMap(rule -> of(rule, sources, rules)).distinct().toList();
  }

  private static Stream<String> of(Rule rule, Sources sources, RuleSet rules) {
    if (sources.isEmpty() || !(rule.trigger() instanceof Trigger.OnEvent on)) {
      return Stream.empty();
    }
    var trigger = new Anchor(on.type().name(), on.place().members());
    var finder = new ClockWarnings(sources, rules, trigger);
    finder.walk(rule.formula(), List.of(trigger), trigger, Reach.SAME_EPOCH);
    return finder.lookups.entrySet().stream()
        .flatMap(each -> finder.warning(rule, each.getKey(), each.getValue()));
  }

  private void walk(Formula formula, List<Anchor> bound, Anchor anchor, Reach reach) {
    switch (formula) {
      case EventAtom atom -> lookups.merge(new Lookup(anchor, atom), reach, Reach::with);
      case Formula.From(var event, var operand) ->
          walk(operand, bound, bound.get(event.depth()), Reach.SAME_EPOCH);
      case Formula.Some(var window, _, var atom, var body) -> {
        walk(atom, bound, anchor, reach.ahead(window));
        var match = new Anchor(atom.type().name(), nodesOf(atom.place()));
        walk(
            body,
            Stream.concat(bound.stream(), Stream.of(match)).toList(),
            match,
            Reach.SAME_EPOCH);
      }
      // A total moves only a little with the clocks.
      case Formula.Count _, Formula.Holds _ -> {}
      default -> formula.operands().forEach(it -> walk(it, bound, anchor, inside(formula, reach)));
    }
  }

  private static Reach inside(Formula formula, Reach reach) {
    return switch (formula) {
      case Formula.Eventually(var window, _) -> reach.ahead(window);
      case Formula.Always(var window, _) -> reach.ahead(window);
      case Formula.Until(_, var window, _) -> reach.ahead(window);
      case Formula.Unless _ -> reach.ahead(Window.UNBOUNDED);
      case Formula.Once(var window, _) -> reach.back(window);
      case Formula.Historically(var window, _) -> reach.back(window);
      case Formula.Since(_, var window, _) -> reach.back(window);
      default -> reach;
    };
  }

  private Stream<String> warning(Rule rule, Lookup lookup, Reach reach) {
    boolean beginsThere = reach.from == 0 || reach.from == 1;
    boolean endsThere = reach.to == 0 || reach.to == -1;
    if (!(beginsThere || endsThere) || !haveOtherClocks(lookup)) {
      return Stream.empty();
    }
    return Stream.of(
        "%s: %s may seem to come just %s %s, and be missed. To allow a second, look for it under %s[0,1s] too"
            .formatted(
                rule.name(),
                lookup.atom.type().name(),
                beginsThere ? "before" : "after",
                lookup.anchor.type,
                beginsThere ? "once" : "eventually"));
  }

  private boolean haveOtherClocks(Lookup lookup) {
    List<Integer> nodes = nodesOf(lookup.atom.place());
    boolean isOneNode =
        nodes.equals(lookup.anchor.nodes)
            && (nodes.size() == 1 || lookup.atom.place() instanceof Place.Here);
    return sources.all().stream()
        .filter(it -> !it.isByArrival() && !(isOneNode && it.timing().writers().size() == 1))
        .flatMap(it -> it.nodes().stream())
        .anyMatch(node -> nodes.contains(node) || lookup.anchor.nodes.contains(node));
  }

  private List<Integer> nodesOf(Place place) {
    return switch (place) {
      case Place.Named named -> named.members();
      case Place.Here _ -> trigger.nodes;
      case Place.Addressed _, Place.OfBound _ ->
          IntStream.range(0, rules.topology().nodes().size()).boxed().toList();
    };
  }
}

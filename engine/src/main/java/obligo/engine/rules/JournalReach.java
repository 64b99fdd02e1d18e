package obligo.engine.rules;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.language.LookBacks;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.model.Topology;
import obligo.planner.Plan;
import obligo.planner.RulePlan;

/** Which journals the rules can read, and how far back. In doubt, a rule can read any. */
public final class JournalReach {
  /** For the place of some triggers, the other nodes that their rules name. */
  private final Map<Place.Named, BitSet> named = new HashMap<>();

  /** The owners of rules that take a place from a field. */
  private final BitSet readAny = new BitSet();

  /** A stored instance can outlast many versions, so nothing is ever taken away. */
  public void add(Plan plan) {
    for (RulePlan rule : plan.rules()) {
      if (rule.source().trigger() instanceof Trigger.OnEvent on) {
        BitSet read = named.computeIfAbsent(on.place(), _ -> new BitSet());
        for (var lookup : Plans.allLookups(rule).toList()) {
          switch (lookup.place()) {
            case Place.Named place -> place.members().forEach(read::set);
            case Place.Here _ -> {}
            case Place.Addressed _, Place.OfBound _ -> on.place().members().forEach(readAny::set);
          }
        }
      }
    }
  }

  /** An owner's claims, with {@code FOREVER} for journals that it reads at most as its own. */
  public PerNode narrow(int owner, PerNode claims) {
    if (readAny.get(owner)) {
      return claims;
    }
    var read = new BitSet();
    named.forEach(
        (place, nodes) -> {
          if (place.members().contains(owner)) {
            read.or(nodes);
          }
        });
    return new PerNode(
        read.length(), node -> read.get(node) ? claims.of(node) : Epochs.FOREVER, Epochs.FOREVER);
  }

  /**
   * How far back each journal is kept. All keep a short look-back, so that few changes of the rules
   * wait. A node that is not listed keeps the longest, so that it can join any group.
   */
  static PerNode keptFor(Plan plan) {
    Topology topology = plan.ruleSet().topology();
    long[] ofRules = Plans.lookBacksOf(plan);
    long longest = Arrays.stream(ofRules).max().orElse(0);
    PerNode kept =
        PerNode.everywhere(
            Arrays.stream(ofRules)
                .filter(epochs -> epochs <= LookBacks.LONG_WAIT_EPOCHS)
                .reduce(0, Math::max));
    for (int rule = 0; rule < ofRules.length; rule++) {
      if (ofRules[rule] > LookBacks.LONG_WAIT_EPOCHS) {
        kept = kept.combine(lookBacksOf(plan.rules().get(rule), topology), Math::max);
      }
    }
    long[] ofNodes = new long[topology.nodes().size()];
    Arrays.fill(ofNodes, longest);
    for (int node : topology.members("all").orElseThrow()) {
      ofNodes[node] = kept.of(node);
    }
    return new PerNode(ofNodes.length, node -> ofNodes[node], longest);
  }

  /** How many epochs before its own an instance can read each journal. */
  static PerNode lookBacksOf(RulePlan rule, Topology topology) {
    long[] epochs = new long[topology.nodes().size()];
    Plans.allLookups(rule)
        .filter(lookup -> lookup.first() < 0)
        .forEach(
            lookup ->
                nodesOf(rule, lookup.place(), topology)
                    .forEach(node -> epochs[node] = Math.max(epochs[node], -lookup.first())));
    return new PerNode(epochs.length, node -> epochs[node], 0);
  }

  /** The nodes that a place of a rule can stand for. */
  public static List<Integer> nodesOf(RulePlan rule, Place place, Topology topology) {
    return switch (place) {
      case Place.Named known -> known.members();
      case Place.Here _ when rule.source().trigger() instanceof Trigger.OnEvent on ->
          on.place().members();
      default -> topology.numbers().boxed().toList();
    };
  }
}

package obligo.engine.rules;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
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
  private static final long NEVER = Long.MIN_VALUE;

  /** By the place of some triggers, a number for each place that their rules read. Empty is any. */
  private static final class Readings {
    final Map<Place.Named, Map<Optional<Place.Named>, Long>> byTriggers = new HashMap<>();

    void keepHighest(Place.Named triggers, Optional<Place.Named> read, long number) {
      byTriggers.computeIfAbsent(triggers, _ -> new HashMap<>()).merge(read, number, Math::max);
    }
  }

  /** The last epoch that is read there. A stored instance can outlast many versions. */
  private final Readings lastEpochs = new Readings();

  /** How far beyond their own epoch the newest version's instances read there, at most. */
  private Readings aheadInTheNewest = new Readings();

  private long longestLookBack;
  private int nodes;

  /** Takes the plan of the next version, which starts at that epoch. */
  public void add(Plan plan, long start) {
    aheadInTheNewest.byTriggers.forEach(
        (triggers, places) ->
            places.forEach(
                (read, ahead) ->
                    lastEpochs.keepHighest(triggers, read, Epochs.plus(start, ahead))));
    aheadInTheNewest = new Readings();
    nodes = Math.max(nodes, plan.ruleSet().topology().nodes().size());
    longestLookBack = Arrays.stream(Plans.lookBacksOf(plan)).reduce(longestLookBack, Math::max);
    for (RulePlan rule : plan.rules()) {
      if (rule.source().trigger() instanceof Trigger.OnEvent on) {
        long ahead =
            Plans.allLookups(rule).mapToLong(it -> Math.max(0, it.last())).reduce(0, Epochs::plus);
        for (var lookup : Plans.allLookups(rule).toList()) {
          switch (lookup.place()) {
            case Place.Named place ->
                aheadInTheNewest.keepHighest(on.place(), Optional.of(place), ahead);
            case Place.Here _ -> {}
            case Place.Addressed _, Place.OfBound _ ->
                aheadInTheNewest.keepHighest(on.place(), Optional.empty(), ahead);
          }
        }
      }
    }
  }

  /**
   * An owner's claims, with {@code FOREVER} for journals that it reads at most as its own, or read
   * only by earlier versions and in epochs that its claim has passed.
   */
  public PerNode narrow(int owner, PerNode claims) {
    PerNode lastRead =
        lastReadBy(owner, lastEpochs, last -> Epochs.plus(last, longestLookBack))
            .combine(lastReadBy(owner, aheadInTheNewest, _ -> Epochs.FOREVER), Math::max);
    return claims.combine(lastRead, (claim, last) -> claim <= last ? claim : Epochs.FOREVER);
  }

  private PerNode lastReadBy(int owner, Readings readings, LongUnaryOperator toEpoch) {
    long[] ofNodes = new long[nodes];
    Arrays.fill(ofNodes, NEVER);
    long ofAll = NEVER;
    for (var ofTriggers : readings.byTriggers.entrySet()) {
      if (ofTriggers.getKey().members().contains(owner)) {
        for (var reading : ofTriggers.getValue().entrySet()) {
          long epoch = toEpoch.applyAsLong(reading.getValue());
          ofAll = reading.getKey().isEmpty() ? Math.max(ofAll, epoch) : ofAll;
          for (int node : reading.getKey().map(Place.Named::members).orElse(List.of())) {
            ofNodes[node] = Math.max(ofNodes[node], epoch);
          }
        }
      }
    }
    return new PerNode(nodes, node -> ofNodes[node], NEVER)
        .combine(PerNode.everywhere(ofAll), Math::max);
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

package obligo.engine.live;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.engine.live.LiveLookup.Tabling;
import obligo.engine.rules.Plans;
import obligo.language.Place;
import obligo.logic.Formula;
import obligo.model.Epochs;
import obligo.planner.KeyPart;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Parameters;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.planner.RulePlan;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** The shapes of one version's rules at one node. Each is made when a rule first needs it. */
final class Shapes {
  /** The same values have one digest as the key of a state, and another as that of an event. */
  private record Key(List<KeyPart> parts, boolean isOfAState) {}

  /** Rules with the same formula share their outlooks, whatever its slots stand for. */
  private record Form(Formula formula, List<Tabling> slots) {}

  /** Lookups that one obligation may serve. The window is 0 to 0 for all that are near. */
  private record Alike(
      QueryName query, Key key, Place place, Parameters parameters, long first, long last) {}

  /** A window that reaches further from its instance is merged only with its equals. */
  private static final int NEAR_EPOCHS = 128;

  final Plan plan;
  final int version;
  private final Plans plans;
  private final int node;
  private final Places places;

  /** By rule. Null for one that has not been asked for since the newest version came. */
  private final @Nullable Shape[] byRule;

  private final IdentityHashMap<List<Lookup>, Shape> byLookups = new IdentityHashMap<>();
  private final Map<Form, OutlookTree> trees = new HashMap<>();
  private final OutlookTree.Workshop workshop = new OutlookTree.Workshop();
  private final Map<QueryName, Question[]> questions = new HashMap<>();
  private final Map<Alike, Ask> asks = new HashMap<>();
  private final Map<Key, Lookup> byKey = new HashMap<>();

  Shapes(LiveContext context, Places places, int version) {
    this.places = places;
    this.version = version;
    plans = context.plans();
    node = context.node();
    plan = plans.version(version);
    byRule = new Shape[plan.rules().size()];
  }

  /** Null for a rule that the live path leaves to catch-up. */
  @Nullable Shape of(int rule) {
    Shape shape = byRule[rule];
    if (shape == null && isLive(rule)) {
      RulePlan compiled = plan.rule(rule);
      // Rules with equal formulas share their list, but so do all those that read nothing.
      shape =
          compiled.lookups().isEmpty()
              ? shapeOf(compiled)
              : byLookups.computeIfAbsent(compiled.lookups(), _ -> shapeOf(compiled));
      byRule[rule] = shape;
    }
    return shape;
  }

  /** Call this when there is a new version, which may end or abandon some of these rules. */
  void followVersions() {
    Arrays.fill(byRule, null);
  }

  boolean isLive(int rule) {
    return plan.rule(rule).steps().isEmpty()
        && !plans.isAbandoned(version, rule)
        && plans.lastChance(version, rule) == Epochs.FOREVER;
  }

  private Shape shapeOf(RulePlan rule) {
    LiveLookup[] lookups = rule.lookups().stream().map(this::prepare).toArray(LiveLookup[]::new);
    if (rule.readsTrigger() || Shape.reachBack(rule.formula()) > Epochs.MAX) {
      return new Shape(rule, lookups, null);
    }
    var form = new Form(rule.formula(), Stream.of(lookups).map(LiveLookup::tabling).toList());
    OutlookTree tree =
        trees.computeIfAbsent(form, _ -> new OutlookTree(workshop, rule.formula(), lookups));
    return new Shape(rule, lookups, tree.root);
  }

  private LiveLookup prepare(Lookup lookup) {
    int[] place =
        switch (lookup.place()) {
          case Place.Here _ -> places.of(node);
          case Place.Named named -> places.of(named);
          case Place.Addressed _ -> null;
          case Place.OfBound _ -> throw new IllegalArgumentException("No later step is live");
        };
    var key = new Key(lookup.keyParts(), lookup.query() instanceof Query.States);
    boolean isNear = lookup.first() >= -NEAR_EPOCHS && lookup.last() <= NEAR_EPOCHS;
    var alike =
        new Alike(
            lookup.query().name(),
            key,
            lookup.place(),
            lookup.parameters(),
            isNear ? 0 : lookup.first(),
            isNear ? 0 : lookup.last());
    Ask ask =
        asks.computeIfAbsent(
            alike,
            _ ->
                new Ask(
                    lookup,
                    byKey.computeIfAbsent(key, _ -> lookup),
                    place,
                    questions.computeIfAbsent(lookup.query().name(), Shapes::questionsOf)));
    return new LiveLookup(
        lookup,
        ask,
        lookup.first(),
        lookup.last(),
        lookup.need(),
        lookup.isDueAtEnd(),
        tablingOf(lookup, place == null || place.length == 1));
  }

  private static Question[] questionsOf(QueryName query) {
    return Stream.of(Need.values()).map(need -> new Question(query, need)).toArray(Question[]::new);
  }

  private static Tabling tablingOf(Lookup lookup, boolean isAtOneNode) {
    return switch (lookup.query()) {
      case Query.Events _ when lookup.need().compareTo(Need.COUNTS) <= 0 ->
          lookup.isDueAtEnd() ? Tabling.TOTAL : Tabling.BY_EPOCH;
      case Query.States _ when isAtOneNode -> Tabling.STATE;
      default -> Tabling.NONE;
    };
  }
}

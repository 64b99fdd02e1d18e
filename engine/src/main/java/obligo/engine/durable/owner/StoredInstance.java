package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.engine.owner.RunningTotals;
import obligo.language.Place;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * A row of the {@link InstanceTable}, while it is being worked on: an instance, or one <b>step</b>
 * of one.
 */
final class StoredInstance {
  /** The digest of a key. */
  record Key(long high, int low) {}

  /**
   * An obligation whose key or place a match has given. It has a row of its own, so that it takes
   * its turn in the {@link StepOrder} like a new instance.
   *
   * @param lookup its template, with the place filled in and no key
   * @param floor no earlier epoch is asked about, since none can matter
   * @param nonce stands for its slot in tags. An old store may give its id to another step
   */
  record Step(InstanceId instance, Lookup lookup, Key key, long floor, int nonce) {}

  final InstanceId id;

  /** Null for an instance. */
  final @Nullable Step step;

  final int version;
  final RulePlan rule;

  /** Whether its trigger is among the {@code SharedValues}, and is read only when needed. */
  final boolean isLarge;

  private final Supplier<Event> trigger;

  /** The trigger's position in its epoch. */
  final int index;

  /** By how many epochs its trigger came late. */
  int delay;

  /** After a partition's loss: the saved events through this epoch are known to leave it open. */
  long openThrough = -1;

  /** Each names its slot in place of an obligation. */
  Matches matches = new Matches();

  /** The {@link LargeReports} that its row is a user of. */
  final Set<Values> keptReports = new ObjectArraySet<>();

  /** Those that have come since it was read, by what its matches have in their place. */
  final Map<Values, Values> newReports = new HashMap<>(0);

  /** Null until it has been folded. */
  @Nullable Residual residual;

  int matchesAfterFolding;

  /** An instance's steps. */
  List<InstanceId> steps = List.of();

  /** Whether its row is out of date. */
  boolean isChanged;

  /** Whether all its news is of new epochs, from cursors that included it already. */
  boolean hasOnlyNewEpochs;

  StoredInstance(
      InstanceId id,
      @Nullable Step step,
      int version,
      RulePlan rule,
      boolean isLarge,
      Supplier<Event> trigger,
      int index) {
    this.id = id;
    this.step = step;
    this.version = version;
    this.rule = rule;
    this.isLarge = isLarge;
    this.trigger = trigger;
    this.index = index;
  }

  Event trigger() {
    return trigger.get();
  }

  /** Whether an older cursor would bring its changes again, and no other row rests on them. */
  boolean canBeToldAgain() {
    return hasOnlyNewEpochs
        && rule.steps().isEmpty()
        && newReports.isEmpty()
        && keptReports.isEmpty();
  }

  /** Itself, or the instance that it is a step of. */
  InstanceId instance() {
    return step == null ? id : step.instance();
  }

  /** The epoch that its windows count from. */
  long anchor() {
    return instance().epoch() - delay;
  }

  List<Lookup> lookups() {
    return step == null ? rule.lookups() : List.of(step.lookup());
  }

  Lookup lookupOfMatch(int row) {
    return lookupOf(matches, row);
  }

  Lookup lookupOf(Matches all, int row) {
    return step == null ? rule.lookups().get(all.obligation(row)) : step.lookup();
  }

  Key keyOf(Lookup lookup, KeyDigest digest) {
    if (step != null) {
      return step.key();
    }
    lookup.key(trigger(), digest);
    digest.finish();
    return new Key(digest.high(), (int) digest.low());
  }

  Values argumentsOf(Lookup lookup, int owner) {
    return lookup.arguments(trigger(), owner, anchor(), index);
  }

  Formula formula() {
    return residual == null ? rule.formula() : residual.formula();
  }

  long from(Lookup lookup) {
    return Math.max(step == null ? 0 : step.floor(), anchor() + lookup.first());
  }

  long to(Lookup lookup) {
    return Epochs.plus(anchor(), lookup.last());
  }

  /** The nodes that it asks for a lookup. There are none if nothing could match. */
  List<Integer> nodesOf(Lookup lookup, int owner) {
    if (to(lookup) < from(lookup) || !lookup.isWorthAsking(trigger())) {
      return List.of();
    }
    return switch (lookup.place()) {
      case Place.Here _ -> List.of(owner);
      case Place.Addressed(var field) -> List.of((int) trigger().words()[field.slot()]);
      case Place.Named named -> named.members();
      case Place.OfBound _ -> throw new IllegalArgumentException("A template has no place");
    };
  }

  /** Drops each slot's matches before an epoch, but for the last value of a state at each node. */
  void dropMatches(IntToLongFunction keepFrom) {
    Matches all = matches;
    Long2IntMap inForce = new Long2IntOpenHashMap();
    Long2IntMap earliest = new Long2IntOpenHashMap();
    for (int row = 0; row < all.size(); row++) {
      earliest.mergeInt(all.obligation(row), row, (a, b) -> all.epoch(b) < all.epoch(a) ? b : a);
      if (all.epoch(row) < keepFrom.applyAsLong(all.obligation(row))
          && lookupOf(all, row).query() instanceof Query.States) {
        inForce.put(slotAndNode(all, row), row);
      }
    }
    keepMatches(
        row ->
            lookupOf(all, row).need() == Need.ANY
                ? earliest.get(all.obligation(row)) == row
                : (all.epoch(row) >= keepFrom.applyAsLong(all.obligation(row))
                    || inForce.getOrDefault(slotAndNode(all, row), -1) == row));
  }

  void keepMatches(IntPredicate rows) {
    Matches all = matches;
    isChanged = true;
    if (IntStream.range(0, all.size()).allMatch(rows)) {
      return; // They may be too many to have twice.
    }
    matches = new Matches();
    for (int row = 0; row < all.size(); row++) {
      if (rows.test(row)) {
        matches.add(
            all.obligation(row), all.node(row), all.epoch(row), all.value(row), all.report(row));
      }
    }
  }

  /**
   * Whether a lookup's settler may add up its matches. Its window must end with the trigger, since
   * the end of a rule or a partition's loss can cut any later epochs off.
   */
  boolean takesTotals(Lookup lookup) {
    return step == null && lookup.last() <= 0 && RunningTotals.suitASettler(rule, lookup);
  }

  /**
   * Counts it as folded if some match may be a total, since no late event can be taken from one.
   */
  void noteTotals() {
    if (residual == null
        && matches.size() > RunningTotals.KEPT_APART
        && lookups().stream()
            .anyMatch(each -> takesTotals(each) && matchesOf(each) > RunningTotals.KEPT_APART)) {
      residual = new Residual(rule.formula(), anchor());
      isChanged = true;
    }
  }

  long matchesOf(Lookup lookup) {
    return IntStream.range(0, matches.size())
        .filter(row -> matches.obligation(row) == lookup.slot())
        .count();
  }

  static long slotAndNode(Matches matches, int row) {
    return slotAndNode(matches.obligation(row), matches.node(row));
  }

  static long slotAndNode(int slot, int node) {
    return (long) slot << Integer.SIZE | node;
  }

  /** Whether it has the one match that a lookup needs, in or before an epoch. */
  boolean isSatisfied(Lookup lookup, long lastChance) {
    for (int row = 0; row < matches.size() && lookup.need() == Need.ANY; row++) {
      if (matches.obligation(row) == lookup.slot() && matches.epoch(row) <= lastChance) {
        return true;
      }
    }
    return false;
  }
}

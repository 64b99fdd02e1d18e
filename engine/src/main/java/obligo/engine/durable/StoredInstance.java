package obligo.engine.durable;

import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import obligo.language.Place;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** A row of the {@link InstanceTable}, while it is being worked on. */
final class StoredInstance {
  final InstanceId id;
  final int version;
  final RulePlan rule;

  /** Whether its trigger is among the {@link SharedValues}, and is read only when needed. */
  final boolean isLarge;

  private final Supplier<Event> trigger;

  /** The trigger's position in its epoch. */
  final int index;

  /** Each names its slot in place of an obligation. */
  Matches matches = new Matches();

  /** The {@link LargeReports} that its row is a user of. */
  final Set<Values> keptReports = new ObjectArraySet<>();

  /** Those that have come since it was read, by what its matches have in their place. */
  final Map<Values, Values> newReports = new HashMap<>(0);

  /** Null until it has been folded. */
  @Nullable Residual residual;

  int matchesAfterFolding;

  StoredInstance(
      InstanceId id,
      int version,
      RulePlan rule,
      boolean isLarge,
      Supplier<Event> trigger,
      int index) {
    this.id = id;
    this.version = version;
    this.rule = rule;
    this.isLarge = isLarge;
    this.trigger = trigger;
    this.index = index;
  }

  Event trigger() {
    return trigger.get();
  }

  Formula formula() {
    return residual == null ? rule.formula() : residual.formula();
  }

  long from(Lookup lookup) {
    return Math.max(0, id.epoch() + lookup.first());
  }

  long to(Lookup lookup) {
    return Epochs.plus(id.epoch(), lookup.last());
  }

  /** The nodes that it asks for a lookup. There are none if nothing could match. */
  List<Integer> nodesOf(Lookup lookup, int owner) {
    if (to(lookup) < 0 || !lookup.isWorthAsking(trigger())) {
      return List.of();
    }
    return switch (lookup.place()) {
      case Place.Here _ -> List.of(owner);
      case Place.Addressed(var field) -> List.of((int) trigger().words()[field.slot()]);
      case Place.Named named -> named.members();
      case Place.OfBound _ -> throw new IllegalArgumentException("No later step is stored");
    };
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

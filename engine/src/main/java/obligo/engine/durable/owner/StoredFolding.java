package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import obligo.engine.owner.RunningTotals;
import obligo.engine.paths.PathMeter;
import obligo.engine.paths.WorkPath;
import obligo.engine.rules.Plans;
import obligo.logic.Facts;
import obligo.logic.Residual;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stored instance's row small: it drops the matches that are spent, and adds up others.
 *
 * <p>A dropped match reads as none, so a folded instance may be judged only by its residual. Only
 * slots that are counted or summarized get totals, and each node keeps its own.
 */
final class StoredFolding {
  private record Match(int slot, int node, long epoch, int position) {}

  private StoredFolding() {}

  /** The facts must be the instance's own. */
  static Residual residualOf(StoredInstance instance, Facts facts) {
    List<@Nullable RunningTotals> totals = totalsOf(instance);
    Matches matches = instance.matches;
    var counts = new Long2IntOpenHashMap();
    long[] last = new long[totals.size()];
    for (int row = 0; row < matches.size(); row++) {
      int slot = matches.obligation(row);
      // No row says whether it is a total, but the first ones of a node never are.
      if (totals.get(slot) != null
          && counts.addTo(StoredInstance.slotAndNode(matches, row), 1)
              >= RunningTotals.KEPT_APART) {
        last[slot] = Math.max(last[slot], matches.epoch(row));
        facts.totalled(slot, last[slot]);
      }
    }
    return Residual.of(instance.formula(), instance.anchor(), facts);
  }

  /** If it has no steps, the facts are spoilt. */
  static void fold(StoredInstance instance, StoredFacts known, PathMeter paths) {
    Residual residual = residualOf(instance, known.facts);
    long[] keepFrom = residual.keepFrom(known.facts);
    instance.residual = residual;
    instance.dropMatches(slot -> keepFrom[slot]);
    known.steps.forEach(step -> step.row().dropMatches(_ -> keepFrom[step.slot()]));
    dropSpent(instance, residual, known);
    if (known.steps.isEmpty()) {
      known.releaseFacts(); // To add up takes about as much heap as those.
    }
    List<@Nullable RunningTotals> totals = totalsOf(instance);
    int before = instance.matches.size();
    instance.matches = RunningTotals.addUp(instance.matches, totals::get);
    if (instance.matches.size() < before) {
      paths.took(WorkPath.TOTALS);
    }
  }

  /** By slot. */
  private static List<@Nullable RunningTotals> totalsOf(StoredInstance instance) {
    List<SlotUse> uses = SlotUse.of(instance.formula(), instance.anchor(), instance.anchor());
    boolean isEndless =
        Plans.allLookups(instance.rule).anyMatch(each -> each.last() == Epochs.FOREVER);
    List<@Nullable RunningTotals> all = new ArrayList<>();
    for (Lookup lookup : instance.lookups()) {
      RunningTotals totals =
          RunningTotals.of(
              lookup.query(), uses.stream().filter(use -> use.slot() == lookup.slot()).toList());
      if (totals != null && isEndless) {
        // A change of rules can end the windows of an instance with no deadline at any epoch.
        totals.keepApart(instance.anchor(), Epochs.FOREVER);
      }
      all.add(totals);
    }
    return all;
  }

  /** The last match of each node stays, so that one which is told again is still known. */
  private static void dropSpent(StoredInstance instance, Residual residual, StoredFacts known) {
    Set<Match> spent = new HashSet<>();
    for (Lookup lookup : instance.lookups()) {
      if (lookup.need() == Need.EVENTS && !known.isToldTwice(lookup.slot())) {
        residual
            .spent(lookup.slot(), known.facts)
            .forEach(
                each ->
                    spent.add(
                        new Match(lookup.slot(), each.node(), each.epoch(), each.position())));
      }
    }
    Matches all = instance.matches;
    var lasts = new Long2IntOpenHashMap();
    for (int row = 0; row < all.size() && !spent.isEmpty(); row++) {
      lasts.mergeInt(
          StoredInstance.slotAndNode(all, row), row, (a, b) -> all.epoch(b) < all.epoch(a) ? a : b);
    }
    instance.keepMatches(
        row ->
            !spent.contains(
                    new Match(
                        all.obligation(row), all.node(row), all.epoch(row), (int) all.value(row)))
                || lasts.get(StoredInstance.slotAndNode(all, row)) == row);
  }
}

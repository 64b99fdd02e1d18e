package obligo.engine.durable.owner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import obligo.engine.rules.Plans;
import obligo.logic.Formula;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a row small, if all that it reads of its matches is a sum or an extreme of fixed windows.
 */
final class RunningTotals {
  /** A reason names the first epochs that have a match, so so many of each node stay apart. */
  private static final int EPOCHS_KEPT_APART = 8;

  /** The newest match of one slot and node, and how many epochs those so far have. */
  private record Last(int row, int epochs) {}

  private RunningTotals() {}

  /** Each total is dated by its last match, so that one which is told again is still known. */
  static void addUp(StoredInstance instance) {
    // A change of rules can end the windows of an instance with no deadline at any epoch.
    if (instance.lookups().stream().noneMatch(each -> isSummed(each.query()))
        || Plans.allLookups(instance.rule).anyMatch(each -> each.last() == Epochs.FOREVER)) {
      return;
    }
    Map<Integer, List<SlotUse>> uses =
        SlotUse.of(instance.formula(), instance.anchor(), instance.anchor()).stream()
            .collect(Collectors.groupingBy(SlotUse::slot));
    Matches all = instance.matches;
    Matches fewer = new Matches();
    Map<Long, Last> lasts = new HashMap<>();
    for (int row = 0; row < all.size(); row++) {
      int slot = all.obligation(row);
      long epoch = all.epoch(row);
      Last last = lasts.get(StoredInstance.slotAndNode(all, row));
      if (last != null
          && last.epochs > EPOCHS_KEPT_APART
          && areReadAlike(fewer.epoch(last.row), epoch, uses.getOrDefault(slot, List.of()))) {
        Values total =
            totalOf(instance.lookupOfMatch(row).query(), fewer.report(last.row), all.report(row));
        if (total != null) {
          fewer.replaceReport(last.row, total);
          fewer.replaceEpoch(last.row, Math.max(epoch, fewer.epoch(last.row)));
          continue;
        }
      }
      int epochs = last == null ? 1 : last.epochs + (fewer.epoch(last.row) == epoch ? 0 : 1);
      lasts.put(StoredInstance.slotAndNode(all, row), new Last(fewer.size(), epochs));
      fewer.add(slot, all.node(row), epoch, all.value(row), all.report(row));
    }
    instance.matches = fewer;
  }

  private static boolean isSummed(Query query) {
    return query instanceof Query.Events events
        && events.reported() != null
        && events.reported().summary() != null;
  }

  private static @Nullable Values totalOf(Query query, Values one, Values other) {
    return isSummed(query) ? ((Query.Events) query).merge(one, other) : null;
  }

  private static boolean areReadAlike(long one, long other, List<SlotUse> uses) {
    return uses.stream()
        .allMatch(
            use ->
                use.reader() instanceof Formula.Holds
                    && !use.repeated()
                    && (one < use.first()) == (other < use.first())
                    && (one > use.last()) == (other > use.last()));
  }
}

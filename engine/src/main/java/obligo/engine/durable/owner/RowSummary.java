package obligo.engine.durable.owner;

import obligo.engine.durable.rows.Progress;
import obligo.logic.Formula;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.state.Tables;

/**
 * Says which gaps can matter to the stored rows, without reading those. It is taken from each row
 * as that is added, and not from the rules, since a trigger that came late reads from where it
 * belongs.
 */
final class RowSummary {
  private final Tables tables;

  /** The rows of earlier instances were stored by a release that kept no summary. */
  private long firstEpoch;

  /** No row reads further back from its instance's epoch. */
  private long reach;

  /** No gap with an end can bring forward the verdict of an instance from this epoch on. */
  private long unhastenedFrom;

  private boolean isWritten;

  /** Unless the store has a summary, it can speak only of the rows from this epoch on. */
  RowSummary(Tables tables, long firstNewEpoch) {
    this.tables = tables;
    firstEpoch = firstNewEpoch;
    unhastenedFrom = firstNewEpoch;
    Progress.SUMMARY.forEach(
        tables,
        (in, _) -> {
          firstEpoch = in.readVarint();
          reach = in.readVarint();
          unhastenedFrom = in.readVarint();
          isWritten = true;
        });
  }

  /** Comes before a new row is put. */
  void add(StoredInstance row) {
    long epoch = row.instance().epoch();
    long furthest = reach;
    for (Lookup lookup : row.lookups()) {
      furthest = Math.max(furthest, epoch - row.from(lookup));
    }
    boolean isHastened = epoch >= unhastenedFrom && mayAGapHasten(row.rule);
    if (furthest > reach || isHastened || !isWritten) {
      reach = furthest;
      unhastenedFrom = isHastened ? epoch + 1 : unhastenedFrom;
      isWritten = true;
      Progress.SUMMARY.put(
          tables,
          0,
          out -> {
            out.writeVarint(firstEpoch);
            out.writeVarint(reach);
            out.writeVarint(unhastenedFrom);
          });
    }
  }

  /** No stored row of an instance of this epoch, or of a later one, reads an earlier epoch. */
  long firstReadFrom(long epoch) {
    return epoch < firstEpoch ? 0 : epoch - reach;
  }

  /** Whether a gap with an end may bring forward a verdict, of instances from this epoch on. */
  boolean mayAGapHastenAnyFrom(long epoch) {
    return epoch < unhastenedFrom;
  }

  /**
   * A single count or condition becomes undecided only when its windows end, and is judged then
   * anyway. A state's gaps come as values.
   */
  private static boolean mayAGapHasten(RulePlan rule) {
    Formula root = rule.formula() instanceof Formula.Not(var operand) ? operand : rule.formula();
    return !(root instanceof Formula.Count || root instanceof Formula.Holds)
        && !rule.lookups().stream().allMatch(lookup -> lookup.query() instanceof Query.States);
  }
}

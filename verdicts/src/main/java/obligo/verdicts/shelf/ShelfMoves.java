package obligo.verdicts.shelf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;
import obligo.model.BadInput;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfReport.Move;

/** Works out and makes a {@link Move} from a pending set, in the same way at both ends. */
public final class ShelfMoves {
  private ShelfMoves() {}

  /**
   * A move of the chosen rules that ends at {@code end}, or sooner if that makes it too large or
   * the version ends. It does not change the pending set.
   */
  static Move plan(PendingInstances pending, long from, long end, IntPredicate chosen, int enough) {
    var instances = new InstanceList();
    long reached = collect(pending, from, limit(pending, from, end), chosen, enough, instances);
    var rules = new BitSet();
    for (int place = 0; place < instances.size(); place++) {
      rules.set(instances.rule(place));
    }
    return new Move(from, reached, IntArrayList.toList(rules.stream()), instances);
  }

  /**
   * What a reader makes of a move. It does not change the pending set.
   *
   * @throws BadInput if its epochs may yet gain instances, or are of two versions
   */
  public static Move read(PendingInstances pending, long from, long end, IntList rules) {
    if (pending.isHub() || end <= from || end > limit(pending, from, end)) {
      throw new BadInput("it shelves epochs that it cannot");
    }
    var chosen = new BitSet();
    rules.forEach(chosen::set);
    var instances = new InstanceList();
    var _ = collect(pending, from, end, chosen::get, Integer.MAX_VALUE, instances);
    return new Move(from, end, rules, instances);
  }

  /** Takes its instances out of the pending set, which must have no unreported changes. */
  public static void make(Move move, PendingInstances pending) {
    InstanceList moved = move.instances();
    for (int place = 0; place < moved.size(); place++) {
      pending.remove(moved.epoch(place), moved.entry(place), moved.rule(place));
    }
  }

  private static long limit(PendingInstances pending, long from, long end) {
    return Math.min(end, Math.min(pending.firstUndeclared(), pending.endOfVersionAt(from)));
  }

  /** Returns the epoch after the last that it has looked at. */
  private static long collect(
      PendingInstances pending,
      long from,
      long end,
      IntPredicate chosen,
      int enough,
      InstanceList to) {
    long epoch = pending.firstPendingFrom(from);
    for (; epoch < end && to.size() < enough; epoch = pending.firstPendingFrom(epoch + 1)) {
      EpochInstances open = pending.epochInstances(epoch);
      for (int entry = 0; open != null && entry < open.size(); entry++) {
        for (int slot = 0; slot < open.slots(entry); slot++) {
          if (open.isOpen(entry, slot) && chosen.test(open.rule(entry, slot))) {
            to.add(epoch, entry, open.rule(entry, slot), open.index(entry));
          }
        }
      }
    }
    return Math.min(epoch, end);
  }
}

package obligo.verdicts.shelf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import obligo.model.BadInput;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfReport.Move;

/** Works out and makes a {@link Move} from a pending set, in the same way at both ends. */
public final class ShelfMoves {
  private ShelfMoves() {}

  /**
   * The first instances of the chosen rules from a key on, and before one that {@link #limit}
   * allows. It may have none. It does not change the pending set.
   */
  static Move plan(PendingInstances pending, ShelfKey from, ShelfKey end, IntPredicate chosen) {
    InstanceList instances = collect(pending, from, end, chosen, Move.MOST_INSTANCES);
    var rules = new BitSet();
    for (int place = 0; place < instances.size(); place++) {
      rules.set(instances.rule(place));
    }
    return new Move(IntArrayList.toList(rules.stream()), instances);
  }

  /**
   * What a reader makes of a move. It does not change the pending set.
   *
   * @throws BadInput if there are not so many instances
   */
  public static Move read(PendingInstances pending, ShelfKey from, IntList rules, int count) {
    var chosen = new BitSet();
    rules.forEach(chosen::set);
    InstanceList instances = collect(pending, from, limit(pending, from), chosen::get, count);
    if (pending.isHub() || instances.size() < count) {
      throw new BadInput("it shelves instances that are not open");
    }
    return new Move(rules, instances);
  }

  /** Takes its instances out of the pending set, which must have no unreported changes. */
  public static void make(Move move, PendingInstances pending) {
    InstanceList moved = move.instances();
    for (int place = 0; place < moved.size(); place++) {
      pending.remove(moved.epoch(place), moved.entry(place), moved.rule(place));
    }
  }

  /** The first key that has another version than this one, or that new instances may precede. */
  static ShelfKey limit(PendingInstances pending, ShelfKey from) {
    return ShelfKey.firstOf(
        Math.min(pending.endOfThePartlyDeclared(), pending.endOfVersionAt(from.epoch())));
  }

  private static InstanceList collect(
      PendingInstances pending, ShelfKey from, ShelfKey end, IntPredicate chosen, int most) {
    var found = new InstanceList();
    for (long epoch = pending.firstPendingFrom(from.epoch());
        ShelfKey.firstOf(epoch).isBefore(end) && found.size() < most;
        epoch = pending.firstPendingFrom(epoch + 1)) {
      EpochInstances open = Objects.requireNonNull(pending.epochInstances(epoch));
      int entry = epoch == from.epoch() ? from.entry() : 0;
      int entries = epoch == end.epoch() ? Math.min(open.size(), end.entry()) : open.size();
      for (; entry < entries && found.size() < most; entry++) {
        for (int slot = 0; slot < open.slots(entry) && found.size() < most; slot++) {
          int rule = open.rule(entry, slot);
          if (open.isOpen(entry, slot)
              && chosen.test(rule)
              && from.compareTo(epoch, entry, rule) <= 0) {
            found.add(epoch, entry, rule, open.index(entry));
          }
        }
      }
    }
    return found;
  }
}

package obligo.verdicts.shelf;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import obligo.formats.ByteReader;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfReport.Decision;
import obligo.verdicts.shelf.ShelfReport.Move;
import obligo.verdicts.shelf.ShelfReport.Return;
import org.jspecify.annotations.Nullable;

/**
 * An owner's end of its {@link Shelf}. It holds no instance: the owner's store has them, and the
 * log sees to it that none gets two verdicts.
 */
public final class ShelvedSet {
  private static final int VERDICTS_A_REPORT = 1 << 16;

  /** A backlog moves over several records, so that young verdicts do not wait for it. */
  private static final int MOST_MOVES_A_CUT = 4;

  private final PendingInstances pending;
  private final List<Decision> unreported = new ArrayList<>();
  private LongFunction<IntPredicate> chosen = _ -> _ -> false;
  private ShelfKey wantedEnd = ShelfKey.FIRST;

  /** There was nothing to move from {@link #end} up to this key. */
  private ShelfKey examined = ShelfKey.FIRST;

  /** The key after the last that has been shelved. */
  private ShelfKey end = ShelfKey.FIRST;

  /** As if the log were to drop no further verdict. */
  private long open;

  private ShelfStanding standing = ShelfStanding.NONE;
  private LostVerdicts lostVerdicts = LostVerdicts.NONE;
  private final List<Return> returns = new ArrayList<>();

  public ShelvedSet(PendingInstances pending) {
    this.pending = pending;
  }

  /** Reads what {@link Shelf#describe} wrote, and any loss after that. */
  public void load(ByteReader in) {
    end = ShelfKey.read(in);
    examined = end;
    if (end() > end.epoch()) {
      pending.reserveEntries(end.epoch(), end.entry() + 1);
    }
    open = in.readVarint();
    standing = new ShelfStanding(ShelfKey.read(in), in.readVarint());
    lostVerdicts = LostVerdicts.read(in);
  }

  public LostVerdicts lostVerdicts() {
    return lostVerdicts;
  }

  /** The first key that may yet be shelved or put back. */
  public ShelfKey nextKey() {
    return end;
  }

  /** Puts back an instance from before the cut. It is an error if it is before {@link #nextKey}. */
  public void takeBack(ShelfKey key, int index) {
    returnNoneBefore(key.next());
    returns.getLast().instances().add(key.epoch(), key.entry(), key.rule(), index);
    open++;
  }

  /** No further instance before this key will be put back. It must not lie beyond the cut. */
  public void returnNoneBefore(ShelfKey key) {
    boolean hasRoom =
        !returns.isEmpty() && returns.getLast().instances().size() < Return.MOST_INSTANCES;
    end = key;
    returns.add(new Return(hasRoom ? returns.removeLast().instances() : new InstanceList(), key));
  }

  /** The epoch after the last of which anything has been shelved, or 0. */
  public long end() {
    return end.equals(ShelfKey.firstOf(end.epoch())) ? end.epoch() : end.epoch() + 1;
  }

  /** The first epoch that {@link #shelveBefore} may yet move instances of. */
  public long firstUnexamined() {
    return examined.epoch();
  }

  /** It is exact once the log has acknowledged all verdicts. */
  public long openInstances() {
    return Math.max(0, open);
  }

  /** No earlier epoch has a shelved instance. {@link Epochs#FOREVER} if none has. */
  public long firstEpoch() {
    return standing.first().isBefore(end) ? standing.first().epoch() : Epochs.FOREVER;
  }

  /**
   * Has the next records move the instances before an epoch out of the pending set, where they then
   * look decided. The owner must have saved them all.
   *
   * @param rulesAt says which rules to move, by their numbers in the version of an epoch
   */
  public void shelveBefore(long epoch, LongFunction<IntPredicate> rulesAt) {
    shelveBefore(epoch, 0, rulesAt);
  }

  /** The same with that epoch's entries before this one, which no later slice will then have. */
  public void shelveBefore(long epoch, int entry, LongFunction<IntPredicate> rulesAt) {
    pending.reserveEntries(epoch, entry);
    wantedEnd = new ShelfKey(epoch, entry, 0);
    chosen = rulesAt;
  }

  /** False if the instance is certainly not on the shelf. */
  public boolean mayHave(ShelfKey key) {
    return !key.isBefore(standing.first()) && key.isBefore(end);
  }

  /** Gives an instance a verdict, unless it turns out not to be shelved or to have one already. */
  public void decide(ShelfKey key, Verdict verdict, @Nullable Evidence given) {
    if (mayHave(key)) {
      unreported.add(new Decision(key, verdict, pending.toLog(verdict, given)));
      open--;
    }
  }

  public boolean hasUnreported() {
    return !unreported.isEmpty() || !returns.isEmpty();
  }

  /** Acknowledgements may come in any order. */
  public void acknowledge(ShelfStanding told) {
    open += Math.max(0, told.dropped() - standing.dropped());
    standing =
        new ShelfStanding(
            ShelfKey.max(standing.first(), told.first()),
            Math.max(standing.dropped(), told.dropped()));
  }

  /** Reports the verdicts, and makes the moves that are due. The pending set must just be cut. */
  public void cut(Consumer<ShelfReport> reports) {
    returns.forEach(returned -> reports.accept(new ShelfReport(returned)));
    returns.clear();
    unreported.sort(Comparator.comparing(Decision::key));
    for (int from = 0; from < unreported.size(); from += VERDICTS_A_REPORT) {
      int to = Math.min(unreported.size(), from + VERDICTS_A_REPORT);
      reports.accept(new ShelfReport(null, List.copyOf(unreported.subList(from, to))));
    }
    unreported.clear();
    long undeclared = pending.firstUndeclared();
    ShelfKey wanted =
        wantedEnd.epoch() < pending.endOfThePartlyDeclared()
            ? wantedEnd
            : ShelfKey.firstOf(undeclared);
    for (int left = MOST_MOVES_A_CUT; left > 0 && examined.isBefore(wanted); left--) {
      ShelfKey limit = ShelfKey.min(wanted, ShelfMoves.limit(pending, examined));
      Move move = ShelfMoves.plan(pending, examined, limit, chosen.apply(examined.epoch()));
      int moved = move.instances().size();
      examined = moved < Move.MOST_INSTANCES ? limit : move.end();
      if (moved > 0) {
        ShelfMoves.make(move, pending);
        end = move.end();
        open += moved;
        reports.accept(new ShelfReport(move, List.of()));
      }
    }
  }
}

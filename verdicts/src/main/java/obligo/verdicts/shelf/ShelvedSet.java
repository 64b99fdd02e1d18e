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
import obligo.verdicts.pending.BoundedEvidence;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfReport.Decision;
import obligo.verdicts.shelf.ShelfReport.Move;
import org.jspecify.annotations.Nullable;

/**
 * An owner's end of its {@link Shelf}. It holds no instance: the owner's store has them, and the
 * log sees to it that none gets two verdicts.
 */
public final class ShelvedSet {
  /** A report takes no more epochs or verdicts than bring it to this. */
  private static final int INSTANCES_A_REPORT = 1 << 16;

  /** A backlog moves over several records, so that young verdicts do not wait for it. */
  private static final int MOST_MOVES_A_CUT = 4;

  private final PendingInstances pending;
  private final BoundedEvidence evidence = new BoundedEvidence();
  private final List<Decision> unreported = new ArrayList<>();
  private LongFunction<IntPredicate> chosen = _ -> _ -> false;
  private long wantedEnd;

  /** The epochs from {@link #end} up to this one had nothing to move. */
  private long examined;

  private long end;

  /** As if the log were to drop no further verdict. */
  private long open;

  private ShelfStanding standing = ShelfStanding.NONE;

  public ShelvedSet(PendingInstances pending) {
    this.pending = pending;
  }

  /** Reads what {@link Shelf#describe} wrote. */
  public void load(ByteReader in) {
    end = in.readAtMost(Epochs.FOREVER);
    examined = end;
    open = in.readVarint();
    standing = new ShelfStanding(in.readAtMost(end), in.readVarint());
  }

  /** The epoch after the last that has been shelved, or 0 if none has. */
  public long end() {
    return end;
  }

  /** It is exact once the log has acknowledged all verdicts. */
  public long openInstances() {
    return Math.max(0, open);
  }

  /** No earlier epoch has a shelved instance. {@link Epochs#FOREVER} if none has. */
  public long firstEpoch() {
    return standing.first() < end ? standing.first() : Epochs.FOREVER;
  }

  /**
   * Has the next records move the instances before an epoch out of the pending set, where they then
   * look decided. The owner must have saved them all.
   *
   * @param rulesAt says which rules to move, by their numbers in the version of an epoch
   */
  public void shelveBefore(long epoch, LongFunction<IntPredicate> rulesAt) {
    wantedEnd = epoch;
    chosen = rulesAt;
  }

  /** Gives an instance a verdict, unless it turns out not to be shelved or to have one already. */
  public void decide(ShelfKey key, Verdict verdict, @Nullable Evidence given) {
    if (key.epoch() >= standing.first() && key.epoch() < end) {
      unreported.add(
          new Decision(key, verdict, verdict == Verdict.MET ? null : evidence.of(given)));
      open--;
    }
  }

  public boolean hasUnreported() {
    return !unreported.isEmpty();
  }

  /** Acknowledgements may come in any order. */
  public void acknowledge(ShelfStanding told) {
    open += Math.max(0, told.dropped() - standing.dropped());
    standing =
        new ShelfStanding(
            Math.max(standing.first(), told.first()), Math.max(standing.dropped(), told.dropped()));
  }

  /** Reports the verdicts, and makes the moves that are due. The pending set must just be cut. */
  public void cut(Consumer<ShelfReport> reports) {
    unreported.sort(Comparator.comparing(Decision::key));
    for (int from = 0; from < unreported.size(); from += INSTANCES_A_REPORT) {
      int to = Math.min(unreported.size(), from + INSTANCES_A_REPORT);
      reports.accept(new ShelfReport(null, List.copyOf(unreported.subList(from, to))));
    }
    unreported.clear();
    long limit = Math.min(wantedEnd, pending.firstUndeclared());
    for (int left = MOST_MOVES_A_CUT; left > 0 && examined < limit; left--) {
      Move move =
          ShelfMoves.plan(pending, examined, limit, chosen.apply(examined), INSTANCES_A_REPORT);
      examined = move.end();
      if (move.instances().size() > 0) {
        ShelfMoves.make(move, pending);
        end = move.end();
        open += move.instances().size();
        reports.accept(new ShelfReport(move, List.of()));
      }
    }
  }
}

package obligo.verdicts.shelf;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import obligo.model.Evidence;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * What one record about a shelf says.
 *
 * @param decided by ascending key
 */
public record ShelfReport(@Nullable Move move, List<Decision> decided, @Nullable Return returned) {
  public ShelfReport(@Nullable Move move, List<Decision> decided) {
    this(move, decided, null);
  }

  public ShelfReport(Return returned) {
    this(null, List.of(), returned);
  }

  /**
   * Puts back instances from before the cut of the {@link LostVerdicts}, after all that were
   * shelved before. It is alone in its report.
   *
   * @param end the first key that may still be put back
   */
  public record Return(InstanceList instances, ShelfKey end) {
    static final int MOST_INSTANCES = 1 << 14;
  }

  /**
   * Takes the first so many open instances of some rules out of the pending set, from an epoch on
   * and after all that were shelved before. They lie within one version.
   *
   * @param rules ascending
   * @param instances not empty. Only their number travels, since each end can work them out
   */
  public record Move(IntList rules, InstanceList instances) {
    /** It is small, so that neither end needs much heap or time for it. */
    public static final int MOST_INSTANCES = 1 << 16;

    public long firstEpoch() {
      return instances.epoch(0);
    }

    /** The first key that a later move may have. */
    ShelfKey end() {
      return instances.key(instances.size() - 1).next();
    }
  }

  /** A verdict, which counts only if its instance is still open. */
  public record Decision(ShelfKey key, Verdict verdict, @Nullable Evidence evidence) {}
}

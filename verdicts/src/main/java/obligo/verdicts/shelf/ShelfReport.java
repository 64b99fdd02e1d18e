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
public record ShelfReport(@Nullable Move move, List<Decision> decided) {
  /**
   * Takes the open instances of some rules out of the pending epochs from one up to another, which
   * is left out. They lie within one version.
   *
   * @param rules ascending
   * @param instances what that comes to. It does not travel, since each end can work it out
   */
  public record Move(long from, long end, IntList rules, InstanceList instances) {}

  /** A verdict, which counts only if its instance is still open. */
  public record Decision(ShelfKey key, Verdict verdict, @Nullable Evidence evidence) {}
}

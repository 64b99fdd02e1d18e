package obligo.engine.live;

import java.util.Arrays;
import obligo.logic.Forecast;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The forecast of every instance of one formula that has had certain matches, and no gap. Its
 * epochs are counted from the instance's. Outlooks form a tree: each match leads on to another.
 */
final class Outlook {
  /** In {@link #needs}, for a slot whose silence is not needed. */
  static final long NOTHING = Long.MIN_VALUE;

  private static final long[] NO_MATCHES = {};
  private static final Outlook[] NO_OUTLOOKS = {};

  final OutlookTree tree;

  /** The matches that lead here, as the tree packs them. */
  final long[] path;

  final boolean isProved;
  final boolean isMet;

  /** As {@link Forecast#due}. */
  final long due;

  /**
   * By slot, an epoch. The verdict is proved once all nodes of each slot have answered through its
   * own. Null if there is no such list.
   */
  final long @Nullable [] needs;

  /** Whether no other silence could prove it. If some could, a late node need not be awaited. */
  final boolean hasOneProof;

  private long[] matches = NO_MATCHES;
  private Outlook[] next = NO_OUTLOOKS;

  Outlook(
      OutlookTree tree,
      long[] path,
      Forecast forecast,
      long due,
      long @Nullable [] needs,
      boolean hasOneProof) {
    this.hasOneProof = hasOneProof;
    this.tree = tree;
    this.path = path;
    this.due = due;
    this.needs = needs;
    isProved = forecast.isProved();
    isMet = forecast.verdict() == Verdict.MET;
  }

  @Nullable Outlook after(long match) {
    for (int i = 0; i < matches.length; i++) {
      if (matches[i] == match) {
        return next[i];
      }
    }
    return null;
  }

  int branches() {
    return matches.length;
  }

  void addBranch(long match, Outlook following) {
    int count = matches.length;
    matches = Arrays.copyOf(matches, count + 1);
    next = Arrays.copyOf(next, count + 1);
    matches[count] = match;
    next[count] = following;
  }

  /** Reads what the next match will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return matches.length + next.length + tree.prefetch();
  }
}

package obligo.engine.live;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import obligo.logic.Forecast;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The forecast of every instance of one shape that has had certain matches, and no gap. Its epochs
 * are counted from the instance's. Outlooks form a tree: each match leads on to another.
 */
final class Outlook {
  /** In {@link #needs}, for a slot whose silence is not needed. */
  static final long NOTHING = Long.MIN_VALUE;

  /** The matches that lead here, as {@link Outlooks} packs them. */
  final long[] matches;

  final boolean isProved;
  final boolean isMet;

  /** As {@link Forecast#due}. */
  final long due;

  /**
   * By slot, the epoch through which all of its nodes must answer to prove the verdict. Null unless
   * the evaluator has found both that this is enough, and that nothing less would be.
   */
  final long @Nullable [] needs;

  private @Nullable Long2ObjectMap<Outlook> next;

  Outlook(long[] matches, Forecast forecast, long due, long @Nullable [] needs) {
    this.matches = matches;
    this.due = due;
    this.needs = needs;
    isProved = forecast.isProved();
    isMet = forecast.verdict() == Verdict.MET;
  }

  @Nullable Outlook after(long match) {
    return next == null ? null : next.get(match);
  }

  void link(long match, Outlook following) {
    if (next == null) {
      next = new Long2ObjectOpenHashMap<>(2, 0.5f);
    }
    next.put(match, following);
  }
}

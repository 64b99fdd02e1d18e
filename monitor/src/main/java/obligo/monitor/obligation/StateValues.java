package obligo.monitor.obligation;

import static obligo.model.Epochs.FOREVER;

import java.util.stream.IntStream;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.MatchSeries;

/**
 * Turns the matches of a state's key into the values that progression reads. A match may say "the
 * default", and that is off or unknown according to the node's gaps.
 */
public final class StateValues {
  /** Until the defaults are filled in, "off" stands for the default, and this for a key set off. */
  private static final int SET_OFF = MatchSeries.UNKNOWN;

  private StateValues() {}

  /** Adds a match. {@link #fillInDefaults} must follow the last. */
  public static void gather(MatchSeries state, long epoch, int query, int match) {
    state.setState(
        epoch,
        query,
        match == Matches.ON ? MatchSeries.ON : match == Matches.OFF ? SET_OFF : MatchSeries.OFF);
  }

  /** Makes the key unknown wherever, from this epoch on, it has its default and that is unknown. */
  public static void fillInDefaults(MatchSeries state, int query, EpochSet unknown, long from) {
    if (unknown.isEmpty()) {
      return; // Only after a gap is a key ever set off.
    }
    long[] epochs = IntStream.range(0, state.size()).mapToLong(state::epoch).toArray();
    int[] values = IntStream.range(0, state.size()).map(state::amount).toArray();
    state.clear();
    int value = MatchSeries.OFF;
    int next = 0;
    for (long epoch = epochs.length == 0 ? from : Math.min(from, epochs[0]); epoch < FOREVER; ) {
      value = next < epochs.length && epochs[next] == epoch ? values[next++] : value;
      boolean isUnknown = unknown.contains(epoch);
      int byDefault = isUnknown ? MatchSeries.UNKNOWN : MatchSeries.OFF;
      state.setState(
          epoch,
          query,
          value == MatchSeries.ON ? value : value == SET_OFF ? MatchSeries.OFF : byDefault);
      long defaultEnds = isUnknown ? unknown.firstMissing(epoch) : unknown.ceiling(epoch);
      epoch = Math.min(defaultEnds, next < epochs.length ? epochs[next] : FOREVER);
    }
  }
}

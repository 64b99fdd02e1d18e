package obligo.monitor.obligation;

import static obligo.model.Epochs.FOREVER;

import java.util.stream.IntStream;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;

/**
 * Turns the matches of a state's key into the values that progression reads. A match may say "the
 * default", and that is off or unknown according to the node's gaps.
 */
public final class StateValues {
  /** Until the defaults are filled in, "off" stands for the default, and this for a key set off. */
  private static final int SET_OFF = Sightings.UNKNOWN;

  private StateValues() {}

  /** Adds a match. {@link #fillInDefaults} must follow the last. */
  public static void gather(Sightings state, long epoch, int probe, int match) {
    state.setState(
        epoch,
        probe,
        match == Matches.ON ? Sightings.ON : match == Matches.OFF ? SET_OFF : Sightings.OFF);
  }

  /** Makes the key unknown wherever, from this epoch on, it has its default and that is unknown. */
  public static void fillInDefaults(Sightings state, int probe, EpochSet unknown, long from) {
    if (unknown.isEmpty()) {
      return; // Only after a gap is a key ever set off.
    }
    long[] epochs = IntStream.range(0, state.size()).mapToLong(state::epoch).toArray();
    int[] values = IntStream.range(0, state.size()).map(state::amount).toArray();
    state.clear();
    int value = Sightings.OFF;
    int next = 0;
    for (long epoch = epochs.length == 0 ? from : Math.min(from, epochs[0]); epoch < FOREVER; ) {
      value = next < epochs.length && epochs[next] == epoch ? values[next++] : value;
      boolean isUnknown = unknown.contains(epoch);
      int byDefault = isUnknown ? Sightings.UNKNOWN : Sightings.OFF;
      state.setState(
          epoch,
          probe,
          value == Sightings.ON ? value : value == SET_OFF ? Sightings.OFF : byDefault);
      long defaultEnds = isUnknown ? unknown.firstMissing(epoch) : unknown.ceiling(epoch);
      epoch = Math.min(defaultEnds, next < epochs.length ? epochs[next] : FOREVER);
    }
  }
}

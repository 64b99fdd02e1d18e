package obligo.model;

import org.jspecify.annotations.Nullable;

/**
 * An event that is saved in a later epoch than it may have happened in.
 *
 * @param earliest the first epoch in which it may have happened
 * @param event null if this stands for any number of events of any type, which all happened and are
 *     all saved within these epochs
 * @param isExact whether it is known to have happened in the earliest
 */
public record DelayedEvent(long earliest, long saved, @Nullable Event event, boolean isExact) {
  public DelayedEvent(long earliest, long saved, @Nullable Event event) {
    this(earliest, saved, event, false);
  }
}

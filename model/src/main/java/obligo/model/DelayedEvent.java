package obligo.model;

import org.jspecify.annotations.Nullable;

/**
 * An event that is saved in a later epoch than it may have happened in, or a {@linkplain
 * Batch.Delay#OF_A_TWIN twin}, whose earliest epoch is the one that it is saved in.
 *
 * @param earliest the first epoch in which it may have happened
 * @param event null if this stands for any number of events of any type, which all happened and are
 *     all saved within these epochs
 * @param isExact whether it is known to have happened in the earliest
 * @param mayRepeat see {@link Batch.Delay}
 */
public record DelayedEvent(
    long earliest, long saved, @Nullable Event event, boolean isExact, boolean mayRepeat) {
  public DelayedEvent(long earliest, long saved, @Nullable Event event, boolean isExact) {
    this(earliest, saved, event, isExact, false);
  }

  public DelayedEvent(long earliest, long saved, @Nullable Event event) {
    this(earliest, saved, event, false);
  }

  /** One with no fields may stand for twins too. */
  public boolean mayBeATwin() {
    return mayRepeat && (earliest == saved || event == null);
  }

  public DelayedEvent asAPossibleRepeat() {
    return new DelayedEvent(earliest, saved, event, isExact, true);
  }

  /** The same with its event in another form, or with none. */
  public DelayedEvent with(@Nullable Event other) {
    return new DelayedEvent(earliest, saved, other, isExact && other != null, mayRepeat);
  }
}

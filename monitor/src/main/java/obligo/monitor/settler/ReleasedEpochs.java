package obligo.monitor.settler;

import obligo.model.Batch;
import obligo.model.SavedEpochs;
import org.jspecify.annotations.Nullable;

/** Reads epochs that may have been released. Another thread can trim those, even during a read. */
final class ReleasedEpochs {
  private ReleasedEpochs() {}

  /** Null if the journal's first epoch has passed this one. */
  static @Nullable Batch readIfKept(SavedEpochs journal, long epoch) {
    try {
      return epoch < journal.first() ? null : journal.read(epoch);
    } catch (RuntimeException failure) {
      if (epoch >= journal.first()) {
        throw failure;
      }
      return null;
    }
  }
}

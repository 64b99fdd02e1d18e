package obligo.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import obligo.model.Batch;
import obligo.storage.journal.Admission;

/**
 * Has the last word on whether a journal saves new batches. Each term of leadership has its own,
 * which is asked on one thread, and the batches that it lets through are the journal's next.
 */
@FunctionalInterface
public interface Quota {
  Quota UNLIMITED = (_, _) -> Optional.empty();

  /**
   * Judges batches that are in order and hold nothing that is saved already.
   *
   * @param saved the journal before them, for the beginning of the epoch that they add to
   */
  Optional<Outcome.OverLimit> judge(List<Batch> fresh, Admission.Saved saved) throws IOException;
}

package obligo.engine.explain;

import java.util.List;
import java.util.function.Supplier;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/** What one instance asks, and what its core makes of the answers. */
public interface Proof {
  /**
   * What is left to prove after an epoch.
   *
   * @param verdict null while the instance is open
   * @param due if no news comes, nothing can be decided before this epoch
   * @param work what it cost to get here, in answers read
   */
  record Left(@Nullable Verdict verdict, Supplier<String> text, long due, long work) {}

  /** Goes through the epochs in ascending order. The answers are revealed before each call. */
  @FunctionalInterface
  interface Progress {
    Left after(long epoch);
  }

  /** Each is at the place of its lookup's number. */
  List<Question> questions();

  /** Takes the answers to each question, and says whether their events have raised more. */
  default boolean follow(List<List<RecordedAnswer>> answers) {
    return false;
  }

  /** Whether there are more questions than may be asked. */
  default boolean isCutShort() {
    return false;
  }

  Progress begin(List<List<RecordedAnswer>> answers);

  /** Whether it can read epochs from before the cluster's first. */
  boolean readsUnknownPast();
}

package obligo.verdicts.pending;

import obligo.language.RuleStarts;
import obligo.verdicts.triggers.Triggers;

/** Which of their events' rules the epochs of one record are declared with. */
public sealed interface Selection {
  record All() implements Selection {}

  /** Only those with a deadline. The epochs join the {@link PostponedEpochs}. */
  record Postponed() implements Selection {}

  /**
   * Only those with no deadline, for the first postponed epoch or a slice of it.
   *
   * @param next the epochs before this are no longer postponed
   * @param restFrom if {@code next} is that same epoch, the event with which its rest begins
   */
  record Resumed(long epoch, long next, int restFrom) implements Selection {}

  default boolean includes(Triggers triggers, int rule) {
    return this instanceof All
        || triggers.triggerCache().hasDeadline(rule) == (this instanceof Postponed);
  }

  /**
   * As {@link Triggers#find}, but only the rules that it includes and that have begun by this
   * epoch.
   */
  default int find(Triggers triggers, long epoch, int type, int[] classIds, int from) {
    int count = triggers.find(type, classIds, from);
    RuleStarts starts = triggers.version().starts();
    if (this instanceof All && starts.haveAllBegunBy(epoch)) {
      return count;
    }
    int[] found = triggers.found();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (includes(triggers, found[i]) && starts.of(found[i]) <= epoch) {
        found[kept++] = found[i];
      }
    }
    return kept;
  }
}

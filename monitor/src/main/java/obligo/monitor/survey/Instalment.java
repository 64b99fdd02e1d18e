package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;

import java.util.List;
import obligo.monitor.logic.EpochSet;

/**
 * All of one node's diary that its reader still lacked, up to a progress mark.
 *
 * @param ended the last epoch that the node is known to have ended, or -1
 * @param entries in the order in which they take effect
 */
record Instalment(long ended, boolean closed, EpochSet gaps, List<DiaryEntry> entries) {
  static Instalment quiet(long ended, boolean closed) {
    return new Instalment(ended, closed, EpochSet.NONE, List.of());
  }

  long mark() {
    return closed ? FOREVER : ended;
  }

  boolean isQuiet() {
    return gaps.isEmpty() && entries.isEmpty();
  }

  /** What is news to one that has heard of the epochs up to this one. */
  List<DiaryEntry> entriesAfter(long epoch) {
    return entries.isEmpty()
        ? entries
        : entries.stream().filter(each -> epoch < each.epoch() && each.epoch() <= mark()).toList();
  }
}
